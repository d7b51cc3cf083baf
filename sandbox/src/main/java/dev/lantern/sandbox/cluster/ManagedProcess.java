package dev.lantern.sandbox.cluster;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.Endpoint;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A background process of a sandbox, found again by later commands through its pid file.
 *
 * @param arguments of the {@code lantern} command
 * @param startupEndpoint a port that the process opens when it has started, or null for none
 */
public record ManagedProcess(
    ClusterDirectory directory,
    String name,
    List<String> arguments,
    List<String> javaOptions,
    Map<String, String> environment,
    @Nullable Endpoint startupEndpoint) {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(30);

  /** Among the fields of /proc/PID/stat that follow the command name. */
  private static final int START_TIME_INDEX = 20;

  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final int LOG_TAIL_LINE_COUNT = 15;

  /**
   * Linux divides CPU time between sessions first. The integration tests set this variable, or all
   * their clients together would get the share of one node; see journal/test-scheduling.md.
   */
  private static final boolean SHARES_SESSION =
      Boolean.parseBoolean(System.getenv("LANTERN_SANDBOX_SHARE_SESSION"));

  /** Returns the pid of the last start, or 0. */
  public long readPid() {
    String identity = readIdentity();
    return identity.isEmpty() ? 0 : Long.parseLong(identity.substring(0, identity.indexOf(' ')));
  }

  /** Returns false once every thread has exited, so that the ports and file locks are free. */
  public boolean isRunning() {
    String status = readProcFile("status");
    boolean isZombie = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    return !status.isEmpty() && !isZombie && readIdentity().equals(describeIdentity(readPid()));
  }

  public boolean isPaused() {
    return isRunning() && readProcFile("status").contains("State:\tT");
  }

  /** Starts the process, by default in a new session, which the terminal's signals do not reach. */
  void start() {
    List<String> command = new ArrayList<>(SHARES_SESSION ? List.of() : List.of("setsid"));
    command.addAll(Launcher.createCommand(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.getLogFile(name).toFile()))
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    builder
        .environment()
        .merge(
            "LANTERN_JAVA_OPTS",
            String.join(" ", javaOptions),
            (userOptions, ownOptions) -> ownOptions + " " + userOptions);
    try {
      String identity = describeIdentity(builder.start().pid());
      DurableFiles.replaceFile(
          directory.getPidFile(name), identity.getBytes(StandardCharsets.UTF_8), "rw-r--r--");
    } catch (IOException e) {
      throw new OperationException("Cannot start " + name, e);
    }
  }

  /** Waits until the process listens, or throws with the end of its log. */
  void waitUntilStarted() {
    Polling.waitUntil(
        name + " listens on " + startupEndpoint,
        START_TIMEOUT,
        () -> {
          requireAlive();
          return isListening();
        });
  }

  /** Throws with the end of the log if the process has exited. */
  void requireAlive() {
    if (!isRunning()) {
      List<String> lines = readFileOrEmpty(directory.getLogFile(name)).lines().toList();
      throw new OperationException(
          lines.stream()
              .skip(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT))
              .collect(
                  Collectors.joining(
                      "\n  ",
                      name + " exited; " + directory.getLogFile(name) + " ends with:\n  ",
                      "")));
    }
  }

  /** Sends {@code signal}, such as {@code KILL}, to all running {@code processes} at once. */
  static List<ManagedProcess> sendSignal(String signal, List<ManagedProcess> processes) {
    List<ManagedProcess> runningProcesses =
        processes.stream().filter(ManagedProcess::isRunning).toList();
    if (!runningProcesses.isEmpty()) {
      Launcher.sendSignal(
          signal, runningProcesses.stream().map(ManagedProcess::readPid).toList(), SIGNAL_TIMEOUT);
    }
    return runningProcesses;
  }

  /** Sends SIGKILL and waits for the exits. */
  static void killAll(List<ManagedProcess> processes) {
    for (ManagedProcess process : sendSignal("KILL", processes)) {
      Polling.waitUntil(process.name() + " exits", SIGNAL_TIMEOUT, () -> !process.isRunning());
    }
  }

  /** Sends SIGTERM, and SIGKILL to those that are left after {@code timeout}. */
  static void stopAll(List<ManagedProcess> processes, Duration timeout) {
    List<ManagedProcess> stoppingProcesses = sendSignal("TERM", processes);
    sendSignal("CONT", processes);
    if (!Polling.pollUntil(
        timeout, () -> stoppingProcesses.stream().noneMatch(ManagedProcess::isRunning))) {
      killAll(stoppingProcesses);
    }
  }

  private boolean isListening() {
    try (Socket socket = new Socket()) {
      socket.connect(Objects.requireNonNull(startupEndpoint).toSocketAddress(), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private String readIdentity() {
    return readFileOrEmpty(directory.getPidFile(name));
  }

  /** Returns the pid, the start time and the boot id, so that a reused pid is never signalled. */
  private static String describeIdentity(long pid) {
    String stat = readFileOrEmpty(Path.of("/proc", Long.toString(pid), "stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 1).split(" ", -1);
    String startTicks = fields.length > START_TIME_INDEX ? fields[START_TIME_INDEX] : "exited";
    return pid
        + " "
        + startTicks
        + " "
        + readFileOrEmpty(Path.of("/proc/sys/kernel/random/boot_id"));
  }

  private String readProcFile(String fileName) {
    return readFileOrEmpty(Path.of("/proc", Long.toString(readPid()), fileName));
  }

  /** A file under /proc vanishes, even in the middle of a read, when its process exits. */
  private static String readFileOrEmpty(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      return "";
    }
  }
}
