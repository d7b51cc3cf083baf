package dev.lantern.payments.webhook;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads the unsent events of one shard's deliveries again, and submits them to their endpoints.
 * Only one read is open. Each thus sees the capacity that the previous one left, and new events
 * never wait behind megabytes that a slow endpoint cannot take.
 */
final class RetryReader {
  private static final int MAX_READ_COUNT = 256;
  private static final int MAX_READ_BYTES = 256 * 1024;

  private record Retry(Delivery delivery, WebhookEndpoint endpoint) {}

  private final Scheduler scheduler;
  private final EndpointDirectory directory;
  private final EndpointQueues queues;
  private final BiConsumer<ReadOperations, Consumer<OperationPage>> readOperations;
  private final Queue<Delivery> deliveries = new ArrayDeque<>();
  private boolean isReading;

  RetryReader(
      Scheduler scheduler,
      EndpointDirectory directory,
      EndpointQueues queues,
      BiConsumer<ReadOperations, Consumer<OperationPage>> readOperations) {
    this.scheduler = scheduler;
    this.directory = directory;
    this.queues = queues;
    this.readOperations = readOperations;
  }

  boolean isEmpty() {
    return deliveries.isEmpty();
  }

  boolean isReading() {
    return isReading;
  }

  /** Enqueues {@code delivery}, which waits again if its endpoint has no capacity at its turn. */
  void addDelivery(Delivery delivery) {
    delivery.setReading(true);
    deliveries.add(delivery);
  }

  void startReading() {
    if (!isReading) {
      readNextBatch();
    }
  }

  private void readNextBatch() {
    isReading = !deliveries.isEmpty();
    if (isReading) {
      List<Delivery> candidates = new ArrayList<>();
      int eventCount = 0;
      while (!deliveries.isEmpty() && eventCount < MAX_READ_COUNT) {
        candidates.add(deliveries.remove());
        eventCount += candidates.getLast().getUnsentReferences().size();
      }
      directory.loadMerchants(
          candidates.stream().map(Delivery::getMerchant).toList(), () -> readEvents(candidates));
    }
  }

  private void readEvents(List<Delivery> candidates) {
    List<Retry> retries = new ArrayList<>();
    ReadOperations.Builder request =
        ReadOperations.newBuilder().setAsEvents(true).setMaxBytes(MAX_READ_BYTES);
    for (Delivery delivery : candidates) {
      WebhookEndpoint endpoint =
          directory.getEndpoints(delivery.getMerchant()).stream()
              .filter(delivery::isAddressedTo)
              .findFirst()
              .orElse(null);
      if (endpoint != null && queues.tryResumeEndpoint(delivery.getMerchant(), endpoint.getId())) {
        retries.add(new Retry(delivery, endpoint));
        request.addAllReferences(delivery.getUnsentReferences());
      } else {
        delivery.setReading(false);
        if (endpoint == null) {
          delivery.discardEvents();
        }
      }
    }
    if (retries.isEmpty()) {
      // A task of its own bounds the stack, and lets the loop's payments run.
      scheduler.execute(this::readNextBatch);
    } else {
      readOperations.accept(request.build(), page -> sendEvents(retries, page));
    }
  }

  private void sendEvents(List<Retry> retries, OperationPage page) {
    Map<Long, OperationView> viewsByReference = new HashMap<>();
    page.getViewsList()
        .forEach(view -> viewsByReference.put(view.getOperation().getReference(), view));
    boolean isTruncated = page.getSerializedSize() >= MAX_READ_BYTES;
    for (Retry retry : retries) {
      Delivery delivery = retry.delivery();
      List<Event> events =
          delivery.getUnsentReferences().stream()
              .map(viewsByReference::get)
              .filter(Objects::nonNull)
              .flatMap(view -> Event.findEvent(view, delivery.getEventIndex()).stream())
              .toList();
      if (events.isEmpty() && isTruncated) {
        deliveries.add(delivery);
      } else {
        delivery.setReading(false);
        delivery.sendEvents(queues, retry.endpoint(), events);
      }
    }
    readNextBatch();
  }
}
