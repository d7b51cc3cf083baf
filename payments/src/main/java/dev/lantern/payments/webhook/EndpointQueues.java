package dev.lantern.payments.webhook;

import dev.lantern.payments.operation.Event;
import dev.lantern.payments.webhook.SharedBudget.Usage;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gives each endpoint its own queue and its own limit on open requests, which grows with
 * acknowledgements and shrinks with failures. An endpoint that does not answer thus holds one
 * connection, and what does not fit is handed back at once, to be retried from durable state.
 * Memory and connections are each a {@link SharedBudget}, so slow endpoints cannot exhaust them.
 */
final class EndpointQueues {
  private static final int INITIAL_WINDOW = 4;
  private static final int MAX_WINDOW = 128;
  private static final int MAX_QUEUE_LENGTH = 2_048;
  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_OPEN_COUNT = 4_096;

  /** Keeps connections free for the endpoints that answer. */
  private static final int MAX_OPEN_COUNT_FOR_UNREACHABLE = 1_024;

  /** What became of a submitted event. */
  enum Status {
    ACKNOWLEDGED,
    FAILED,
    NOT_SENT
  }

  private record Request(WebhookEndpoint endpoint, Event event, Consumer<Status> onDone) {}

  private static final class MerchantQueues {
    private final Map<Long, EndpointQueue> queuesByEndpointId = new HashMap<>();
    private final Usage byteUsage = new Usage();
    private final Usage connectionUsage = new Usage();
  }

  private final WebhookSender sender;
  private final BooleanSupplier hasLease;
  private final BiPredicate<Integer, WebhookEndpoint> isEndpointCurrent;
  private final Map<Integer, MerchantQueues> queuesByMerchant = new HashMap<>();
  private final SharedBudget queuedBytes = new SharedBudget(MAX_QUEUED_BYTES);
  private final SharedBudget connections = new SharedBudget(MAX_OPEN_COUNT);

  /** An event that has waited is handed back unless {@code isEndpointCurrent} for its merchant. */
  EndpointQueues(
      WebhookSender sender,
      BooleanSupplier hasLease,
      BiPredicate<Integer, WebhookEndpoint> isEndpointCurrent) {
    this.isEndpointCurrent = isEndpointCurrent;
    this.sender = sender;
    this.hasLease = hasLease;
  }

  boolean hasQueuedEvents() {
    return queuedBytes.getUsedAmount() > 0;
  }

  /** Returns false if events for the endpoint would be handed back, and so need not be read. */
  boolean hasCapacity(int merchant, long endpointId) {
    MerchantQueues queues = queuesByMerchant.get(merchant);
    EndpointQueue queue = queues == null ? null : queues.queuesByEndpointId.get(endpointId);
    return queue == null || queue.hasCapacity();
  }

  /** Sends {@code event} now, later or never. {@code onDone} runs once, possibly at once. */
  void submitEvent(WebhookEndpoint endpoint, Event event, Consumer<Status> onDone) {
    int merchant = event.getOperation().getMerchant();
    MerchantQueues queues = queuesByMerchant.computeIfAbsent(merchant, _ -> new MerchantQueues());
    queues
        .queuesByEndpointId
        .computeIfAbsent(endpoint.getId(), id -> new EndpointQueue(merchant, id, queues))
        .submitRequest(new Request(endpoint, event, onDone));
  }

  private final class EndpointQueue {
    private final int merchant;
    private final long endpointId;
    private final MerchantQueues owner;
    private final Queue<Request> requests = new ArrayDeque<>(1);
    private final Usage byteUsage = new Usage();
    private final Usage connectionUsage = new Usage();
    private int window = INITIAL_WINDOW;
    private int openCount;
    private boolean isUnreachable;

    private EndpointQueue(int merchant, long endpointId, MerchantQueues owner) {
      this.merchant = merchant;
      this.endpointId = endpointId;
      this.owner = owner;
    }

    private boolean hasCapacity() {
      return openCount == 0
          || (!isUnreachable
              && requests.size() < MAX_QUEUE_LENGTH
              && queuedBytes.hasRoom(owner.byteUsage, byteUsage));
    }

    private void submitRequest(Request request) {
      if (!hasCapacity()) {
        request.onDone().accept(Status.NOT_SENT);
        return;
      }
      requests.add(request);
      queuedBytes.addUsage(owner.byteUsage, byteUsage, request.event().view().getSerializedSize());
      sendQueuedEvents(requests.size() > 1);
    }

    private void sendQueuedEvents(boolean hasWaited) {
      while (!requests.isEmpty() && canOpenRequest()) {
        Request request = removeRequest();
        if (hasWaited && !isEndpointCurrent.test(merchant, request.endpoint())) {
          request.onDone().accept(Status.NOT_SENT);
        } else {
          addOpenCount(1);
          sender.sendEvent(
              request.endpoint(), request.event(), result -> handleResult(request, result));
        }
      }
      if (openCount == 0) {
        // No result would restart this queue.
        returnQueuedEvents();
        if (!isUnreachable) {
          owner.queuesByEndpointId.remove(endpointId);
          if (owner.queuesByEndpointId.isEmpty()) {
            queuesByMerchant.remove(merchant);
          }
        }
      }
    }

    private boolean canOpenRequest() {
      return openCount < window
          && connections.getUsedAmount()
              < (isUnreachable ? MAX_OPEN_COUNT_FOR_UNREACHABLE : MAX_OPEN_COUNT)
          && (openCount == 0 || connections.hasRoom(owner.connectionUsage, connectionUsage))
          && hasLease.getAsBoolean();
    }

    private void handleResult(Request request, Result result) {
      boolean isAcknowledged = result == Result.ACKNOWLEDGED;
      addOpenCount(-1);
      isUnreachable = result == Result.UNREACHABLE;
      window = isAcknowledged ? Math.min(MAX_WINDOW, window + 1) : Math.max(1, window / 2);
      request.onDone().accept(isAcknowledged ? Status.ACKNOWLEDGED : Status.FAILED);
      if (isUnreachable) {
        returnQueuedEvents();
      }
      sendQueuedEvents(true);
    }

    private void addOpenCount(int count) {
      openCount += count;
      connections.addUsage(owner.connectionUsage, connectionUsage, count);
    }

    private void returnQueuedEvents() {
      while (!requests.isEmpty()) {
        removeRequest().onDone().accept(Status.NOT_SENT);
      }
    }

    private Request removeRequest() {
      Request request = requests.remove();
      queuedBytes.addUsage(owner.byteUsage, byteUsage, -request.event().view().getSerializedSize());
      return request;
    }
  }
}
