package dev.lantern.sandbox.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The background process of the fault {@code throttle}. It stops and resumes its nodes together,
 * and exits when each of them has exited or is no longer assigned to it in {@link Throttles}.
 */
public final class Throttler {
  /** The subcommand of {@code lantern dev} that calls {@link #throttleNodes}. */
  public static final String COMMAND_NAME = "throttler";

  private static final int NULL_SIGNAL = 0;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final long OWNERSHIP_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Starting a shell for each signal would take longer than a short stall. */
  private static final MethodHandle KILL = linkKill();

  private final long ownPid = ProcessHandle.current().pid();
  private final Throttles throttles;

  /** A restarted node has another pid, and is not throttled. */
  private final Map<ManagedProcess, Long> pidsByNode = new HashMap<>();

  public Throttler(SandboxCluster cluster, String target) {
    throttles = new Throttles(cluster.getDirectory());
    cluster.findNodes(target).stream()
        .filter(ManagedProcess::isRunning)
        .forEach(node -> pidsByNode.put(node, node.readPid()));
  }

  /** Returns when no node is left. A late wake-up shifts the schedule and shortens no phase. */
  public void throttleNodes(StallPattern pattern) {
    // The first call links the function, which would lengthen the first stall.
    sendSignal(ownPid, NULL_SIGNAL);
    throttles.acquireNodes(ownPid, getNodes(), node -> signalNode(node, SIGSTOP));
    while (!pidsByNode.isEmpty()) {
      signalNodesAfter(pattern.stallMs(), SIGCONT);
      signalNodesAfter(pattern.periodMs() - pattern.stallMs(), SIGSTOP);
    }
  }

  private void signalNodesAfter(int delayMs, int signal) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    do {
      pidsByNode.entrySet().removeIf(entry -> !isThrottled(entry.getKey(), entry.getValue()));
      if (pidsByNode.isEmpty()) {
        return;
      }
      Polling.sleepFor(
          Duration.ofNanos(
              Math.min(OWNERSHIP_CHECK_PERIOD_NANOS, deadlineNanos - System.nanoTime())));
    } while (System.nanoTime() - deadlineNanos < 0);
    throttles.forEachOwnedNode(ownPid, getNodes(), node -> signalNode(node, signal));
  }

  private boolean isThrottled(ManagedProcess node, long pid) {
    return throttles.isOwner(ownPid, node) && node.readPid() == pid && node.isRunning();
  }

  private List<ManagedProcess> getNodes() {
    return List.copyOf(pidsByNode.keySet());
  }

  private void signalNode(ManagedProcess node, int signal) {
    if (pidsByNode.get(node) instanceof Long pid) {
      sendSignal(pid, signal);
    }
  }

  /** Ignores the result: the call fails only if the process has exited. */
  private static void sendSignal(long pid, int signal) {
    try {
      var _ = (int) KILL.invokeExact(Math.toIntExact(pid), signal);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot send signal=" + signal + " to pid=" + pid, e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkKill() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("kill"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
