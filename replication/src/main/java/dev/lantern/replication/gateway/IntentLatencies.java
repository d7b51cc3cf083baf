package dev.lantern.replication.gateway;

import dev.lantern.replication.proto.IntentTotals;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * How long each shard has taken to grant one loop's intents (E5). Only that loop records, and any
 * thread may read. A reader can see a latency without its count, which the next report makes up.
 */
public final class IntentLatencies {
  private final AtomicLongArray countsByShard;
  private final AtomicLongArray latencyNanosByShard;

  public IntentLatencies(int shardCount) {
    countsByShard = new AtomicLongArray(shardCount);
    latencyNanosByShard = new AtomicLongArray(shardCount);
  }

  /** Returns the sums over {@code loops}. */
  static IntentTotals sumLoops(List<IntentLatencies> loops) {
    IntentTotals.Builder totals = IntentTotals.newBuilder();
    int shardCount = loops.isEmpty() ? 0 : loops.getFirst().countsByShard.length();
    for (int shard = 0; shard < shardCount; shard++) {
      long count = 0;
      long latencyMillis = 0;
      for (IntentLatencies loop : loops) {
        count += loop.countsByShard.getAcquire(shard);
        latencyMillis += TimeUnit.NANOSECONDS.toMillis(loop.latencyNanosByShard.getAcquire(shard));
      }
      totals.addCounts(count).addLatencyMillis(latencyMillis);
    }
    return totals.build();
  }

  /** Takes the time from the request for an intent in {@code shard} to its grant. */
  public void recordGrant(int shard, long latencyNanos) {
    latencyNanosByShard.setRelease(shard, latencyNanosByShard.getPlain(shard) + latencyNanos);
    countsByShard.setRelease(shard, countsByShard.getPlain(shard) + 1);
  }
}
