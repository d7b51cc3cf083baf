package dev.lantern.payments.webhook;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.proto.EventBatch;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadEvents;
import dev.lantern.payments.webhook.SharedBudget.Usage;
import dev.lantern.payments.webhook.proto.DeliveryKey;
import dev.lantern.payments.webhook.proto.PendingDelivery;
import dev.lantern.payments.webhook.proto.PollWebhookWork;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.payments.webhook.proto.WebhookProgress;
import dev.lantern.payments.webhook.proto.WebhookWork;
import dev.lantern.replication.gateway.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delivers one payment shard's events at least once. Each round polls the leader, refreshes the
 * endpoints, and starts the deliveries of due retries and new events. No round waits for an
 * endpoint: whatever is unacknowledged when the position is committed is stored in the same
 * command.
 *
 * <p>Endpoints are refreshed after the poll, so one that was created before an event receives it.
 * Two gateways can run this for one shard while a view is in transit, which only causes duplicates.
 */
final class ShardDispatcher {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int EVENTS_PER_READ = 256;

  /** A slow commit of another gateway can store a delivery before {@code lastDueKey}. */
  private static final long RESCAN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Bounds the size of a progress command. Retries do not use up the part of new events. */
  private static final int MAX_UNCOMMITTED_COUNT = 4_096;

  /** Bounds the memory of the events that wait for an endpoint. Further ones get a backoff. */
  private static final int MAX_UNSENT_COUNT = 16_384;

  private record Recipient(int merchant, WebhookEndpoint endpoint, int eventIndex) {}

  private final int shard;
  private final long recoveryId;
  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final EndpointDirectory directory;
  private final EndpointQueues queues;
  private final Map<Long, Delivery> deliveriesById = new LinkedHashMap<>();
  private final RetryReader retryReader;
  private DeliveryKey lastDueKey = DeliveryKey.getDefaultInstance();
  private long position = -1;
  private long shardTimeMs;
  private long commitNanos;
  private long rescanNanos;
  private int uncommittedCount;
  private int uncommittedRetryCount;
  private boolean hasMoved;
  private boolean isStopped;

  ShardDispatcher(
      int shard,
      long recoveryId,
      Scheduler scheduler,
      ShardClient shardClient,
      EndpointDirectory directory,
      EndpointQueues queues) {
    this.shard = shard;
    this.recoveryId = recoveryId;
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.directory = directory;
    this.queues = queues;
    this.retryReader =
        new RetryReader(
            scheduler,
            directory,
            queues,
            (request, onPage) -> callLeader(request, OperationPage.getDefaultInstance(), onPage));
    this.commitNanos = scheduler.getMonotonicNanos();
    this.rescanNanos = commitNanos;
    scheduler.execute(this::pollLeader);
  }

  void stop() {
    isStopped = true;
  }

  private void pollLeader() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - rescanNanos >= RESCAN_INTERVAL_NANOS) {
      rescanNanos = nowNanos;
      lastDueKey = DeliveryKey.getDefaultInstance();
    }
    PollWebhookWork.Builder poll =
        PollWebhookWork.newBuilder().setAfter(lastDueKey).setRecoveryId(recoveryId);
    if (uncommittedCount + uncommittedRetryCount >= MAX_UNCOMMITTED_COUNT
        || nowNanos - commitNanos >= COMMIT_INTERVAL_NANOS) {
      WebhookProgress.Builder progress = WebhookProgress.newBuilder().setPosition(position);
      recordDeliveries(progress);
      if (hasMoved || progress.getAddedCount() + progress.getRemovedCount() > 0) {
        poll.setProgress(progress);
      }
      commitNanos = nowNanos;
      uncommittedCount = 0;
      uncommittedRetryCount = 0;
      hasMoved = false;
    }
    callLeader(poll.build(), WebhookWork.getDefaultInstance(), this::handleWork);
  }

  /** Forgets the deliveries that are over, and resumes those with unsent events, oldest first. */
  private void recordDeliveries(WebhookProgress.Builder progress) {
    SharedBudget unsentEvents = new SharedBudget(MAX_UNSENT_COUNT);
    Map<Integer, Usage> usageByMerchant = new HashMap<>();
    for (Delivery delivery : deliveriesById.values()) {
      if (delivery.isWaiting()) {
        Usage merchant = usageByMerchant.computeIfAbsent(delivery.getMerchant(), _ -> new Usage());
        Usage endpoint = new Usage();
        if (!delivery.hasWaitedTooLong(shardTimeMs)
            && SharedBudget.isWithinShare(merchant, endpoint, unsentEvents.getFreeAmount())) {
          unsentEvents.addUsage(merchant, endpoint, delivery.getUnsentReferences().size());
          retryReader.addDelivery(delivery);
        } else {
          delivery.failUnsentEvents();
        }
      }
    }
    deliveriesById
        .values()
        .removeIf(delivery -> delivery.recordProgress(progress, shardTimeMs, this::createId));
  }

  private long createId() {
    return scheduler.getRandom().nextLong(Long.MAX_VALUE);
  }

  private void handleWork(WebhookWork work) {
    shardTimeMs = Math.max(shardTimeMs, work.getNowMs());
    // Only the first response counts: what another gateway stores later may lie before lastDueKey.
    position = position < 0 ? work.getPosition() : position;
    // What is not taken now is offered again by a later poll.
    List<PendingDelivery> due = retryReader.isReading() ? List.of() : work.getDueList();
    due.forEach(this::enqueueRetry);
    long pollDelayNanos = due.size() == WebhookOutbox.MAX_DUE_COUNT ? 0 : POLL_INTERVAL_NANOS;
    if (retryReader.isEmpty() && position >= work.getEventCount()) {
      scheduler.schedule(pollDelayNanos, this::pollLeader);
      return;
    }
    directory.refreshEndpoints(() -> {
      retryReader.startReading();
      readEvents(work.getEventCount(), pollDelayNanos);
    });
  }

  private void enqueueRetry(PendingDelivery record) {
    lastDueKey = record.getKey();
    if (!deliveriesById.containsKey(record.getKey().getId())) {
      uncommittedRetryCount += record.getReferencesCount();
      retryReader.addDelivery(trackDelivery(record));
    }
  }

  private void readEvents(long endPosition, long pollDelayNanos) {
    if (directory.isEmpty()) {
      advancePosition(endPosition - position);
    }
    if (position >= endPosition || uncommittedCount >= MAX_UNCOMMITTED_COUNT) {
      scheduler.schedule(position >= endPosition ? pollDelayNanos : 0, this::pollLeader);
      return;
    }
    callLeader(
        ReadEvents.newBuilder()
            .setFirstPosition(position)
            .setLimit((int) Math.min(EVENTS_PER_READ, endPosition - position))
            .build(),
        EventBatch.getDefaultInstance(),
        batch ->
            directory.loadMerchants(
                batch.getViewsList().stream()
                    .map(view -> view.getOperation().getMerchant())
                    .toList(),
                () -> {
                  groupEvents(batch.getViewsList()).forEach(this::startDelivery);
                  advancePosition(batch.getViewsCount());
                  // Empty only after a recovery that lost entries.
                  readEvents(batch.getViewsCount() == 0 ? position : endPosition, pollDelayNanos);
                }));
  }

  private void advancePosition(long eventCount) {
    if (eventCount > 0) {
      position += eventCount;
      hasMoved = true;
    }
  }

  private Map<Recipient, List<Event>> groupEvents(List<OperationView> views) {
    Map<Recipient, List<Event>> groups = new LinkedHashMap<>();
    for (OperationView view : views) {
      int merchant = view.getOperation().getMerchant();
      for (WebhookEndpoint endpoint : directory.getEndpoints(merchant)) {
        for (Event event : Event.listEvents(view)) {
          if (endpoint.getEnabledEventsList().stream().anyMatch(event.type()::matchesPattern)) {
            Recipient recipient = new Recipient(merchant, endpoint, event.type().getIndex());
            groups.computeIfAbsent(recipient, _ -> new ArrayList<>()).add(event);
          }
        }
      }
    }
    return groups;
  }

  private void startDelivery(Recipient recipient, List<Event> events) {
    PendingDelivery.Builder record =
        PendingDelivery.newBuilder()
            .setKey(DeliveryKey.newBuilder().setId(createId()))
            .setMerchant(recipient.merchant())
            .setEndpointId(recipient.endpoint().getId())
            .setEndpointCreatedAtMs(recipient.endpoint().getCreatedAtMs())
            .setEventIndex(recipient.eventIndex());
    events.forEach(event -> record.addReferences(event.getOperation().getReference()));
    uncommittedCount += events.size();
    trackDelivery(record.build()).sendEvents(queues, recipient.endpoint(), events);
  }

  private Delivery trackDelivery(PendingDelivery record) {
    Delivery delivery = new Delivery(record);
    deliveriesById.put(record.getKey().getId(), delivery);
    return delivery;
  }

  /** Repeats {@code request} until it is answered or this dispatcher stops. */
  private <R extends Message> void callLeader(
      Message request, R prototype, Consumer<R> onResponse) {
    if (!isStopped) {
      shardClient.call(
          shard,
          request,
          prototype,
          CALL_TIMEOUT_NANOS,
          onResponse,
          () -> callLeader(request, prototype, onResponse));
    }
  }
}
