package dev.lantern.replication.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/** Estimates from its last seconds how fast some work proceeds, and when it will end. */
final class ProgressEstimator {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SAMPLE_COUNT = 15;

  private record Sample(long nanos, long remainingAmount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  void recordRemainingAmount(long nowNanos, long remainingAmount) {
    if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nowNanos, remainingAmount));
    }
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  void reset() {
    samples.clear();
  }

  /** Returns by how much the remaining amount falls each second, or 0 if it does not. */
  double getRate() {
    if (samples.size() < 2) {
      return 0;
    }
    long amount = samples.getFirst().remainingAmount() - samples.getLast().remainingAmount();
    long nanos = samples.getLast().nanos() - samples.getFirst().nanos();
    return Math.max(0, (double) amount * TimeUnit.SECONDS.toNanos(1) / nanos);
  }

  OptionalInt estimateRemainingSeconds() {
    double rate = getRate();
    return rate == 0
        ? OptionalInt.empty()
        : OptionalInt.of((int) Math.ceil(samples.getLast().remainingAmount() / rate));
  }
}
