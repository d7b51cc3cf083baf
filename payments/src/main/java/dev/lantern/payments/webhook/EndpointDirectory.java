package dev.lantern.payments.webhook;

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

  private final ShardClient shardClient;
  private final Map<Integer, List<WebhookEndpoint>> endpointsByMerchant = new HashMap<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private long lastChangeNumber;
  private boolean isReading;

  EndpointDirectory(ShardClient shardClient) {
    this.shardClient = shardClient;
  }

  boolean isEmpty() {
    return endpointsByMerchant.isEmpty();
  }

  List<WebhookEndpoint> getEndpoints(int merchant) {
    return endpointsByMerchant.getOrDefault(merchant, List.of());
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
            servedWaiters.forEach(Runnable::run);
            isReading = false;
            serveWaiters();
          }
        },
        () -> readChanges(servedWaiters));
  }

  private void replaceEndpoints(MerchantWebhooks webhooks) {
    List<WebhookEndpoint> endpoints =
        webhooks.getEndpointsList().stream().filter(endpoint -> !endpoint.getIsDisabled()).toList();
    if (endpoints.isEmpty()) {
      endpointsByMerchant.remove(webhooks.getMerchant());
    } else {
      endpointsByMerchant.put(webhooks.getMerchant(), endpoints);
    }
  }
}
