package dev.lantern.witness;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.proto.GetShardStatistics;
import dev.lantern.payments.proto.ShardStatistics;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Collects the shard leaders' in-doubt counts for operators. No decision depends on them. */
final class InDoubtPoller {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

  private final int paymentShardCount;
  private final ShardClient shards;
  private final Supplier<ClusterView> viewSupplier;
  private final Map<Integer, ShardStatistics> lastStatisticsByShard = new HashMap<>();
  private volatile InDoubtSummary lastSummary;

  InDoubtPoller(
      Scheduler scheduler, Rpc rpc, Topology topology, Supplier<ClusterView> viewSupplier) {
    this.paymentShardCount = topology.getPaymentShardCount();
    this.shards = new ShardClient(scheduler, rpc, topology);
    this.viewSupplier = viewSupplier;
    this.lastSummary =
        new InDoubtSummary(
            0, Map.of(), IntStream.rangeClosed(1, paymentShardCount).boxed().toList());
    scheduler.schedulePeriodically(PERIOD_NANOS, () -> pollShards(_ -> {}));
  }

  /** Returns the result of the last poll. Callable from any thread. */
  InDoubtSummary getLastSummary() {
    return lastSummary;
  }

  /** Asks every payment shard, and calls {@code onSummary} within about a second. */
  void pollShards(Consumer<InDoubtSummary> onSummary) {
    shards.updateView(viewSupplier.get());
    Poll poll = new Poll(onSummary);
    for (int shard = 1; shard <= paymentShardCount; shard++) {
      poll.askShard(shard);
    }
  }

  private final class Poll {
    private final Consumer<InDoubtSummary> onSummary;
    private final Map<String, Long> countsByAcquirer = new TreeMap<>();
    private final Set<Integer> unresponsiveShards = new TreeSet<>();
    private int remainingShardCount = paymentShardCount;
    private long inDoubtCount;

    private Poll(Consumer<InDoubtSummary> onSummary) {
      this.onSummary = onSummary;
    }

    private void askShard(int shard) {
      ShardStatistics prototype = ShardStatistics.getDefaultInstance();
      shards.call(
          shard,
          GetShardStatistics.getDefaultInstance(),
          prototype,
          TIMEOUT_NANOS,
          statistics -> {
            lastStatisticsByShard.put(shard, statistics);
            statistics
                .getInDoubtByAcquirerMap()
                .forEach((acquirer, count) -> countsByAcquirer.merge(acquirer, count, Long::sum));
            addCount(statistics.getInDoubtCount());
          },
          () -> {
            unresponsiveShards.add(shard);
            addCount(lastStatisticsByShard.getOrDefault(shard, prototype).getOpenCount());
          });
    }

    private void addCount(long count) {
      inDoubtCount += count;
      if (--remainingShardCount == 0) {
        lastSummary =
            new InDoubtSummary(inDoubtCount, countsByAcquirer, List.copyOf(unresponsiveShards));
        onSummary.accept(lastSummary);
      }
    }
  }
}
