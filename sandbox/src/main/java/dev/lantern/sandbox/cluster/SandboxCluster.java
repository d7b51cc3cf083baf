package dev.lantern.sandbox.cluster;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.sandbox.history.FaultLog;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.network.NetworkControl;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Both sites, the third location and the stand-ins, as background processes on loopback. */
public final class SandboxCluster {
  /** The number of ports, from the base port up, that a cluster may use. */
  public static final int PORT_COUNT = 250;

  private static final Duration READY_TIMEOUT = Duration.ofSeconds(120);
  private static final Duration KEY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(20);

  private final ClusterDirectory directory;
  private final ClusterSettings settings;
  private final ClusterLayout layout;
  private final ProcessTable processes;
  private final AcquirerStandIn acquirers;

  private SandboxCluster(ClusterDirectory directory, ClusterSettings settings) {
    this.directory = directory;
    this.settings = settings;
    this.layout = new ClusterLayout(directory, settings);
    this.processes = new ProcessTable(directory, settings, layout);
    this.acquirers = new AcquirerStandIn(directory, settings, layout);
  }

  /** Returns the cluster in {@code root}, running or not. */
  public static SandboxCluster open(Path root) {
    ClusterDirectory directory = new ClusterDirectory(root.toAbsolutePath().normalize());
    if (!Files.exists(directory.getSettingsFile())) {
      throw new OperationException(root + " holds no sandbox; create one with 'lantern dev up'");
    }
    return new SandboxCluster(
        directory, Json.MAPPER.readValue(directory.getSettingsFile(), ClusterSettings.class));
  }

  /** Returns a cluster to {@link #start}: a new one, or the one in {@code root} with its data. */
  public static SandboxCluster prepare(Path root, ClusterSettingsOptions options)
      throws IOException {
    Files.createDirectories(root);
    ClusterDirectory directory = new ClusterDirectory(root.toAbsolutePath().normalize());
    if (!Files.exists(directory.getSettingsFile())) {
      if (Files.exists(directory.getConfigurationFile())) {
        throw new OperationException(root + " holds the configuration of another cluster");
      }
      return new SandboxCluster(directory, options.applyToDefaults());
    }
    SandboxCluster existing = open(root);
    ClusterSettings settings = options.applyToExisting(existing.settings);
    if (existing.isAnyProcessRunning() && !settings.equals(existing.settings)) {
      throw new OperationException(
          "The cluster in "
              + root
              + " is running with other options; run 'lantern dev down' first");
    }
    return new SandboxCluster(directory, settings);
  }

  /** Returns whether a server could listen on {@code port} of the loopback address. */
  public static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Starts whatever is not running, and returns when payments are accepted. */
  public void start(Consumer<String> progress) throws IOException {
    boolean isNew = !Files.exists(directory.getSettingsFile());
    boolean wasStopped = !isAnyProcessRunning();
    if (wasStopped) {
      if (!isPortFree(settings.basePort())) {
        throw new OperationException(
            "Port " + settings.basePort() + " is in use; choose another --base-port");
      }
      writeConfiguration(progress);
    }
    try {
      List<ManagedProcess> stoppedProcesses =
          processes.getAll().stream().filter(process -> !process.isRunning()).toList();
      progress.accept("Starting " + stoppedProcesses.size() + " processes in " + directory.root());
      processes.startProcesses(stoppedProcesses);
      waitUntilServing(progress);
      if (isNew) {
        waitForHealth("every replica is in sync", READY_TIMEOUT, ClusterHealth::isHealthy);
      }
    } catch (IOException | RuntimeException e) {
      if (wasStopped) {
        kill();
      }
      throw e;
    }
  }

  /** Stops every process gracefully. The acquirers go last, so that they outlive the sites. */
  public void stop() {
    processes.getThrottles().endThrottles(processes.getNodes());
    ManagedProcess.stopAll(processes.getNodes(), STOP_TIMEOUT);
    ManagedProcess.stopAll(processes.getStandIns(), STOP_TIMEOUT);
  }

  /** Kills every process. This object starts none afterwards. */
  public void kill() {
    processes.killAll();
  }

  /** Throws unless {@code words} name a fault, its arguments and an existing target. */
  public void checkFaultSyntax(List<String> words) {
    parseFault(words);
  }

  /** Injects the fault that {@code words} spell, and records it for {@code lantern verify}. */
  public FaultRecord injectFault(List<String> words) throws IOException {
    Runnable injection = parseFault(words);
    long startedAtMs = System.currentTimeMillis();
    injection.run();
    FaultRecord fault =
        new FaultRecord(
            startedAtMs,
            System.currentTimeMillis(),
            words.getFirst(),
            words.subList(1, words.size()));
    FaultLog.append(getFaultLogFile(), fault);
    return fault;
  }

  /** Runs {@code lantern ARGUMENTS --dir D} as a process of its own. */
  public Launcher.Result runCommand(String... arguments) {
    return Launcher.runProgram(createCommand(arguments), COMMAND_TIMEOUT);
  }

  /**
   * Polls the witnesses until their status satisfies {@code condition}, and returns that status.
   */
  public ClusterHealth waitForHealth(
      String description, Duration timeout, Predicate<ClusterHealth> condition) {
    try (AdminClient witnesses =
        new AdminClient(ConfigurationFile.read(directory.getConfigurationFile()), Role.WITNESS)) {
      AdminClient client = witnesses.withRequestTimeout(STATUS_TIMEOUT);
      Predicate<Optional<ClusterHealth>> isExpected =
          health -> health.filter(condition).isPresent();
      Optional<ClusterHealth> health =
          Polling.pollValue(timeout, () -> ClusterHealth.fetchHealth(client), isExpected);
      if (!isExpected.test(health)) {
        throw Polling.createTimeoutError(
            description + "; the last status was " + health.map(Object::toString).orElse("missing"),
            timeout);
      }
      return health.orElseThrow();
    }
  }

  /** Waits until all gateways of one site answer {@code GET /ready} with 200. */
  public void waitUntilGatewaysReady() {
    try (GatewayProbe probe = new GatewayProbe(layout.getCaCertificateFile())) {
      Polling.waitUntil(
          "a site's gateways are ready (logs: " + directory.getLogDirectory() + ")",
          READY_TIMEOUT,
          () -> {
            processes.getAll().forEach(ManagedProcess::requireAlive);
            return !findReadySite(probe).isEmpty()
                && layout.getEdgeEndpoints().stream().allMatch(probe::isReady);
          });
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the current content of {@code cluster.json}. */
  public ClusterManifest getManifest() {
    return processes.createManifest();
  }

  /** Returns the nodes of {@code target}: a location, a node name, or {@code all}. */
  public List<ManagedProcess> findNodes(String target) {
    return processes.findNodes(target);
  }

  public Path getFaultLogFile() {
    return directory.root().resolve(FaultLog.FILE_NAME);
  }

  private Runnable parseFault(List<String> words) {
    NetworkControl network = new NetworkControl(layout.getNetworkControlEndpoint());
    return new FaultCommands(processes, network, acquirers, settings.directLinks())
        .parseFault(words);
  }

  private boolean isAnyProcessRunning() {
    return processes.getAll().stream().anyMatch(ManagedProcess::isRunning);
  }

  private List<String> createCommand(String... arguments) {
    List<String> words = new ArrayList<>(List.of(arguments));
    words.add("--dir=" + directory.root());
    return Launcher.createCommand(words);
  }

  /** The settings are written last: a directory that has them is never initialized again. */
  private void writeConfiguration(Consumer<String> progress) throws IOException {
    Files.createDirectories(directory.getRunDirectory());
    Files.createDirectories(directory.getLogDirectory());
    ClusterConfiguration configuration =
        layout.createClusterConfiguration(acquirers.writeSettings());
    ConfigurationFile.write(directory.getConfigurationFile(), configuration);
    if (settings.directLinks()) {
      for (Location site : ClusterLayout.SITES) {
        ConfigurationFile.write(
            directory.getDirectConfigurationFile(site),
            configuration.withNodes(layout.getNodesWithDirectLinks(site)));
      }
    }
    if (Files.exists(directory.getSettingsFile())) {
      SecretsInitializer.createMissingSecrets(
          ConfigurationFile.read(directory.getConfigurationFile()));
    } else {
      runCommand("init").requireSuccess();
      if (settings.rsaKeyBits() > 0) {
        SecretsInitializer.issueRsaMerchantCertificate(
            ConfigurationFile.read(directory.getConfigurationFile()), settings.rsaKeyBits());
      }
      if (settings.ledgerSize() > 0) {
        progress.accept("Generating a ledger of " + settings.ledgerSize() + " payments");
        runCommand(
                "dev",
                "generate-ledger",
                "--payments=" + settings.ledgerSize(),
                "--merchants=" + settings.merchantCount(),
                "--merchants-file=" + directory.getMerchantsFile())
            .requireSuccess();
      }
    }
    ClusterDirectory.writeJson(
        directory.getStandInFile(ProcessTable.NETWORK), layout.createNetworkConfiguration());
    processes.getMachineFaults().install(processes.getNodes());
    ClusterDirectory.writeJson(directory.getSettingsFile(), settings);
  }

  private void waitUntilServing(Consumer<String> progress) throws IOException {
    try (GatewayProbe probe = new GatewayProbe(layout.getCaCertificateFile())) {
      progress.accept("Waiting for the first lease");
      waitUntilGatewaysReady();
      progress.accept("Loading " + settings.merchantCount() + " merchants");
      String apiKey = MerchantProvisioner.addMissingMerchants(directory, settings.merchantCount());
      Polling.waitUntil(
          "the gateways accept the last key in " + directory.getMerchantsFile(),
          KEY_TIMEOUT,
          () -> {
            List<Endpoint> gateways = findReadySite(probe);
            return !gateways.isEmpty()
                && gateways.stream().allMatch(gateway -> probe.isKeyAccepted(gateway, apiKey));
          });
    }
  }

  /** Returns the gateways of a site in which all are ready, or none. */
  private List<Endpoint> findReadySite(GatewayProbe probe) {
    return ClusterLayout.SITES.stream()
        .map(layout::getGatewayEndpoints)
        .filter(gateways -> gateways.stream().allMatch(probe::isReady))
        .findFirst()
        .orElse(List.of());
  }
}
