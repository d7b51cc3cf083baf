package dev.lantern.simulation;

import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.simulation.check.InvariantViolation;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Lists a merchant's payments and refunds, which makes a shard commit a command for its time. */
record ListPoller(SimulatedCluster cluster) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int PAGE_SIZE = 10;

  /** Requests the newest entries of {@code merchant} from a random shard, once. */
  void pollList(int merchant) {
    RandomGenerator random = cluster.getWorld().getRandom();
    int shard = 1 + random.nextInt(cluster.getTopology().getPaymentShardCount());
    ListOperations query =
        ListOperations.newBuilder()
            .setMerchant(merchant)
            .addListings(Listing.PAYMENTS)
            .addListings(Listing.REFUNDS)
            .setLimit(PAGE_SIZE)
            .setMinJournalTimeMs(cluster.getWorld().getWallClockMillis())
            .build();
    cluster
        .pickGateway()
        .useShardClient(client ->
            client.call(
                shard,
                query,
                ListEntries.getDefaultInstance(),
                TIMEOUT_NANOS,
                entries -> checkEntries(query, entries),
                () -> {}));
  }

  private static void checkEntries(ListOperations query, ListEntries entries) {
    if (entries.getJournalTimeMs() < query.getMinJournalTimeMs()) {
      throw new InvariantViolation(
          "a list is final up to its requested time", query + " " + entries);
    }
  }
}
