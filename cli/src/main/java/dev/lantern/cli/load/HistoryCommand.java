package dev.lantern.cli.load;

import dev.lantern.sandbox.bench.InDoubtCalls;
import dev.lantern.sandbox.history.FaultLog;
import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.JsonLines;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.verify.RecordSources;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;

/** {@code lantern history}. */
@Command(name = "history", description = "Read the histories that 'lantern load' records.")
public final class HistoryCommand {
  @Spec private CommandSpec spec;

  @Command(name = "print", description = "Print every request and response as JSON Lines.")
  void printExchanges(@Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files)
      throws IOException {
    // Unlike System.out, this stream reports a closed pipe.
    try (JsonGenerator generator =
        JsonLines.createGenerator(new FileOutputStream(FileDescriptor.out))) {
      for (Path file : files) {
        HistoryReader.readExchanges(file, exchange -> JsonLines.writeLine(generator, exchange));
      }
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  @Command(name = "report", description = "Print the combined figures of simultaneous runs.")
  void printReport(
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files,
      @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Leave out the start.")
          int warmUpSeconds,
      @Option(names = "--faults", paramLabel = "FILE", description = "A fault log, for the gap.")
          @Nullable Path faultLog,
      @Option(
              names = "--ledger",
              paramLabel = "FILE",
              description = "A ledger export, for the payments in doubt.")
          @Nullable Path ledgerFile,
      @Mixin FigureOutput output)
      throws IOException {
    LoadReport report = LoadReport.readHistories(files, Math.max(0, warmUpSeconds));
    Map<String, Object> figures = report.getFigures();
    if (faultLog != null) {
      LoadCommand.addTakeoverGap(figures, report, FaultLog.read(faultLog));
    }
    if (ledgerFile != null) {
      figures.putAll(InDoubtCalls.computeFigures(RecordSources.fromLedgerFile(ledgerFile), files));
    }
    output.printFigures(spec.commandLine().getOut(), figures);
  }
}
