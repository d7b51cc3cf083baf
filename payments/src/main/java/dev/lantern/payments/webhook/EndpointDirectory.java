package dev.lantern.payments.webhook;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.webhook.proto.LookUpWebhooks;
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
import java.util.function.Consumer;

/**
 * One gateway's cache of the enabled endpoints, which the system shard's change log keeps current.
 * It skips a long log and then looks merchants up as their events arrive, so the time until the
 * first delivery does not depend on the number of endpoints.
 */
final class EndpointDirectory {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** An older copy does not suffice to send an event that has waited. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A cache that holds anything is kept for this many pages of changes in one refresh. */
  private static final int MAX_PAGE_COUNT = 3;

  private record Entry(long version, List<WebhookEndpoint> endpoints) {}

  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final Map<Integer, Entry> entriesByMerchant = new HashMap<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private long lastChangeNumber;
  private long expiryNanos;
  private boolean isReading;
  private boolean isLookupSupported;
  private boolean isStopped;

  /** Every later change is applied, up to {@code lastChangeNumber}. 0 if none was skipped. */
  private long lastSkippedNumber;

  EndpointDirectory(Scheduler scheduler, ShardClient shardClient) {
    this.scheduler = scheduler;
    this.expiryNanos = scheduler.getMonotonicNanos();
    this.shardClient = shardClient;
  }

  void stop() {
    isStopped = true;
  }

  void setLookupSupported(boolean isSupported) {
    isLookupSupported = isSupported;
  }

  /** Returns whether no merchant has ever had an endpoint. */
  boolean isEmpty() {
    return lastChangeNumber == 0;
  }

  /** Complete only within a callback of {@link #loadMerchants} for {@code merchant}. */
  List<WebhookEndpoint> getEndpoints(int merchant) {
    Entry entry = entriesByMerchant.get(merchant);
    return entry == null ? List.of() : entry.endpoints();
  }

  /** Runs {@code onLoaded}, possibly at once, while the cache holds all of {@code merchants}. */
  void loadMerchants(List<Integer> merchants, Runnable onLoaded) {
    List<Integer> missingMerchants =
        merchants.stream()
            .filter(merchant -> lastSkippedNumber > 0 && !entriesByMerchant.containsKey(merchant))
            .distinct()
            .toList();
    if (missingMerchants.isEmpty()) {
      onLoaded.run();
      return;
    }
    Runnable repeat = () -> loadMerchants(merchants, onLoaded);
    callSystemShard(
        LookUpWebhooks.newBuilder().addAllMerchants(missingMerchants).build(),
        page -> {
          // An older response can lack a skipped change, which no refresh would supply.
          if (page.getLastChangeNumber() >= lastSkippedNumber) {
            page.getMerchantsList().forEach(this::replaceEndpoints);
          }
          repeat.run();
        },
        repeat);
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
      readChanges(List.copyOf(waiters), 0);
      waiters.clear();
    }
  }

  private void readChanges(List<Runnable> servedWaiters, int pageCount) {
    long startNanos = scheduler.getMonotonicNanos();
    callSystemShard(
        ReadWebhookChanges.newBuilder()
            .setAfterChangeNumber(lastChangeNumber)
            .setMaySkip(isLookupSupported && (isEmpty() || pageCount >= MAX_PAGE_COUNT))
            .build(),
        changes -> {
          lastChangeNumber = changes.getLastChangeNumber();
          if (changes.getHasSkipped()) {
            entriesByMerchant.clear();
            lastSkippedNumber = lastChangeNumber;
          }
          changes.getMerchantsList().forEach(this::replaceEndpoints);
          if (changes.getHasMore()) {
            readChanges(servedWaiters, pageCount + 1);
          } else {
            expiryNanos = startNanos + MAX_AGE_NANOS;
            servedWaiters.forEach(Runnable::run);
            isReading = false;
            serveWaiters();
          }
        },
        () -> readChanges(servedWaiters, pageCount));
  }

  private void callSystemShard(
      Message request, Consumer<WebhookChanges> onResponse, Runnable onTimeout) {
    if (!isStopped) {
      shardClient.call(
          Topology.SYSTEM_SHARD,
          request,
          WebhookChanges.getDefaultInstance(),
          CALL_TIMEOUT_NANOS,
          onResponse,
          onTimeout);
    }
  }

  /** Lookups and changes can overtake each other, so the higher version wins. */
  private void replaceEndpoints(MerchantWebhooks webhooks) {
    List<WebhookEndpoint> endpoints =
        webhooks.getEndpointsList().stream()
            .filter(endpoint -> !endpoint.getIsDisabled())
            // Delivery does not need these, which can take 1.6 MB for each merchant.
            .map(endpoint -> endpoint.toBuilder().clearMetadata().clearDescription().build())
            .toList();
    entriesByMerchant.merge(
        webhooks.getMerchant(),
        new Entry(webhooks.getVersion(), endpoints),
        (cached, received) -> received.version() > cached.version() ? received : cached);
  }
}
