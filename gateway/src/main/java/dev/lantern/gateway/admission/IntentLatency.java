package dev.lantern.gateway.admission;

import dev.lantern.common.health.PeerSignal;
import java.util.concurrent.TimeUnit;

/** The recent time that one loop's requests take to get their intents, over all shards. */
final class IntentLatency {
  private static final long TIME_CONSTANT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PeerSignal signal;
  private int openCount;
  private long lastProgressNanos;

  IntentLatency(long nowNanos) {
    signal = new PeerSignal(TIME_CONSTANT_NANOS, nowNanos);
  }

  void recordStart(long nowNanos) {
    if (openCount++ == 0) {
      lastProgressNanos = nowNanos;
    }
  }

  void recordIntent(long startNanos, long nowNanos) {
    signal.recordLatency(nowNanos - startNanos, nowNanos);
  }

  /** Records that a started request has its intent, or has ended without one. */
  void recordEnd(long nowNanos) {
    openCount--;
    lastProgressNanos = nowNanos;
  }

  /** A loop that gets no answer from any shard has no samples, so that time counts as well. */
  long getLatencyNanos(long nowNanos) {
    long stalledNanos = openCount == 0 ? 0 : nowNanos - lastProgressNanos;
    return signal.getLatencyNanos(stalledNanos > TIME_CONSTANT_NANOS ? stalledNanos : 0, nowNanos);
  }
}
