package dev.lantern.sandbox.cluster;

import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.acquirer.ModeRequest;
import dev.lantern.sandbox.acquirer.SimulatedAcquirers;
import dev.lantern.sandbox.network.Cut;
import dev.lantern.sandbox.network.Cut.Direction;
import dev.lantern.sandbox.network.Cut.Retention;
import dev.lantern.sandbox.network.NetworkControl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.Model.PositionalParamSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;

/** The faults of {@code lantern dev fault}. Each method returns when its fault is in force. */
@Command(name = "fault")
public final class FaultCommands {
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(30);
  private static final String THROTTLE = "throttle";

  private final ProcessTable processes;
  private final NetworkControl network;
  private final AcquirerStandIn acquirers;
  private final boolean hasDirectLinks;

  FaultCommands(
      ProcessTable processes,
      NetworkControl network,
      AcquirerStandIn acquirers,
      boolean hasDirectLinks) {
    this.hasDirectLinks = hasDirectLinks;
    this.processes = processes;
    this.network = network;
    this.acquirers = acquirers;
  }

  /** Returns two lines of help for each fault. */
  public static List<String> describeFaults() {
    return new CommandLine(FaultCommands.class)
        .getSubcommands().entrySet().stream()
            .flatMap(fault ->
                Stream.of(
                    "  "
                        + fault
                            .getValue()
                            .getHelp()
                            .synopsis(0)
                            .strip()
                            .replaceAll("^fault |\\s+(?=\\s)", ""),
                    "      " + fault.getValue().getCommandSpec().usageMessage().description()[0]))
            .toList();
  }

  /**
   * Checks the syntax and target of {@code words}, and returns the action that injects the fault.
   */
  Runnable parseFault(List<String> words) {
    ParseResult parsed = parseWords(new CommandLine(this), words);
    checkTargets(parsed.subcommand());
    return () -> {
      try {
        new CommandLine.RunLast().execute(parsed);
      } catch (ExecutionException e) {
        throw switch (e.getCause()) {
          case RuntimeException cause -> cause;
          case IOException cause -> new UncheckedIOException(cause);
          case null, default -> e;
        };
      }
    };
  }

  @Command(name = "kill", description = "Send SIGKILL.")
  void killNodes(@Parameters(paramLabel = "TARGET") String target) {
    ManagedProcess.killAll(processes.findNodes(target));
    endThrottles(target);
  }

  @Command(name = "stop", description = "Send SIGTERM and wait for the graceful shutdown.")
  void stopNodes(@Parameters(paramLabel = "TARGET") String target) {
    endThrottles(target);
    // An edge or a gateway drains keep-alive connections for up to five minutes.
    ManagedProcess.stopAll(processes.findNodes(target), SIGNAL_TIMEOUT.plusMinutes(5));
  }

  @Command(name = "restart", description = "Start the target's nodes that are not running.")
  void restartNodes(@Parameters(paramLabel = "TARGET") String target) {
    endThrottles(target);
    processes.startProcesses(
        processes.findNodes(target).stream().filter(node -> !node.isRunning()).toList());
  }

  @Command(name = "wipe", description = "Erase the data of a stopped target.")
  void wipeDisks(@Parameters(paramLabel = "TARGET") String target) throws IOException {
    for (DiskImages disk : findDisks(target)) {
      disk.wipeDisk();
    }
  }

  @Command(name = "corrupt", description = "Invert bytes throughout the files of a stopped target.")
  void corruptDisks(@Parameters(paramLabel = "TARGET") String target) throws IOException {
    for (DiskImages disk : findDisks(target)) {
      disk.corruptDisk();
    }
  }

  @Command(name = "save-disk", description = "Copy the data of a stopped target.")
  void saveDisks(@Parameters(paramLabel = "TARGET") String target) throws IOException {
    for (DiskImages disk : findDisks(target)) {
      disk.saveDisk();
    }
  }

  @Command(
      name = "restore-disk",
      description = "Give a stopped target the data of its last save-disk.")
  void restoreDisks(@Parameters(paramLabel = "TARGET") String target) throws IOException {
    for (DiskImages disk : findDisks(target)) {
      disk.restoreDisk();
    }
  }

  @Command(name = "disk", description = "MODE: hung, full or normal. Needs --machine-faults.")
  void setDiskMode(
      @Parameters(paramLabel = "TARGET") String target,
      @Parameters(paramLabel = "MODE") MachineFaults.DiskMode mode)
      throws IOException {
    for (ManagedProcess node : processes.findNodes(target)) {
      processes.getMachineFaults().setDiskMode(node.name(), mode);
    }
  }

  @Command(name = "clock", description = "Set the wall clock's error. Needs --machine-faults.")
  void setClockOffset(
      @Parameters(paramLabel = "TARGET") String target,
      @Parameters(paramLabel = "SECONDS") long offsetSeconds)
      throws IOException {
    for (ManagedProcess node : processes.findNodes(target)) {
      processes.getMachineFaults().setClockOffset(node.name(), offsetSeconds);
    }
  }

  @Command(name = "pause", description = "Send SIGSTOP.")
  void pauseNodes(@Parameters(paramLabel = "TARGET") String target) {
    endThrottles(target);
    for (ManagedProcess node : ManagedProcess.sendSignal("STOP", processes.findNodes(target))) {
      Polling.waitUntil(node.name() + " is stopped", SIGNAL_TIMEOUT, node::isPaused);
    }
  }

  @Command(name = "resume", description = "Send SIGCONT.")
  void resumeNodes(@Parameters(paramLabel = "TARGET") String target) {
    ManagedProcess.sendSignal("CONT", processes.findNodes(target));
  }

  @Command(name = THROTTLE, description = "Suspend the target for that part of each period.")
  void throttleNodes(
      @Parameters(paramLabel = "TARGET") String target,
      @Option(names = "--stall-ms", paramLabel = "N", required = true) int stallMs,
      @Option(names = "--period-ms", paramLabel = "N", required = true) int periodMs) {
    processes
        .getThrottles()
        .startThrottle(target, processes.findNodes(target), new StallPattern(stallMs, periodMs));
  }

  @Command(name = "cut-database", description = "The site's stores reach nobody.")
  void cutDatabase(@Parameters(paramLabel = "SITE") String site) {
    addCut(Cut.Type.DATABASE, Location.parseSite(site).getLabel(), Direction.BOTH);
  }

  @Command(
      name = "cut-witness",
      description =
          "Cut the site from the witnesses outside it; --inbound drops only their replies.")
  void cutWitness(
      @Parameters(paramLabel = "SITE") String site,
      @Option(names = "--inbound") boolean isInbound) {
    addCut(
        Cut.Type.WITNESS,
        Location.parseSite(site).getLabel(),
        isInbound ? Direction.INBOUND : Direction.BOTH);
  }

  @Command(
      name = "cut-sites",
      description = "Cut the link between the sites, or only what one site sends.")
  void cutSites(@Option(names = "--from", paramLabel = "SITE") @Nullable String sender) {
    Direction direction = Direction.BOTH;
    if (sender != null) {
      direction = Location.parseSite(sender) == Location.A ? Direction.OUTBOUND : Direction.INBOUND;
    }
    addCut(Cut.Type.SITES, "", direction);
  }

  @Command(
      name = "cut-acquirers",
      description = "Cut the site's acquirer links; requests are lost, or held until the heal.")
  void cutAcquirers(
      @Parameters(paramLabel = "SITE") String site,
      @Option(names = "--deliver-on-heal") boolean isHeld) {
    Retention retention = isHeld ? Retention.DELIVER_ON_HEAL : Retention.DISCARD;
    addCut(
        new Cut(
            Cut.Type.ACQUIRERS, Location.parseSite(site).getLabel(), Direction.BOTH, retention));
  }

  @Command(name = "cut-ingress", description = "Merchants cannot reach the site.")
  void cutIngress(@Parameters(paramLabel = "SITE") String site) {
    addCut(Cut.Type.INGRESS, Location.parseSite(site).getLabel(), Direction.BOTH);
  }

  @Command(
      name = "cut-node",
      description = "Cut off one node: both ways, or only what it receives or sends.")
  void cutNode(
      @Parameters(paramLabel = "NODE") String name,
      @Option(names = "--inbound") boolean isInbound,
      @Option(names = "--outbound") boolean isOutbound) {

    Direction oneWay = isInbound ? Direction.INBOUND : Direction.OUTBOUND;
    addCut(Cut.Type.NODE, findNodeName(name), isInbound == isOutbound ? Direction.BOTH : oneWay);
  }

  @Command(
      name = "cut-link",
      description = "Cut one node from one PEER: a node, acquirer-NAME, or acquirers.")
  void cutLink(
      @Parameters(paramLabel = "NODE") String name, @Parameters(paramLabel = "PEER") String peer) {
    String label = peer.toLowerCase(Locale.ROOT);
    boolean isAcquirer =
        label.equals(Cut.ALL_ACQUIRERS)
            || SimulatedAcquirers.NAMES.stream()
                .anyMatch(other -> label.equals("acquirer-" + other));
    addCut(
        new Cut(
            Cut.Type.LINK,
            findNodeName(name),
            isAcquirer ? label : findNodeName(peer),
            Direction.BOTH,
            isAcquirer ? Retention.DISCARD : Retention.RETRANSMIT));
  }

  @Command(
      name = "acquirer",
      description =
          "MODE: slow, drop-responses, duplicate-requests, duplicate-requests-late, reject,"
              + " reject-recovery, server-error, partial-approval, down, normal.")
  void setAcquirerMode(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "MODE") String mode,
      @Option(names = "--min-ms", paramLabel = "N") int minMs,
      @Option(names = "--max-ms", paramLabel = "N") int maxMs,
      @Option(names = "--calls", paramLabel = "KIND", split = ",") @Nullable List<String> calls,
      @Option(names = "--percent", paramLabel = "P", defaultValue = "100") double percent,
      @Option(names = "--permanent") boolean isPermanent) {
    acquirers.setMode(
        new ModeRequest(
            name.toLowerCase(Locale.ROOT),
            mode,
            minMs,
            maxMs,
            Objects.requireNonNullElse(calls, List.of()),
            percent,
            isPermanent));
  }

  @Command(name = "heal", description = "End that cut or throttle, or all of them.")
  void healFaults(
      @Parameters(paramLabel = "FAULT", arity = "0..1") @Nullable String fault,
      @Parameters(paramLabel = "TARGET", arity = "0..1") @Nullable String target) {
    List<String> labels = Stream.of(Cut.Type.values()).map(Cut.Type::getLabel).toList();
    if (fault == null || fault.equals(THROTTLE)) {
      endThrottles(Objects.requireNonNullElse(target, "all"));
    } else if (!labels.contains(fault)) {
      throw new OperationException(
          "Expected one of the cuts %s or %s, got '%s'".formatted(labels, THROTTLE, fault));
    }
    network.removeCuts(cut ->
        (fault == null || cut.type().getLabel().equals(fault))
            && (target == null || cut.target().isEmpty() || cut.target().equalsIgnoreCase(target)));
  }

  private void endThrottles(String target) {
    processes.getThrottles().endThrottles(processes.findNodes(target));
  }

  /** Lets the demo reject a mistyped target before it starts a cluster. */
  private void checkTargets(ParseResult fault) {
    for (PositionalParamSpec parameter : fault.matchedPositionals()) {
      switch (parameter.paramLabel()) {
        case "TARGET", "NODE" -> processes.findNodes(parameter.getValue());
        case "SITE" -> Location.parseSite(parameter.getValue());
        default -> {}
      }
    }
  }

  private String findNodeName(String name) {
    List<ManagedProcess> nodes = processes.findNodes(name);
    if (nodes.size() > 1) {
      throw new OperationException("Expected the name of one node, got '" + name + "'");
    }
    return nodes.getFirst().name();
  }

  private void addCut(Cut cut) {
    if (hasDirectLinks && cut.type().affectsUndelayedLinks()) {
      throw new OperationException(
          cut.type().getLabel() + " needs a cluster with --direct-links false");
    }
    network.addCut(cut);
  }

  private void addCut(Cut.Type type, String target, Direction direction) {
    addCut(new Cut(type, target, direction, Retention.RETRANSMIT));
  }

  /** Checks that all nodes are stopped before any disk is touched. */
  private List<DiskImages> findDisks(String target) {
    return processes.findNodes(target).stream().map(DiskImages::new).toList();
  }

  private static ParseResult parseWords(CommandLine commandLine, List<String> words) {
    if (words.isEmpty() || !commandLine.getSubcommands().containsKey(words.getFirst())) {
      throw new OperationException(
          "Expected one of the faults " + commandLine.getSubcommands().keySet() + ", got " + words);
    }
    try {
      return commandLine
          .setCaseInsensitiveEnumValuesAllowed(true)
          .parseArgs(words.toArray(String[]::new));
    } catch (ParameterException e) {
      throw new OperationException(words.getFirst() + ": " + e.getMessage());
    }
  }
}
