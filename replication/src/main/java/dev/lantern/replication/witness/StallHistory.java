package dev.lantern.replication.witness;

import dev.lantern.replication.proto.Stall;
import dev.lantern.replication.proto.StallCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The stalls that one process has reported in the last minute (E5). Times are {@link
 * ClusterHealth#getNowMillis} values.
 */
final class StallHistory {
  /** The period over which a node is compared with its peers. */
  static final long COMPARISON_MILLIS = 10_000;

  /** No node is recurrently stalled with less stalled time in that period. */
  static final long MIN_RECURRENT_MILLIS = 500;

  private static final int HISTORY_INTERVAL_COUNT = 12;
  private static final long HISTORY_INTERVAL_MILLIS = 5_000;

  /** A report period, and a witness's tick. A longer silence is a stall that has not ended. */
  private static final long USUAL_SILENCE_MILLIS = 150;

  /**
   * Stalls recur if those of at least {@code minStallMillis} that ended in the last {@code
   * windowMillis} add up to {@code minTotalMillis} without the longest. One stall, however long,
   * says nothing about the future, and is left to the failure detector.
   */
  private record Rule(long windowMillis, long minStallMillis, long minTotalMillis) {}

  /** Lost capacity is found quickly, a smaller loss later, and rare long stalls last. */
  private static final List<Rule> RULES =
      List.of(
          new Rule(1_500, 0, MIN_RECURRENT_MILLIS),
          new Rule(4_000, 0, 1_100),
          new Rule(COMPARISON_MILLIS, 150, 600));

  private record Entry(Stall stall, long endMillis) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long lastNumber;
  private long reportMillis;
  private long firstReportMillis = Long.MAX_VALUE;

  /** Takes the {@code stalls} of a report, most of which earlier reports have listed too. */
  void recordReport(List<Stall> stalls, long nowMillis) {
    reportMillis = nowMillis;
    firstReportMillis = Math.min(firstReportMillis, nowMillis);
    for (Stall stall : stalls) {
      if (stall.getNumber() > lastNumber) {
        lastNumber = stall.getNumber();
        entries.add(new Entry(stall, nowMillis));
      } else if (entries.peekLast() instanceof Entry last
          && stall.getNumber() == last.stall().getNumber()
          && stall.getDurationMillis() > last.stall().getDurationMillis()) {
        entries.removeLast();
        entries.add(new Entry(stall, nowMillis));
      }
    }
    long oldestMillis = nowMillis - HISTORY_INTERVAL_COUNT * HISTORY_INTERVAL_MILLIS;
    while (!entries.isEmpty() && entries.getFirst().endMillis() <= oldestMillis) {
      entries.removeFirst();
    }
  }

  /** Returns how much of the last {@link #COMPARISON_MILLIS} this process has reported for. */
  long getCoveredMillis(long nowMillis) {
    return Math.min(COMPARISON_MILLIS, nowMillis - Math.min(firstReportMillis, nowMillis));
  }

  long getSilenceMillis(long nowMillis) {
    return nowMillis - reportMillis;
  }

  /** Returns the stalled time of the last {@link #COMPARISON_MILLIS}, with a current silence. */
  long getStalledMillis(long nowMillis) {
    long totalMillis = getOpenStallMillis(nowMillis);
    for (Entry entry : entries.reversed()) {
      long remainingMillis = COMPARISON_MILLIS - (nowMillis - entry.endMillis());
      if (remainingMillis <= 0) {
        break;
      }
      totalMillis += Math.min(entry.stall().getDurationMillis(), remainingMillis);
    }
    return Math.min(totalMillis, COMPARISON_MILLIS);
  }

  boolean hasRecurringStalls(long nowMillis) {
    return !entries.isEmpty() && RULES.stream().anyMatch(rule -> isMet(rule, nowMillis));
  }

  boolean hasStalledWithin(long durationMillis, long nowMillis) {
    return getOpenStallMillis(nowMillis) > 0
        || (!entries.isEmpty() && nowMillis - entries.getLast().endMillis() < durationMillis);
  }

  /** Returns the cause of most of the stalled time in the last minute. */
  StallCause getMainCause() {
    Map<StallCause, Long> millisByCause = new EnumMap<>(StallCause.class);
    millisByCause.put(StallCause.STALL_CAUSE_SCHEDULING, 0L);
    entries.forEach(entry ->
        millisByCause.merge(
            entry.stall().getCause(), entry.stall().getDurationMillis(), Long::sum));
    return Collections.max(millisByCause.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Returns the stalled share of each 5 s of the last minute, oldest first. */
  List<Integer> listStalledPercents(long nowMillis) {
    List<Integer> percents = new ArrayList<>();
    for (int age = HISTORY_INTERVAL_COUNT; age > 0; age--) {
      long startMillis = nowMillis - age * HISTORY_INTERVAL_MILLIS;
      long stalledMillis = 0;
      for (Entry entry : entries) {
        long stallStartMillis = entry.endMillis() - entry.stall().getDurationMillis();
        stalledMillis +=
            Math.max(
                0,
                Math.min(entry.endMillis(), startMillis + HISTORY_INTERVAL_MILLIS)
                    - Math.max(stallStartMillis, startMillis));
      }
      percents.add((int) Math.min(100, 100 * stalledMillis / HISTORY_INTERVAL_MILLIS));
    }
    return percents;
  }

  private boolean isMet(Rule rule, long nowMillis) {
    long openMillis = getOpenStallMillis(nowMillis);
    long totalMillis = openMillis >= rule.minStallMillis() ? openMillis : 0;
    long longestMillis = totalMillis;
    for (Entry entry : entries.reversed()) {
      if (nowMillis - entry.endMillis() >= rule.windowMillis()) {
        break;
      }
      long durationMillis = entry.stall().getDurationMillis();
      if (durationMillis >= rule.minStallMillis()) {
        totalMillis += durationMillis;
        longestMillis = Math.max(longestMillis, durationMillis);
      }
    }
    return totalMillis - longestMillis >= rule.minTotalMillis();
  }

  private long getOpenStallMillis(long nowMillis) {
    return Math.max(0, getSilenceMillis(nowMillis) - USUAL_SILENCE_MILLIS);
  }
}
