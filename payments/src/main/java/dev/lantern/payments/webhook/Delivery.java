package dev.lantern.payments.webhook;

import dev.lantern.payments.operation.Event;
import dev.lantern.payments.webhook.proto.DeliveryKey;
import dev.lantern.payments.webhook.proto.PendingDelivery;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.payments.webhook.proto.WebhookProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try to deliver a group of events to one endpoint, and what the shard must store about it. The
 * try lasts until each event has been sent, and only an event whose request failed gets a backoff.
 * While it waits for the endpoint it holds only references, and its record is not rewritten.
 */
final class Delivery {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);
  private static final long FIRST_RETRY_DELAY_MS = TimeUnit.SECONDS.toMillis(5);
  private static final long MAX_RETRY_DELAY_MS = TimeUnit.HOURS.toMillis(1);

  /** With the delays above, a little over three days. */
  private static final int MAX_FAILURE_COUNT = 82;

  /** When another gateway repeats a try that this one never finished. */
  private static final long UNFINISHED_DELAY_MS = WebhookSender.TIMEOUT_MS + FIRST_RETRY_DELAY_MS;

  /** A longer wait counts as a failure, so that the events of a dead endpoint are dropped too. */
  private static final long MAX_WAIT_MS = TimeUnit.MINUTES.toMillis(5);

  private final List<Long> unsentReferences;
  private final List<Long> failedReferences = new ArrayList<>();
  private PendingDelivery record;
  private long waitDeadlineMs;
  private int openCount;
  private boolean isReading;

  /** Starts a try of {@code record}, which is stored if its key has a due time. */
  Delivery(PendingDelivery record) {
    this.record = record;
    this.unsentReferences = new ArrayList<>(record.getReferencesList());
  }

  int getMerchant() {
    return record.getMerchant();
  }

  int getEventIndex() {
    return record.getEventIndex();
  }

  List<Long> getUnsentReferences() {
    return unsentReferences;
  }

  boolean isAddressedTo(WebhookEndpoint endpoint) {
    return endpoint.getId() == record.getEndpointId()
        && (record.getEndpointCreatedAtMs() == 0
            || record.getEndpointCreatedAtMs() == endpoint.getCreatedAtMs());
  }

  /** Returns whether it has unsent events, none of which is queued or being read. */
  boolean isWaiting() {
    return openCount == 0 && !isReading && !unsentReferences.isEmpty();
  }

  boolean hasWaitedTooLong(long nowMs) {
    return waitDeadlineMs != 0 && nowMs >= waitDeadlineMs;
  }

  void setReading(boolean isReading) {
    this.isReading = isReading;
  }

  void sendEvents(EndpointQueues queues, WebhookEndpoint endpoint, List<Event> events) {
    openCount = events.size();
    for (Event event : events) {
      long reference = event.getOperation().getReference();
      queues.submitEvent(endpoint, event, status -> recordStatus(reference, status));
    }
  }

  /** Ends the try without sending the rest, as a failure. */
  void failUnsentEvents() {
    failedReferences.addAll(unsentReferences);
    unsentReferences.clear();
  }

  /** Ends the try for good, because its endpoint is deleted or disabled. */
  void discardEvents() {
    unsentReferences.clear();
    failedReferences.clear();
  }

  /** Adds this try's state to {@code progress}, and returns whether the try is over. */
  boolean recordProgress(WebhookProgress.Builder progress, long nowMs, LongSupplier createId) {
    if (waitDeadlineMs == 0) {
      waitDeadlineMs = nowMs + MAX_WAIT_MS;
    }
    boolean isStored = record.getKey().getDueAtMs() != 0;
    if (isStored && (openCount > 0 || unsentReferences.size() == record.getReferencesCount())) {
      return false;
    }
    if (isStored) {
      progress.addRemoved(record.getKey());
    }
    if (!failedReferences.isEmpty()) {
      storeFailedEvents(progress, nowMs, createId.getAsLong());
    }
    if (unsentReferences.isEmpty()) {
      return true;
    }
    record =
        createRecord(record.getKey().getId(), nowMs + UNFINISHED_DELAY_MS, unsentReferences)
            .build();
    progress.addAdded(record);
    return false;
  }

  private void recordStatus(long reference, EndpointQueues.Status status) {
    openCount--;
    if (status != EndpointQueues.Status.NOT_SENT) {
      unsentReferences.remove(Long.valueOf(reference));
    }
    if (status == EndpointQueues.Status.FAILED) {
      failedReferences.add(reference);
    }
  }

  /** They get a record of their own, so an event that always times out blocks no other. */
  private void storeFailedEvents(WebhookProgress.Builder progress, long nowMs, long id) {
    int failureCount = record.getFailureCount();
    if (failureCount < MAX_FAILURE_COUNT) {
      long delayMs = FIRST_RETRY_DELAY_MS << Math.min(failureCount, Integer.SIZE);
      progress.addAdded(
          createRecord(id, nowMs + Math.min(delayMs, MAX_RETRY_DELAY_MS), failedReferences)
              .setFailureCount(failureCount + 1));
    } else {
      LOG.warn(
          "Gave up a webhook delivery: merchant={} eventCount={}",
          record.getMerchant(),
          failedReferences.size());
    }
    failedReferences.clear();
  }

  private PendingDelivery.Builder createRecord(long id, long dueAtMs, List<Long> references) {
    return record.toBuilder()
        .setKey(DeliveryKey.newBuilder().setId(id).setDueAtMs(dueAtMs))
        .clearReferences()
        .addAllReferences(references);
  }
}
