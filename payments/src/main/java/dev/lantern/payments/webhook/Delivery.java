package dev.lantern.payments.webhook;

import dev.lantern.payments.operation.Event;
import dev.lantern.payments.webhook.proto.DeliveryKey;
import dev.lantern.payments.webhook.proto.PendingDelivery;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.payments.webhook.proto.WebhookProgress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try to deliver a group of events to one endpoint, and what the shard must store about it. */
final class Delivery {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);
  private static final long FIRST_RETRY_DELAY_MS = TimeUnit.SECONDS.toMillis(5);
  private static final long MAX_RETRY_DELAY_MS = TimeUnit.HOURS.toMillis(1);

  /** With the delays above, a little over three days. */
  private static final int MAX_FAILURE_COUNT = 82;

  /** When another gateway repeats a try that this one never finished. */
  private static final long UNFINISHED_DELAY_MS = WebhookSender.TIMEOUT_MS + FIRST_RETRY_DELAY_MS;

  private final PendingDelivery.Builder record;
  private final Set<Long> undeliveredReferences;
  private boolean isStored;
  private boolean isFinished;
  private int openCount;

  /** Starts a try of {@code record}, which is stored if its key has a due time. */
  Delivery(PendingDelivery record) {
    this.record = record.toBuilder();
    this.undeliveredReferences = new LinkedHashSet<>(record.getReferencesList());
    this.isStored = record.getKey().getDueAtMs() != 0;
  }

  void sendEvents(EndpointQueues queues, WebhookEndpoint endpoint, List<Event> events) {
    openCount = events.size();
    isFinished = events.isEmpty();
    for (Event event : events) {
      long reference = event.getOperation().getReference();
      queues.submitEvent(endpoint, event, status -> recordStatus(reference, status));
    }
  }

  /** Ends the try without sending, as a failure. */
  void deferEvents() {
    isFinished = true;
  }

  /** Ends the try for good, because its endpoint is deleted or disabled. */
  void discardEvents() {
    undeliveredReferences.clear();
    isFinished = true;
  }

  /** Adds this try's state to {@code progress}, and returns whether the try is over. */
  boolean recordProgress(WebhookProgress.Builder progress, long nowMs) {
    if (!isFinished) {
      if (!isStored) {
        storeRecord(progress, nowMs + UNFINISHED_DELAY_MS);
      }
      return false;
    }
    if (isStored) {
      progress.addRemoved(record.getKey());
    }
    if (undeliveredReferences.isEmpty()) {
      return true;
    }
    int failureCount = record.getFailureCount();
    if (failureCount < MAX_FAILURE_COUNT) {
      long delayMs = FIRST_RETRY_DELAY_MS << Math.min(failureCount, Integer.SIZE);
      record.setFailureCount(failureCount + 1);
      storeRecord(progress, nowMs + Math.min(delayMs, MAX_RETRY_DELAY_MS));
    } else {
      LOG.warn(
          "Gave up a webhook delivery: merchant={} eventCount={}",
          record.getMerchant(),
          undeliveredReferences.size());
    }
    return true;
  }

  private void recordStatus(long reference, EndpointQueues.Status status) {
    if (status != EndpointQueues.Status.NOT_SENT) {
      undeliveredReferences.remove(reference);
    }
    if (status == EndpointQueues.Status.FAILED) {
      // To the end, so that an event which always times out cannot block the others.
      undeliveredReferences.add(reference);
    }
    isFinished = --openCount == 0;
  }

  private void storeRecord(WebhookProgress.Builder progress, long dueAtMs) {
    DeliveryKey key = record.getKey().toBuilder().setDueAtMs(dueAtMs).build();
    progress.addAdded(record.setKey(key).clearReferences().addAllReferences(undeliveredReferences));
    isStored = true;
  }
}
