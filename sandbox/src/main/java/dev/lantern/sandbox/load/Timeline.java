package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;

/** Statistics of a history for each second since its start. Leaves out probes. Not thread-safe. */
public final class Timeline {
  /** The resolution of the takeover gap. */
  private static final long SLOT_US = 100_000;

  private static final long SLOTS_PER_SECOND = MICROS_PER_SECOND / SLOT_US;
  private static final long MAX_TIMELY_LATENCY_US = 500_000;
  private static final int MIN_TIMELY_PERCENT = 99;

  private final long startUs;
  private final List<Tally> talliesBySubmission = new ArrayList<>();
  private final List<Tally> talliesByResponse = new ArrayList<>();
  private final Long2LongCounterMap submittedCounts = new Long2LongCounterMap(0);
  private final Long2LongCounterMap timelyCounts = new Long2LongCounterMap(0);
  private final Long2LongCounterMap longestWaitsUs = new Long2LongCounterMap(0);
  private final ConnectionStatistics connections;
  private long lastSubmissionSlot;
  private long openOperationCount;

  /** Creates a timeline for exchanges submitted at or after Unix time {@code startUs}. */
  public Timeline(long startUs) {
    this.startUs = startUs;
    connections = new ConnectionStatistics(startUs);
  }

  public void addExchange(Exchange exchange) {
    connections.addExchange(exchange);
    if (exchange.getProbe()) {
      return;
    }
    getOrCreateTally(talliesBySubmission, exchange.getSubmittedAtUs()).addExchange(exchange);
    getOrCreateTally(talliesByResponse, exchange.getReceivedAtUs()).addExchange(exchange);
    openOperationCount += exchange.getCause() == Cause.FIRST_ATTEMPT ? 1 : 0;
    openOperationCount -= exchange.getCompletedOperation() ? 1 : 0;
    long slot = (exchange.getSubmittedAtUs() - startUs) / SLOT_US;
    if (Tally.isSubmission(exchange)) {
      submittedCounts.incrementAndGet(slot);
      lastSubmissionSlot = Math.max(lastSubmissionSlot, slot);
      if (!wasInDoubt(exchange)) {
        longestWaitsUs.put(
            slot, Math.max(longestWaitsUs.get(slot), Tally.getAddedLatencyUs(exchange)));
      }
    }
    if (Tally.isServed(exchange) && Tally.getAddedLatencyUs(exchange) <= MAX_TIMELY_LATENCY_US) {
      timelyCounts.incrementAndGet(slot);
    }
  }

  /**
   * Returns whether a first request reached the old site before it failed. An edge answers such a
   * request with a 202, or with a result that has neither an acquirer's time nor the replay header.
   */
  private static boolean wasInDoubt(Exchange exchange) {
    return exchange.getResult() == Result.PENDING
        || (ResponseChecker.isFinal(exchange.getResult())
            && exchange.getAcquirerTimeUs() == 0
            && !exchange.getReplayed());
  }

  /**
   * Returns the longest first request, less the acquirer's time, of the payments that were
   * submitted within {@code period} of {@code fromMs} and were not in doubt.
   */
  Duration getLongestWait(long fromMs, Duration period) {
    long fromUs = fromMs * 1000 - startUs;
    long lastSlot = Math.min(lastSubmissionSlot, (fromUs + period.toMillis() * 1000) / SLOT_US);
    long waitUs =
        LongStream.rangeClosed(fromUs / SLOT_US, lastSlot).map(longestWaitsUs::get).max().orElse(0);
    return Duration.ofMillis(waitUs / 1000);
  }

  ConnectionStatistics getConnections() {
    return connections;
  }

  /** Returns the number of operations whose first request ended without a final response. */
  long getOpenOperationCount() {
    return openOperationCount;
  }

  public long getStartMs() {
    return startUs / 1000;
  }

  /** Returns the number of seconds up to the last new payment. */
  public int getSubmissionSecondCount() {
    return (int) (lastSubmissionSlot / SLOTS_PER_SECOND) + 1;
  }

  /** Sums the exchanges of the operations submitted in [fromSecond, toSecond). */
  public Tally sumBySubmission(int fromSecond, int toSecond) {
    return sumTallies(talliesBySubmission, fromSecond, toSecond);
  }

  /** Sums the exchanges that ended in [fromSecond, toSecond). */
  public Tally sumByResponse(int fromSecond, int toSecond) {
    return sumTallies(talliesByResponse, fromSecond, toSecond);
  }

  /**
   * Returns the time from the fault until, in every later second, 99% of the newly submitted
   * payments were served with at most 500 ms added. Seconds are sliding windows, 100 ms apart.
   * Returns empty if the last second of the history still falls short.
   */
  public Optional<Duration> getTakeoverGap(long faultAtMs) {
    long faultUs = faultAtMs * 1000 - startUs;
    long firstSlot = Math.max(0, faultUs / SLOT_US);
    long lastWindowSlot = lastSubmissionSlot + 1 - SLOTS_PER_SECOND;
    long slot = lastWindowSlot;
    while (slot >= firstSlot && isWindowTimely(slot)) {
      slot--;
    }
    return slot == lastWindowSlot
        ? Optional.empty()
        : Optional.of(Duration.ofMillis(Math.max(0, (slot + 1) * SLOT_US - faultUs) / 1000));
  }

  private boolean isWindowTimely(long firstSlot) {
    long submittedCount = 0;
    long timelyCount = 0;
    for (long slot = firstSlot; slot < firstSlot + SLOTS_PER_SECOND; slot++) {
      submittedCount += submittedCounts.get(slot);
      timelyCount += timelyCounts.get(slot);
    }
    return timelyCount * 100 >= submittedCount * MIN_TIMELY_PERCENT;
  }

  private Tally getOrCreateTally(List<Tally> tallies, long timeUs) {
    int second = (int) ((timeUs - startUs) / MICROS_PER_SECOND);
    while (tallies.size() <= second) {
      tallies.add(new Tally());
    }
    return tallies.get(second);
  }

  private static Tally sumTallies(List<Tally> tallies, int fromSecond, int toSecond) {
    Tally sum = new Tally();
    for (int second = fromSecond; second < Math.min(toSecond, tallies.size()); second++) {
      sum.addTally(tallies.get(second));
    }
    return sum;
  }
}
