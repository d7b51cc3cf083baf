package dev.lantern.cli.load;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.history.FaultLog;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.load.ChildProcess;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.load.LoadRun;
import dev.lantern.sandbox.load.LoadTarget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lantern load}. */
@Command(
    name = "load",
    description = "Send open-loop merchant traffic, check every response and record a history.",
    footer = "%nExits with 1 if a response was invalid or a payment stayed unresolved.",
    showDefaultValues = true,
    sortOptions = false)
public final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", paramLabel = "D", description = "The directory of a running sandbox.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "The merchant API, in place of --dir. Repeat it for each edge.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--source-address",
      paramLabel = "IP",
      description = "A local address to connect from. Repeat it if one has too few ports.")
  private List<InetAddress> sourceAddresses = new ArrayList<>();

  @Option(names = "--ca-certificate", paramLabel = "FILE", description = "With --url: a PEM file.")
  private @Nullable Path caCertificate;

  @Option(
      names = "--merchants-file",
      paramLabel = "FILE",
      description = "With --url: JSON Lines with id and api_key.")
  private @Nullable Path merchantsFile;

  @Option(
      names = "--gateway-url",
      paramLabel = "URL",
      description = "With --url: a gateway for --probe-rate. Repeatable.")
  private List<URI> gatewayUrls = new ArrayList<>();

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where to record the history. With --dir, a new file in D by default.")
  private @Nullable Path historyFile;

  @Mixin private LoadProfile profile = new LoadProfile().withClient(LoadProfile.Client.POOLED);
  @Mixin private FigureOutput output = new FigureOutput();

  @Override
  public Integer call() throws IOException, InterruptedException {
    profile.validate();
    LoadTarget target = getTarget();
    Path history = getHistoryFile();
    var errors = spec.commandLine().getErr();
    errors.println("Recording the history in " + history);
    LoadReport report;
    try (LoadRun run =
        LoadRun.start(target, profile, history, second -> errors.println(second.format()))) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAtExit(run)));
      report = run.awaitCompletion();
    }
    Map<String, Object> figures = report.getFigures();
    if (directory != null) {
      addTakeoverGap(figures, report, FaultLog.read(directory.resolve(FaultLog.FILE_NAME)));
    }
    output.printFigures(spec.commandLine().getOut(), figures);
    report.requireCorrect();
    return 0;
  }

  @Command(
      name = ChildProcess.COMMAND_NAME,
      hidden = true,
      description = "Generate a share of the load for the parent process.")
  void serveParent() throws IOException, InterruptedException {
    new ChildProcess().serveParent();
  }

  /** Leaves a complete history after Ctrl-C. */
  private void closeAtExit(LoadRun run) {
    try {
      run.close();
    } catch (IOException e) {
      spec.commandLine().getErr().println("Cannot complete the history: " + e.getMessage());
    }
  }

  /** Adds the gap after the first fault of the run, if there was one. */
  static void addTakeoverGap(
      Map<String, Object> figures, LoadReport report, List<FaultRecord> faults) {
    long startMs = report.getTimeline().getStartMs();
    long endMs = startMs + 1000L * report.getTimeline().getSubmissionSecondCount();
    faults.stream()
        .mapToLong(FaultRecord::startedAtMs)
        .filter(faultAtMs -> faultAtMs >= startMs && faultAtMs < endMs)
        .findFirst()
        .ifPresent(faultAtMs -> figures.putAll(report.getTakeoverGapFigures(faultAtMs)));
  }

  private LoadTarget getTarget() throws IOException {
    if (directory != null && urls.isEmpty()) {
      return LoadTarget.readClusterDirectory(directory, profile)
          .withSourceAddresses(sourceAddresses);
    }
    if (directory == null && !urls.isEmpty() && caCertificate != null && merchantsFile != null) {
      return new LoadTarget(urls, caCertificate, merchantsFile, gatewayUrls, sourceAddresses);
    }
    throw new OperationException(
        "Specify either --dir, or --url, --ca-certificate and --merchants-file");
  }

  private Path getHistoryFile() throws IOException {
    if (historyFile != null) {
      return historyFile;
    }
    if (directory == null) {
      throw new OperationException("--url requires --history FILE");
    }
    return HistoryFiles.createFile(directory);
  }
}
