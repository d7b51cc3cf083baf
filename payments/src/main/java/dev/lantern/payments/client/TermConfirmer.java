package dev.lantern.payments.client;

import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.ConfirmTerm;
import dev.lantern.payments.proto.ConfirmedTerm;
import dev.lantern.replication.gateway.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Finds out which term leads a shard, by a replication round that starts after the call (R7). The
 * calls of one loop within a short period share a request.
 */
final class TermConfirmer {
  /** The round takes one trip to the nearest location, and a grant a longer one to the standby. */
  private static final long BATCH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ShardClient shardClient;
  private final Map<Integer, List<LongConsumer>> waitersByShard = new HashMap<>();

  TermConfirmer(ShardClient shardClient) {
    this.shardClient = shardClient;
  }

  /** Passes the term to {@code onTerm}, or 0 after a timeout. */
  void confirmTerm(int shard, LongConsumer onTerm) {
    List<LongConsumer> waiters = waitersByShard.get(shard);
    if (waiters != null) {
      waiters.add(onTerm);
    } else {
      sendRequest(shard, List.of(onTerm));
    }
  }

  /** Sends at once, and then collects calls for one period. */
  private void sendRequest(int shard, List<LongConsumer> waiters) {
    List<LongConsumer> nextWaiters = new ArrayList<>();
    waitersByShard.put(shard, nextWaiters);
    shardClient.call(
        shard,
        ConfirmTerm.getDefaultInstance(),
        ConfirmedTerm.getDefaultInstance(),
        Operations.SEND_DEADLINE_NANOS,
        response -> waiters.forEach(waiter -> waiter.accept(response.getTerm())),
        () -> waiters.forEach(waiter -> waiter.accept(0)));
    shardClient
        .getScheduler()
        .schedule(
            BATCH_PERIOD_NANOS,
            () -> {
              waitersByShard.remove(shard);
              if (!nextWaiters.isEmpty()) {
                sendRequest(shard, nextWaiters);
              }
            });
  }
}
