package dev.lantern.sandbox.verify;

import com.google.protobuf.Message;
import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.ClusterDirectory;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.JsonLines;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.ExceptionRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Where the checker's inputs come from. */
public final class RecordSources {
  private RecordSources() {}

  public static RecordSource<Exchange> fromHistoryFiles(List<Path> files) {
    return consumer -> {
      for (Path file : files) {
        HistoryReader.readExchanges(file, consumer);
      }
    };
  }

  /** Reads the saved output of {@code lantern ledger export}. */
  public static RecordSource<LedgerPayment> fromLedgerFile(Path file) {
    return consumer -> JsonLines.readMessages(file, LedgerPayment.getDefaultInstance(), consumer);
  }

  /** Reads the saved output of {@code lantern dev acquirer-log}. */
  public static RecordSource<AcquirerRecord> fromAcquirerLogFile(Path file) {
    return consumer -> JsonLines.readMessages(file, AcquirerRecord.getDefaultInstance(), consumer);
  }

  /** Reads the saved output of {@code lantern settlement exceptions --all}. */
  public static RecordSource<ExceptionRecord> fromExceptionsFile(Path file) {
    return consumer -> JsonLines.readMessages(file, ExceptionRecord.getDefaultInstance(), consumer);
  }

  /** Runs {@code lantern settlement exceptions --all} against the sandbox in {@code directory}. */
  public static RecordSource<ExceptionRecord> fromExceptions(Path directory) {
    return fromCommand(
        ExceptionRecord.getDefaultInstance(),
        "settlement",
        "exceptions",
        "--all",
        "--dir=" + directory);
  }

  /**
   * Runs {@code lantern ledger export} against the sandbox in {@code directory}. It leaves out a
   * generated ledger, which no merchant or acquirer has a record of.
   */
  public static RecordSource<LedgerPayment> fromLedgerExport(Path directory) {
    Path planFile = directory.resolve(ClusterDirectory.LEDGER_PLAN_FILE_NAME);
    long fromMs =
        Files.exists(planFile)
            ? Json.MAPPER.readTree(planFile).required("end_time_ms").asLong()
            : 0;
    return fromCommand(
        LedgerPayment.getDefaultInstance(),
        "ledger",
        "export",
        "--from=" + Instant.ofEpochMilli(fromMs),
        "--dir=" + directory);
  }

  /** Runs {@code lantern dev acquirer-log} against the sandbox in {@code directory}. */
  public static RecordSource<AcquirerRecord> fromAcquirerLog(Path directory) {
    return fromCommand(
        AcquirerRecord.getDefaultInstance(), "dev", "acquirer-log", "--dir=" + directory);
  }

  /** The checker reads what an auditor would: the commands' output, not the product's classes. */
  static <M extends Message> RecordSource<M> fromCommand(M prototype, String... arguments) {
    String description = "lantern " + String.join(" ", arguments);
    return consumer -> {
      Process process =
          new ProcessBuilder(Launcher.createCommand(List.of(arguments)))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (InputStream output = process.getInputStream()) {
        JsonLines.readMessages(output, "the output of " + description, prototype, consumer);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
          throw new IOException(description + " exited with status " + exitCode);
        }
      } finally {
        process.destroy();
      }
    };
  }
}
