package dev.lantern.testkit;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Virtual time and a network for {@link SimulatedProcess}es. The seed determines the whole run. */
public final class SimulatedWorld {
  /** Decides the fate of each message. */
  @FunctionalInterface
  public interface LinkModel {
    /** Returns one delay for each delivery: none to drop the message, two to duplicate it. */
    long[] getDelaysNanos(Address source, Address destination, Message message);
  }

  /** 2027-01-15T08:00:00Z. */
  private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;

  private static final long MAX_DELAY_AFTER_SKIP_NANOS = 10_000_000_000L;
  private static final long MAX_TICK_PERIOD_NANOS = 100_000_000;

  private final Map<String, SimulatedProcess> processesByNode = new HashMap<>();
  private final long seed;
  private final SplittableRandom random;
  private LinkModel linkModel = (source, destination, message) -> new long[] {100_000};
  private UnaryOperator<Message> messageRewriter = UnaryOperator.identity();
  private EventQueue events = new EventQueue();
  private long nowNanos;
  private boolean hasCoarseTicks;

  public SimulatedWorld(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public long getSeed() {
    return seed;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the true Unix time. */
  public long getWallClockMillis() {
    return WALL_CLOCK_ORIGIN_MILLIS + nowNanos / 1_000_000;
  }

  /** Returns the seconds from the start of a simulation until the true Unix time {@code timeMs}. */
  public static double toElapsedSeconds(long timeMs) {
    return (timeMs - WALL_CLOCK_ORIGIN_MILLIS) / 1e3;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public void setLinkModel(LinkModel linkModel) {
    this.linkModel = linkModel;
  }

  /** Replaces each message that is sent from now on with the result of {@code rewriter}. */
  public void setMessageRewriter(UnaryOperator<Message> rewriter) {
    messageRewriter = rewriter;
  }

  /**
   * Doubles the periods of up to 100 ms, as late timers would. This halves the heartbeats and
   * reports, and doubles each timeout that a node counts in ticks.
   */
  public void setCoarseTicks(boolean isCoarse) {
    hasCoarseTicks = isCoarse;
  }

  /** Starts a new incarnation of {@code node}, killing the previous one. */
  public SimulatedProcess startProcess(String node) {
    findProcess(node).ifPresent(SimulatedProcess::kill);
    SimulatedProcess process = new SimulatedProcess(this, node);
    processesByNode.put(node, process);
    return process;
  }

  /** Returns the newest incarnation of {@code node}, which may be dead. */
  public Optional<SimulatedProcess> findProcess(String node) {
    return Optional.ofNullable(processesByNode.get(node));
  }

  /** Runs {@code task} after {@code delayNanos}, outside any process. */
  public void schedule(long delayNanos, Runnable task) {
    events.addEvent(nowNanos + Math.max(0, delayNanos), task);
  }

  /** Advances virtual time by {@code durationNanos}. */
  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /**
   * Advances both clocks by {@code durationNanos} without running an event, as if every process and
   * the network were suspended. Each pending event keeps its remaining delay, up to ten seconds.
   */
  public void skipTime(long durationNanos) {
    EventQueue pendingEvents = events;
    events = new EventQueue();
    long startNanos = nowNanos;
    nowNanos += durationNanos;
    for (EventQueue.Event event = pendingEvents.pollEvent(Long.MAX_VALUE);
        event != null;
        event = pendingEvents.pollEvent(Long.MAX_VALUE)) {
      schedule(Math.min(event.timeNanos - startNanos, MAX_DELAY_AFTER_SKIP_NANOS), event.task);
    }
  }

  /** Runs events until {@code condition} holds or the timeout passes, and returns the condition. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      EventQueue.Event event = events.pollEvent(deadlineNanos);
      if (event == null) {
        nowNanos = deadlineNanos;
        return false;
      }
      nowNanos = event.timeNanos;
      event.task.run();
    }
    return true;
  }

  long getEffectivePeriodNanos(long periodNanos) {
    return hasCoarseTicks && periodNanos <= MAX_TICK_PERIOD_NANOS ? 2 * periodNanos : periodNanos;
  }

  void sendMessage(Address source, Address destination, Message original) {
    Message message = messageRewriter.apply(original);
    for (long delayNanos : linkModel.getDelaysNanos(source, destination, message)) {
      schedule(
          delayNanos,
          () -> {
            SimulatedProcess process = processesByNode.get(destination.node());
            if (process != null) {
              process.deliverMessage(source, destination, message);
            }
          });
    }
  }
}
