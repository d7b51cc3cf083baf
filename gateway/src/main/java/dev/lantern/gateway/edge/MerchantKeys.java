package dev.lantern.gateway.edge;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.MerchantRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Tells merchants apart for the fair queue. An edge checks no API key, so the key's hash stands for
 * the merchant. A merchant's reads have a share of their own, so its polling never delays its
 * payments. Each invented key would count as a light merchant, so all connections whose requests
 * mostly get 401 count as one.
 */
final class MerchantKeys {
  private static final long INVALID_KEY = Long.MAX_VALUE;
  private static final int MAX_CONNECTION_COUNT = 65_536;
  private static final int MAX_FAILURE_COUNT = 16;
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** By how many a connection's recent responses of 401 outnumber its others. */
  private final Map<Object, Integer> failureCountsByConnection = new HashMap<>();

  MerchantKeys(Scheduler scheduler) {
    scheduler.schedulePeriodically(MEMORY_NANOS, failureCountsByConnection::clear);
  }

  long computeKey(MerchantRequest request) {
    if (!failureCountsByConnection.isEmpty()
        && failureCountsByConnection.containsKey(request.getConnectionKey())) {
      return INVALID_KEY;
    }
    MerchantRequest.Head head = request.getHead();
    return 2L * Objects.hashCode(head.authorization()) + (head.method().equals("POST") ? 0 : 1);
  }

  void recordStatus(MerchantRequest request, int status) {
    if (status == 401) {
      if (failureCountsByConnection.size() >= MAX_CONNECTION_COUNT) {
        failureCountsByConnection.clear();
      }
      failureCountsByConnection.merge(
          request.getConnectionKey(), 1, (count, _) -> Math.min(MAX_FAILURE_COUNT, count + 1));
    } else if (!failureCountsByConnection.isEmpty()) {
      failureCountsByConnection.computeIfPresent(
          request.getConnectionKey(), (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
