package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.RunningDigest;
import dev.lantern.payments.batch.Transactions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Compares an acquirer's report with each shard's part of a batch, without reading a record. */
final class ShardDigests {
  private final BatchProgress batch;
  private final List<RunningDigest> digests;

  /** {@code batch} has no open operation, so its digests are final. */
  ShardDigests(BatchProgress batch) {
    this.batch = batch;
    this.digests = Stream.generate(RunningDigest::new).limit(batch.statuses().size()).toList();
  }

  void addTransaction(AcquirerTransaction transaction) {
    int shard = Transactions.getShard(transaction.getReference(), digests.size());
    digests.get(shard - 1).addTransaction(transaction);
  }

  /** Returns the unsettled shards whose approvals are not exactly the added transactions. */
  Set<Integer> findDifferingShards() {
    Set<Integer> shards = new TreeSet<>();
    for (int shard = 1; shard <= digests.size(); shard++) {
      if (!batch.hasSettled(shard)
          && !digests
              .get(shard - 1)
              .toDigest()
              .equals(batch.getStatus(shard).getState().getDigest())) {
        shards.add(shard);
      }
    }
    return shards;
  }
}
