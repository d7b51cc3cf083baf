package dev.lantern.cli.load;

import dev.lantern.sandbox.bench.InDoubtCalls;
import dev.lantern.sandbox.bench.RecordedIncident;
import dev.lantern.sandbox.history.FaultLog;
import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.JsonLines;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.RecordSources;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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

  @Command(name = "incidents", description = "Print the figures of incidents within one run.")
  void printIncidents(
      @Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files,
      @Option(
              names = "--incident",
              required = true,
              paramLabel = "NAME:START_UNIX_MS:SECONDS",
              description = "When an incident began, and how long it lasted. Repeatable.")
          List<String> specifications,
      @Option(names = "--rate", required = true, description = "New payments a second.") int rate,
      @ArgGroup(exclusive = false) @Nullable RecordFiles records,
      @Mixin FigureOutput output)
      throws IOException {
    LoadProfile.checkRange("--rate", rate, 1, LoadProfile.MAX_RATE);
    List<RecordedIncident> incidents = specifications.stream().map(RecordedIncident::new).toList();
    RecordSource<Exchange> history = RecordSources.fromHistoryFiles(files);
    if (records != null) {
      history =
          RecordedIncident.replaceAcquirerTimes(
              history, incidents, records.acquirerLogFile, records.ledgerFile);
    }
    history.readRecords(exchange -> incidents.forEach(incident -> incident.addExchange(exchange)));
    for (RecordedIncident incident : incidents) {
      output.printFigures(spec.commandLine().getOut(), incident.getFigures(rate));
    }
  }

  /** The records that give each payment's time at its acquirer, in place of Server-Timing. */
  static final class RecordFiles {
    @Option(names = "--ledger", required = true, description = "A ledger export.")
    private Path ledgerFile = Path.of("");

    @Option(names = "--acquirer-log", required = true, description = "The simulators' records.")
    private Path acquirerLogFile = Path.of("");
  }
}
