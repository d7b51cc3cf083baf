package dev.lantern.payments.webhook;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.ReadWebhookChanges;
import dev.lantern.payments.webhook.proto.WebhookChanges;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.replication.gateway.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One gateway's copy of the enabled endpoints. */
final class EndpointDirectory {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** An older copy does not suffice to send an event that has waited. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final Map<Integer, List<WebhookEndpoint>> endpointsByMerchant = new HashMap<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private long lastChangeNumber;
  private long expiryNanos;
  private boolean isReading;

  EndpointDirectory(Scheduler scheduler, ShardClient shardClient) {
    this.scheduler = scheduler;
    this.expiryNanos = scheduler.getMonotonicNanos();
    this.shardClient = shardClient;
  }

  boolean isEmpty() {
    return endpointsByMerchant.isEmpty();
  }

  List<WebhookEndpoint> getEndpoints(int merchant) {
    return endpointsByMerchant.getOrDefault(merchant, List.of());
  }

  /** Returns whether a recent copy has {@code endpoint} enabled, with the same URL. */
  boolean isCurrent(int merchant, WebhookEndpoint endpoint) {
    return scheduler.getMonotonicNanos() - expiryNanos < 0
        && getEndpoints(merchant).stream()
            .anyMatch(current ->
                current.getId() == endpoint.getId()
                    && current.getCreatedAtMs() == endpoint.getCreatedAtMs()
                    && current.getUrl().equals(endpoint.getUrl()));
  }

  void refreshUnlessReading() {
    if (!isReading) {
      refreshEndpoints(() -> {});
    }
  }

  /** Runs {@code onCurrent} once the copy has every change that committed before this call. */
  void refreshEndpoints(Runnable onCurrent) {
    waiters.add(onCurrent);
    serveWaiters();
  }

  private void serveWaiters() {
    if (!isReading && !waiters.isEmpty()) {
      isReading = true;
      readChanges(List.copyOf(waiters));
      waiters.clear();
    }
  }

  private void readChanges(List<Runnable> servedWaiters) {
    long startNanos = scheduler.getMonotonicNanos();
    shardClient.call(
        Topology.SYSTEM_SHARD,
        ReadWebhookChanges.newBuilder().setAfterChangeNumber(lastChangeNumber).build(),
        WebhookChanges.getDefaultInstance(),
        CALL_TIMEOUT_NANOS,
        changes -> {
          changes.getMerchantsList().forEach(this::replaceEndpoints);
          lastChangeNumber = changes.getLastChangeNumber();
          if (changes.getHasMore()) {
            readChanges(servedWaiters);
          } else {
            expiryNanos = startNanos + MAX_AGE_NANOS;
            servedWaiters.forEach(Runnable::run);
            isReading = false;
            serveWaiters();
          }
        },
        () -> readChanges(servedWaiters));
  }

  private void replaceEndpoints(MerchantWebhooks webhooks) {
    List<WebhookEndpoint> endpoints =
        webhooks.getEndpointsList().stream()
            .filter(endpoint -> !endpoint.getIsDisabled())
            // Delivery does not need these, which can take 1.6 MB for each merchant.
            .map(endpoint -> endpoint.toBuilder().clearMetadata().clearDescription().build())
            .toList();
    if (endpoints.isEmpty()) {
      endpointsByMerchant.remove(webhooks.getMerchant());
    } else {
      endpointsByMerchant.put(webhooks.getMerchant(), endpoints);
    }
  }
}
