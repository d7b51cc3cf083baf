package dev.lantern.cli.load;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.sandbox.history.FaultLog;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.verify.PayoutInputs;
import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.RecordSources;
import dev.lantern.sandbox.verify.VerificationInputs;
import dev.lantern.sandbox.verify.VerificationReport;
import dev.lantern.sandbox.verify.Verifier;
import dev.lantern.sandbox.verify.proto.ExceptionRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lantern verify}. */
@Command(
    name = "verify",
    description =
        "Check each promise against the histories, the acquirers' records and the ledger.",
    footer = "%nRun it after 'lantern settlement close', when no more payments arrive.",
    sortOptions = false)
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A running sandbox, which supplies every input that is not named below.")
  private @Nullable Path directory;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "A history, or its JSON Lines rendering (*.jsonl). Repeatable.")
  private List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description = "The output of 'lantern ledger export'.")
  private @Nullable Path ledgerFile;

  @Option(
      names = "--acquirer-log",
      paramLabel = "FILE",
      description = "The output of 'lantern dev acquirer-log'.")
  private @Nullable Path acquirerLogFile;

  @Option(
      names = "--exceptions",
      paramLabel = "FILE",
      description = "The output of 'lantern settlement exceptions --all'.")
  private @Nullable Path exceptionsFile;

  @Option(names = "--faults", paramLabel = "FILE", description = "A sandbox's faults.jsonl.")
  private @Nullable Path faultLogFile;

  @Option(
      names = "--payouts",
      paramLabel = "DIRECTORY",
      description =
          "Holds every file that the bank has received. Default: D/payouts, if it exists.")
  private @Nullable Path payoutDirectory;

  @Option(
      names = "--before-settlement",
      description = "Settlement is still open: skip the checks that need it.")
  private boolean isBeforeSettlement;

  @Option(names = "--json", description = "Print the results as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    VerificationReport report =
        Verifier.verify(
            new VerificationInputs(
                RecordSources.fromHistoryFiles(findHistoryFiles()),
                acquirerLogFile != null
                    ? RecordSources.fromAcquirerLogFile(acquirerLogFile)
                    : RecordSources.fromAcquirerLog(requireDirectory("--acquirer-log")),
                ledgerFile != null
                    ? RecordSources.fromLedgerFile(ledgerFile)
                    : RecordSources.fromLedgerExport(requireDirectory("--ledger")),
                findExceptions(),
                readFaults(),
                !isBeforeSettlement,
                findPayouts()));
    var output = spec.commandLine().getOut();
    output.print(isJson ? Json.MAPPER.writeValueAsString(report) + "\n" : report.format());
    output.flush();
    report.requirePassed();
    return 0;
  }

  private List<Path> findHistoryFiles() throws IOException {
    List<Path> files =
        historyFiles.isEmpty()
            ? HistoryFiles.listFiles(requireDirectory("--history"))
            : historyFiles;
    if (files.isEmpty()) {
      throw new OperationException(directory + " holds no history; run 'lantern load' first");
    }
    return files;
  }

  /** Without exceptions nothing is excused. A saved ledger suggests that the sandbox is down. */
  private RecordSource<ExceptionRecord> findExceptions() {
    if (exceptionsFile != null) {
      return RecordSources.fromExceptionsFile(exceptionsFile);
    }
    return directory == null || ledgerFile != null
        ? _ -> {}
        : RecordSources.fromExceptions(directory);
  }

  private @Nullable PayoutInputs findPayouts() throws IOException {
    if (payoutDirectory == null) {
      return directory == null || ledgerFile != null
          ? null
          : PayoutInputs.fromSandbox(directory, directory.resolve("payouts"));
    }
    if (directory == null || !Files.isDirectory(payoutDirectory)) {
      throw new OperationException("--payouts=" + payoutDirectory + " must exist, and needs --dir");
    }
    return PayoutInputs.fromSandbox(directory, payoutDirectory);
  }

  private List<FaultRecord> readFaults() throws IOException {
    if (faultLogFile == null) {
      return directory == null ? List.of() : FaultLog.read(directory.resolve(FaultLog.FILE_NAME));
    }
    if (!Files.exists(faultLogFile)) {
      throw new OperationException("--faults=" + faultLogFile + " does not exist");
    }
    return FaultLog.read(faultLogFile);
  }

  private Path requireDirectory(String alternativeOption) {
    if (directory == null) {
      throw new OperationException("Specify --dir or " + alternativeOption);
    }
    return directory;
  }
}
