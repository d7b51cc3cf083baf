package dev.lantern.sandbox.cluster;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Which {@link Throttler} process may signal which node. A node's throttle file holds the pid of
 * its throttler. Every signal is sent under one lock, so none follows the removal of that file.
 */
final class Throttles {
  private static final String LOCK_NAME = "throttles";
  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

  /** Bounds the error of the fault's recorded start time. */
  private static final Duration POLL_PERIOD = Duration.ofMillis(5);

  private static final List<String> JAVA_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx64m");

  private final ClusterDirectory directory;

  Throttles(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Replaces any throttle of {@code nodes}, and returns once their first stall has begun. */
  void startThrottle(String target, List<ManagedProcess> nodes, StallPattern pattern) {
    if (nodes.stream().noneMatch(ManagedProcess::isRunning)) {
      throw new OperationException("Cannot throttle '" + target + "': it is not running");
    }
    List<String> arguments =
        new ArrayList<>(
            List.of("dev", Throttler.COMMAND_NAME, directory.root().toString(), target));
    arguments.addAll(pattern.toArguments());
    ManagedProcess throttler =
        new ManagedProcess(
            directory, "throttler-" + target, arguments, JAVA_OPTIONS, Map.of(), null);
    throttler.start();
    long throttlerPid = throttler.readPid();
    Polling.waitUntil(
        target + " is throttled",
        START_TIMEOUT,
        POLL_PERIOD,
        () -> {
          throttler.requireAlive();
          return nodes.stream().anyMatch(node -> isOwner(throttlerPid, node));
        });
    // The throttler holds the lock until it has stopped all of the nodes.
    directory.runLocked(LOCK_NAME, () -> {});
  }

  /** Resumes those of {@code nodes} that are throttled. Their throttlers then exit. */
  void endThrottles(List<ManagedProcess> nodes) {
    if (nodes.stream().noneMatch(this::hasThrottleFile)) {
      return;
    }
    directory.runLocked(
        LOCK_NAME,
        () -> {
          List<ManagedProcess> throttled = nodes.stream().filter(this::hasThrottleFile).toList();
          for (ManagedProcess node : throttled) {
            Files.delete(getThrottleFile(node));
          }
          ManagedProcess.sendSignal("CONT", throttled);
        });
  }

  /** Makes {@code throttlerPid} the owner of {@code nodes}, and runs {@code action} on each. */
  void acquireNodes(
      long throttlerPid, List<ManagedProcess> nodes, Consumer<ManagedProcess> action) {
    directory.runLocked(
        LOCK_NAME,
        () -> {
          for (ManagedProcess node : nodes) {
            Files.writeString(getThrottleFile(node), Long.toString(throttlerPid));
          }
          nodes.forEach(action);
        });
  }

  /** Runs {@code action} on those of {@code nodes} that {@code throttlerPid} still owns. */
  void forEachOwnedNode(
      long throttlerPid, List<ManagedProcess> nodes, Consumer<ManagedProcess> action) {
    directory.runLocked(
        LOCK_NAME,
        () -> nodes.stream().filter(node -> isOwner(throttlerPid, node)).forEach(action));
  }

  boolean isOwner(long throttlerPid, ManagedProcess node) {
    try {
      return Files.readString(getThrottleFile(node)).equals(Long.toString(throttlerPid));
    } catch (NoSuchFileException notThrottled) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasThrottleFile(ManagedProcess node) {
    return Files.exists(getThrottleFile(node));
  }

  private Path getThrottleFile(ManagedProcess node) {
    return directory.getRunDirectory().resolve(node.name() + ".throttle");
  }
}
