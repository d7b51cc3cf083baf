package dev.lantern.sandbox.cluster;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.cluster.ClusterManifest.ProcessEntry;
import dev.lantern.sandbox.cluster.ClusterManifest.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The processes of a sandbox, and their record in {@code cluster.json}. */
final class ProcessTable {
  static final String NETWORK = "network";
  static final String ACQUIRERS = "acquirers";

  private static final List<String> NETWORK_JAVA_OPTIONS =
      List.of(
          "-Xms256m",
          "-Xmx256m",
          "-XX:MaxDirectMemorySize=4g",
          // Timers always use timerfd; see journal/sandbox.md.
          "-Dio.netty.channel.epoll.epollWaitThreshold=0");

  /** For the launcher's concurrent collector: a pause or a page fault would delay every link. */
  private static final List<String> RESIDENT_HEAP_OPTIONS =
      List.of("-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch");

  /** Overrides the launcher's resident heaps, so that many clusters fit into one machine. */
  private static final List<String> ON_DEMAND_HEAP_OPTIONS =
      List.of(
          "-Xms64m",
          "-XX:MaxHeapFreeRatio=70",
          "-XX:-UseTransparentHugePages",
          "-XX:-AlwaysPreTouch");

  /** A JVM sizes its collector as if it had the machine to itself. */
  private static final List<String> FULL_JAVA_OPTIONS =
      List.of("-XX:ConcGCThreads=2", "-XX:ParallelGCThreads=4");

  private static final List<String> LIGHT_JAVA_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=4");

  private final ClusterDirectory directory;
  private final ClusterSettings settings;
  private final ClusterLayout layout;
  private final MachineFaults machineFaults;
  private boolean isKilled;

  ProcessTable(ClusterDirectory directory, ClusterSettings settings, ClusterLayout layout) {
    this.directory = directory;
    this.settings = settings;
    this.layout = layout;
    this.machineFaults = new MachineFaults(directory, settings.machineFaults());
  }

  List<ManagedProcess> getStandIns() {
    List<String> networkOptions = new ArrayList<>(NETWORK_JAVA_OPTIONS);
    List<String> acquirerOptions = new ArrayList<>();
    if (settings.lightJvm()) {
      networkOptions.add("-XX:+UseSerialGC");
      acquirerOptions.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"));
    } else {
      networkOptions.addAll(RESIDENT_HEAP_OPTIONS);
      acquirerOptions.addAll(RESIDENT_HEAP_OPTIONS);
      // Shenandoah takes a reserve of 5% of the maximum out of the soft limit, and collects without
      // a break if that leaves too little.
      acquirerOptions.addAll(List.of("-Xms3g", "-XX:SoftMaxHeapSize=3g", "-Xmx6g"));
    }
    return List.of(
        createStandIn(NETWORK, networkOptions, layout.getNetworkControlEndpoint()),
        createStandIn(ACQUIRERS, acquirerOptions, layout.getAcquirerControlEndpoint()));
  }

  List<ManagedProcess> getNodes() {
    return layout.getNodes().stream().map(this::createNode).toList();
  }

  List<ManagedProcess> getAll() {
    return Stream.concat(getStandIns().stream(), getNodes().stream()).toList();
  }

  /** Returns the nodes of {@code target}: a location, a node name, or {@code all}. */
  List<ManagedProcess> findNodes(String target) {
    String name = target.toLowerCase(Locale.ROOT);
    List<ManagedProcess> matches =
        layout.getNodes().stream()
            .filter(node -> List.of("all", node.name(), node.location().getLabel()).contains(name))
            .map(this::createNode)
            .toList();
    if (matches.isEmpty()) {
      throw new OperationException(
          "Unknown target '%s': expected a, b, third, all or one of %s"
              .formatted(target, layout.getNodes().stream().map(NodeConfiguration::name).toList()));
    }
    return matches;
  }

  /** Starts {@code processes} together, and returns when each of them listens. */
  void startProcesses(List<ManagedProcess> processes) {
    synchronized (this) {
      if (isKilled) {
        throw new OperationException("The cluster is being removed");
      }
      processes.parallelStream().forEach(ManagedProcess::start);
    }
    writeManifest();
    processes.forEach(ManagedProcess::waitUntilStarted);
  }

  /** Kills every process, and keeps other threads from starting more. */
  synchronized void killAll() {
    isKilled = true;
    ManagedProcess.killAll(getAll());
    getThrottles().endThrottles(getNodes());
  }

  Throttles getThrottles() {
    return new Throttles(directory);
  }

  MachineFaults getMachineFaults() {
    return machineFaults;
  }

  ClusterManifest createManifest() {
    Map<String, Site> sites = new LinkedHashMap<>();
    for (Location site : ClusterLayout.SITES) {
      sites.put(
          site.getLabel(),
          new Site(
              ClusterLayout.formatUrl(layout.getSiteEndpoint(site)),
              layout.getGatewayEndpoints(site).stream().map(ClusterLayout::formatUrl).toList()));
    }
    return new ClusterManifest(
        ClusterLayout.formatUrl(layout.getGlobalEndpoint()),
        layout.getEdgeEndpoints().stream().map(ClusterLayout::formatUrl).toList(),
        layout.getCaCertificateFile().toString(),
        directory.getMerchantsFile().toString(),
        sites,
        layout.getNodes().stream().map(this::createEntry).toList(),
        getStandIns().stream()
            .map(process ->
                new ProcessEntry(
                    process.name(), process.name(), null, process.readPid(), null, null))
            .toList());
  }

  /** Reads the pids under a lock, so that the last of several concurrent commands has them all. */
  private void writeManifest() {
    directory.runLocked(
        "manifest",
        () -> ClusterDirectory.writeJson(directory.getManifestFile(), createManifest()));
  }

  private ProcessEntry createEntry(NodeConfiguration node) {
    return new ProcessEntry(
        node.name(),
        node.role().getLabel(),
        node.location().getLabel(),
        createNode(node).readPid(),
        node.dataDirectory().toString(),
        "https://" + node.admin().advertised());
  }

  private ManagedProcess createNode(NodeConfiguration node) {
    List<String> javaOptions =
        switch (node.role()) {
          case GATEWAY, EDGE, RELAY -> createHeapOptions(settings.gatewayHeapMb());
          case STORE -> createHeapOptions(settings.storeHeapMb());
          case LOG_REPLICA -> createHeapOptions(Math.max(128, settings.storeHeapMb() / 2));
          case WITNESS -> settings.lightJvm() ? ON_DEMAND_HEAP_OPTIONS : List.of();
        };
    Path configurationFile =
        settings.directLinks() && node.location() != Location.THIRD
            ? directory.getDirectConfigurationFile(node.location())
            : directory.getConfigurationFile();
    return new ManagedProcess(
        directory,
        node.name(),
        List.of(
            node.role().getLabel(),
            "--config",
            configurationFile.toString(),
            "--node",
            node.name()),
        addCommonOptions(javaOptions),
        machineFaults.getEnvironment(node.name()),
        node.admin().listen());
  }

  /**
   * A light JVM grows its heap on demand, under the collector that needs the least CPU for that.
   */
  private List<String> createHeapOptions(int heapMb) {
    return settings.lightJvm()
        ? Stream.concat(
                ON_DEMAND_HEAP_OPTIONS.stream(), Stream.of("-Xmx" + heapMb + "m", "-XX:+UseG1GC"))
            .toList()
        : List.of("-Xmx" + heapMb + "m");
  }

  private ManagedProcess createStandIn(String name, List<String> javaOptions, Endpoint control) {
    List<String> arguments = List.of("dev", name, directory.getStandInFile(name).toString());
    return new ManagedProcess(
        directory, name, arguments, addCommonOptions(javaOptions), Map.of(), control);
  }

  private List<String> addCommonOptions(List<String> javaOptions) {
    List<String> commonOptions = settings.lightJvm() ? LIGHT_JAVA_OPTIONS : FULL_JAVA_OPTIONS;
    return Stream.concat(javaOptions.stream(), commonOptions.stream()).toList();
  }
}
