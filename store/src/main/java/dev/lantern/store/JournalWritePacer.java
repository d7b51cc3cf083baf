package dev.lantern.store;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps a minimum period between the fsyncs of a busy journal. Confined to the writer thread.
 *
 * <p>A standby store receives the rounds of its shards at slightly different times, and a fast disk
 * would sync each by itself. Each fsync costs CPU time, a wake-up of the loops and a socket write
 * to the leader. A journal with less traffic never waits. See journal/store-cache-misses.md.
 */
final class JournalWritePacer {
  static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * About 26,000 payments a second in one store, over three times its share of the default peak.
   */
  static final long BUSY_BYTES_PER_SECOND = 5_000_000;

  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier clock;
  private final LongConsumer sleeper;
  private long sampleStartNanos;
  private long sampleBytes;
  private long lastWriteNanos;
  private boolean isBusy;

  /** {@code sleeper} blocks for the given number of nanoseconds. */
  JournalWritePacer(LongSupplier clock, LongConsumer sleeper) {
    this.clock = clock;
    this.sleeper = sleeper;
    this.sampleStartNanos = clock.getAsLong();
  }

  void waitBeforeWrite(int previousFrameBytes) {
    long nowNanos = clock.getAsLong();
    sampleBytes += previousFrameBytes;
    long sampleNanos = nowNanos - sampleStartNanos;
    if (sampleNanos >= SAMPLE_PERIOD_NANOS) {
      isBusy = sampleBytes * 1e9 / sampleNanos >= BUSY_BYTES_PER_SECOND;
      sampleStartNanos = nowNanos;
      sampleBytes = 0;
    }
    long delayNanos = isBusy ? Math.max(0, lastWriteNanos + MIN_PERIOD_NANOS - nowNanos) : 0;
    if (delayNanos > 0) {
      sleeper.accept(delayNanos);
    }
    lastWriteNanos = nowNanos + delayNanos;
  }
}
