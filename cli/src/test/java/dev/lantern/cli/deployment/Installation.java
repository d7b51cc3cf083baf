package dev.lantern.cli.deployment;

import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.cluster.SandboxCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * A copy of the distribution outside the checkout, run from its example files. Each example address
 * 10.X.0.Y becomes a loopback address, and each absolute path moves into a temporary directory.
 */
final class Installation implements AutoCloseable {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  private final Path root;
  private final Path home;
  private final Path configurationDirectory;
  private final String addressPrefix = "127." + ThreadLocalRandom.current().nextInt(100, 200) + ".";
  private final Map<String, Process> processesByName = new HashMap<>();

  Installation(Path root) throws IOException {
    this.root = root;
    this.home = root.resolve("opt");
    this.configurationDirectory = Files.createDirectories(root.resolve("etc/lantern"));
    Path builtHome = Path.of(Launcher.createCommand(List.of()).getFirst()).getParent().getParent();
    Launcher.runProgram(List.of("cp", "-a", builtHome.toString(), home.toString()), COMMAND_TIMEOUT)
        .requireSuccess();
    for (String name : List.of("lantern.yaml", "haproxy-site.cfg", "haproxy-global.cfg")) {
      String text =
          Files.readString(home.resolve("conf").resolve(name))
              .replaceAll("10\\.(\\d)\\.0\\.", addressPrefix + "$1.")
              .replaceAll(" /(var/lib|etc)/lantern", " " + root + "/$1/lantern")
              .replace(":443", ":9443")
              .replaceAll("presetenv MAX_CONNECTIONS \\d+", "presetenv MAX_CONNECTIONS 400")
              .replace("worker_count: 4", "worker_count: 1");
      Files.writeString(configurationDirectory.resolve(name), text);
    }
  }

  Path getSecretsDirectory() {
    return configurationDirectory.resolve("secrets");
  }

  ClusterConfiguration readConfiguration() {
    return ConfigurationFile.read(configurationDirectory.resolve("lantern.yaml"));
  }

  /** Runs {@code lantern ARGUMENTS --config FILE}. */
  Launcher.Result runOperatorCommand(String... arguments) {
    return Launcher.runProgram(createOperatorCommand(arguments), COMMAND_TIMEOUT);
  }

  /** Returns the final flags of the JVM that the launcher starts for {@code role}. */
  String readJvmFlags(String role, String javaOptions) {
    List<String> command = createCommand(role, "--help");
    command.addAll(0, List.of("env", "LANTERN_JAVA_OPTS=-XX:+PrintFlagsFinal " + javaOptions));
    return Launcher.runProgram(command, COMMAND_TIMEOUT).requireSuccess();
  }

  void startNode(NodeConfiguration node) throws IOException {
    Path directory = node.role() == Role.EDGE ? copyEdgeFiles(node.name()) : configurationDirectory;
    startProcess(
        node.name(),
        // All nodes share this machine, so none can keep a quarter of its memory resident.
        Map.of("LANTERN_JAVA_OPTS", "-Xms64m"),
        createCommand(
            node.role().getLabel(),
            "--node=" + node.name(),
            "--config=" + directory.resolve("lantern.yaml")));
  }

  /** Returns the address of the load balancer of {@code site}. */
  String getSiteAddress(Location site) {
    return addressPrefix + (site == Location.A ? 1 : 2) + ".10:9443";
  }

  /** Returns a directory with only the files that the guide gives to an edge. */
  private Path copyEdgeFiles(String name) throws IOException {
    Path directory = root.resolve(name);
    Files.createDirectories(directory.resolve("secrets/nodes"));
    for (String file :
        List.of(
            "lantern.yaml",
            "secrets/ca.crt",
            "secrets/admin.sha256",
            "secrets/nodes/" + name + ".crt",
            "secrets/nodes/" + name + ".key",
            "secrets/merchant.crt",
            "secrets/merchant.key")) {
      Files.copy(configurationDirectory.resolve(file), directory.resolve(file));
    }
    return directory;
  }

  void startHaproxy(String name, String fileName, Map<String, String> environment)
      throws IOException {
    Path file = configurationDirectory.resolve(fileName);
    // With -dW, HAProxy refuses a file that has a directive which it would ignore.
    List<String> command =
        List.of(findHaproxy().orElseThrow(), "-db", "-dW", "-f", file.toString());
    startProcess(name, environment, command);
  }

  /** Starts the simulators, and replaces the example's acquirer with them. */
  void startAcquirers() throws IOException {
    Path simulators = root.resolve("simulators");
    List<String> command =
        createCommand(
            "dev", "init-acquirers", "--dir=" + simulators, "--host=" + addressPrefix + "4.1");
    String acquirersSection = Launcher.runProgram(command, COMMAND_TIMEOUT).requireSuccess();
    Path file = configurationDirectory.resolve("lantern.yaml");
    Files.writeString(
        file, Files.readString(file).split("(?m)^acquirers:", 2)[0] + acquirersSection);
    Files.copy(
        simulators.resolve("acquirer-ca.crt"), configurationDirectory.resolve("acquirer-ca.crt"));
    String settingsFile = simulators.resolve("acquirers.json").toString();
    startProcess("acquirers", Map.of(), createCommand("dev", "acquirers", settingsFile));
  }

  Process getProcess(String name) {
    return processesByName.get(name);
  }

  @Override
  public void close() {
    processesByName.values().forEach(Process::destroyForcibly);
    // onExit waits by process id, which another process may have since an earlier exit.
    processesByName.values().stream()
        .filter(Process::isAlive)
        .forEach(process -> process.onExit().join());
  }

  /** Avoids the ephemeral range, which the connections of concurrent tests can use up. */
  static int findFreePort() {
    return ThreadLocalRandom.current()
        .ints(1_000, 10_000, 32_768)
        .filter(SandboxCluster::isPortFree)
        .findFirst()
        .orElseThrow();
  }

  static Optional<String> findHaproxy() {
    return Stream.of((System.getenv("PATH") + ":/usr/sbin").split(":"))
        .map(directory -> Path.of(directory, "haproxy"))
        .filter(Files::isExecutable)
        .map(Path::toString)
        .findFirst();
  }

  private void startProcess(String name, Map<String, String> environment, List<String> command)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(root.toFile())
            .redirectErrorStream(true)
            .redirectOutput(root.resolve(name + ".log").toFile());
    builder.environment().putAll(environment);
    processesByName.put(name, builder.start());
  }

  private List<String> createOperatorCommand(String... arguments) {
    List<String> command = createCommand(arguments);
    command.add("--config=" + configurationDirectory.resolve("lantern.yaml"));
    return command;
  }

  private List<String> createCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(home.resolve("bin/lantern").toString());
    return command;
  }
}
