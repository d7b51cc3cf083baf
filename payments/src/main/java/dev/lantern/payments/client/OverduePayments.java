package dev.lantern.payments.client;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts one loop's payments that freed their acquirer's slot while they waited for a grant, until
 * that acquirer has answered. They are all sent at once when their shard recovers.
 */
final class OverduePayments {
  private final int[] countsByShard;
  private final Map<String, Integer> countsByAcquirer = new HashMap<>();

  OverduePayments(int paymentShardCount) {
    countsByShard = new int[paymentShardCount + 1];
  }

  void addPayment(int shard, String acquirer) {
    countsByShard[shard]++;
    countsByAcquirer.merge(acquirer, 1, Integer::sum);
  }

  void removePayment(int shard, String acquirer) {
    countsByShard[shard]--;
    countsByAcquirer.merge(acquirer, -1, Integer::sum);
  }

  boolean containsShard(int shard) {
    return countsByShard[shard] > 0;
  }

  int getCount(String acquirer) {
    return countsByAcquirer.getOrDefault(acquirer, 0);
  }
}
