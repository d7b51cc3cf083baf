package dev.lantern.payments.merchants;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.proto.ChangeCursor;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.ReadMerchantChanges;
import dev.lantern.replication.gateway.ShardClient;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a {@link MerchantDirectory} current by polling the system shard's change log from one loop.
 *
 * <p>While the leader is unreachable the directory keeps its last state, so payments do not depend
 * on the system shard.
 */
public final class MerchantSynchronizer {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final MerchantDirectory directory;
  private ChangeCursor cursor = ChangeCursor.getDefaultInstance();

  public MerchantSynchronizer(
      Scheduler scheduler, ShardClient shardClient, MerchantDirectory directory) {
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.directory = directory;
  }

  /** Starts polling, with or without a lease. Call it once, on the loop of the shard client. */
  public void start() {
    requestChanges();
  }

  private void requestChanges() {
    long requestNanos = scheduler.getMonotonicNanos();
    shardClient.call(
        Topology.SYSTEM_SHARD,
        ReadMerchantChanges.newBuilder().setAfter(cursor).build(),
        MerchantChanges.getDefaultInstance(),
        CALL_TIMEOUT_NANOS,
        changes -> handleChanges(changes, requestNanos),
        this::requestChanges);
  }

  /** The response can have been in transit since {@code requestNanos}, which dates the copy. */
  private void handleChanges(MerchantChanges changes, long requestNanos) {
    directory.applyChanges(changes);
    if (!changes.getHasMore()) {
      directory.recordSynchronization(requestNanos);
    }
    cursor = changes.getCursor();
    scheduler.schedule(changes.getHasMore() ? 0 : POLL_PERIOD_NANOS, this::requestChanges);
  }
}
