package dev.lantern.simulation;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.RebuildProgress;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** A stopped store that the journal no longer covers, in a cluster with one payment shard. */
final class RebuildFixture {
  static final int SHARD = 1;

  /** 600 ms for 16 KiB, so that the transfer outlasts the retained segments many times. */
  static final long SLOW_NANOS_PER_BYTE = 600_000_000 / 16_384;

  private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(100);
  private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(10);

  final SettlementFixture settlement = createClusterWithTwoReplicasPerSite();
  final ReplicaMachine store;

  /** The exports of which the store received any bytes. */
  final Set<Long> exportIds = new HashSet<>();

  long sentBytes;

  /** The store stops with the first 6,000 payments, and misses the following ones. */
  RebuildFixture(Location site) {
    store = (ReplicaMachine) settlement.findStore(site);
    settlement.startPayments(6_000);
    settlement.runFor(Duration.ofSeconds(30));
    store.kill();
    settlement.cluster.setMessageObserver(message -> {
      if (message instanceof ShardMessage sent
          && sent.getShard() == SHARD
          && sent.getSnapshot().hasRangeResponse()) {
        recordRange(sent.getSnapshot().getRangeResponse());
      }
    });
    settlement.runFor(Duration.ofSeconds(3));
  }

  void startWiped(long transferNanosPerByte, Duration installTime) {
    store.damageDisk(Machine.DiskDamage.WIPE);
    store.setSnapshotTimes(new MemoryDisk.Times(transferNanosPerByte, installTime.toNanos(), 0));
    store.start();
  }

  RebuildProgress getProgress() {
    return store.createReport().getReplicasList().stream()
        .filter(replica -> replica.getShard() == SHARD)
        .findFirst()
        .map(replica -> replica.getRebuild())
        .orElse(RebuildProgress.getDefaultInstance());
  }

  boolean isMember() {
    return settlement.cluster.getView().getShardsCount() > SHARD
        && settlement
            .cluster
            .getView()
            .getShards(SHARD)
            .getInSyncList()
            .contains(store.createReport().getMember());
  }

  /** Submits ten payments a second until {@code condition} holds. */
  void submitPaymentsUntil(String description, BooleanSupplier condition) {
    long deadlineMs = settlement.getNowMs() + REBUILD_TIMEOUT.toMillis();
    while (!condition.getAsBoolean()) {
      if (settlement.getNowMs() > deadlineMs) {
        throw new AssertionError("Not within 10 minutes: " + description + "\n" + getProgress());
      }
      settlement.submitPayment();
      settlement.runFor(PAYMENT_INTERVAL);
    }
  }

  void submitPaymentsFor(Duration duration) {
    long endMs = settlement.getNowMs() + duration.toMillis();
    submitPaymentsUntil("the time has passed", () -> settlement.getNowMs() >= endMs);
  }

  private void recordRange(RangeResponse response) {
    if (!response.getData().isEmpty()) {
      exportIds.add(response.getRequest().getExportId());
      sentBytes += response.getData().size();
    }
  }

  /** With a second replica in the site, the shard has no base that would retain the journal. */
  private static SettlementFixture createClusterWithTwoReplicasPerSite() {
    return LongStream.range(1, 100)
        .mapToObj(seed -> new SettlementFixture(AcquirerContract.A, seed))
        .filter(fixture -> fixture.cluster.getTopology().getPaymentShardCount() == 1)
        .filter(fixture -> fixture.cluster.getView().getShards(SHARD).getReplicasCount() == 4)
        // Every store then hosts both shards.
        .filter(fixture -> fixture.cluster.getTopology().getNodes(Role.STORE).size() == 4)
        .findFirst()
        .orElseThrow();
  }
}
