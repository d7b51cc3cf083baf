package dev.lantern.payments.webhook;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.webhook.SharedBudget.Usage;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gives each endpoint its own queue and its own limit on open requests, which grows with
 * acknowledgements and shrinks with failures. An event that does not fit is handed back at once.
 *
 * <p>Memory and connections are each a {@link SharedBudget}, of which slow endpoints cannot take
 * the last quarter. Endpoints that become slow together take it before they are known as slow, so
 * their overdue requests are canceled when a prompt endpoint needs a connection.
 */
final class EndpointQueues {
  private static final int INITIAL_WINDOW = 4;
  private static final int MAX_WINDOW = 512;
  private static final int MAX_QUEUE_LENGTH = 2_048;
  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_OPEN_COUNT = 4_096;
  private static final int RESERVED_BYTES = MAX_QUEUED_BYTES / 4;
  private static final int RESERVED_OPEN_COUNT = MAX_OPEN_COUNT / 4;

  /** How many slow or unreachable endpoints without requests are remembered as such. */
  private static final int MAX_IDLE_COUNT = 65_536;

  /** A request that takes longer is overdue, and makes its endpoint slow. */
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long NO_EVENT = 0;

  /** What became of a submitted event. */
  enum Status {
    ACKNOWLEDGED,
    FAILED,
    /** Also of a canceled request, whose endpoint may have received the event. */
    NOT_SENT
  }

  private record Request(
      long number, WebhookEndpoint endpoint, Event event, Consumer<Status> onDone) {}

  private static final class MerchantQueues {
    private final Map<Long, EndpointQueue> queuesByEndpointId = new HashMap<>();
    private final Usage byteUsage = new Usage();
    private final Usage connectionUsage = new Usage();
  }

  private final Scheduler scheduler;
  private final WebhookSender sender;
  private final BooleanSupplier hasLease;
  private final BiPredicate<Integer, WebhookEndpoint> isEndpointCurrent;
  private final Map<Integer, MerchantQueues> queuesByMerchant = new HashMap<>();
  private final SharedBudget queuedBytes = new SharedBudget(MAX_QUEUED_BYTES);
  private final SharedBudget connections = new SharedBudget(MAX_OPEN_COUNT);

  // The endpoints that wait for a connection, which take turns.
  private final SequencedSet<EndpointQueue> promptQueues = new LinkedHashSet<>();
  private final SequencedSet<EndpointQueue> slowQueues = new LinkedHashSet<>();

  private final SequencedSet<EndpointQueue> idleQueues = new LinkedHashSet<>();

  // The open requests of endpoints that were prompt at their start, oldest first.
  private final SequencedSet<OpenRequest> recentRequests = new LinkedHashSet<>();
  private final SequencedSet<OpenRequest> overdueRequests = new LinkedHashSet<>();

  private long eventCount;
  private long requestCount;

  /** An event that has waited is handed back unless {@code isEndpointCurrent} for its merchant. */
  EndpointQueues(
      Scheduler scheduler,
      WebhookSender sender,
      BooleanSupplier hasLease,
      BiPredicate<Integer, WebhookEndpoint> isEndpointCurrent) {
    this.scheduler = scheduler;
    this.isEndpointCurrent = isEndpointCurrent;
    this.sender = sender;
    this.hasLease = hasLease;
    scheduler.schedulePeriodically(SWEEP_PERIOD_NANOS, this::markOverdueRequests);
  }

  boolean hasQueuedEvents() {
    return queuedBytes.getUsedAmount() > 0;
  }

  /**
   * Returns whether the endpoint's waiting events are worth reading now. For an unreachable one,
   * that holds once in each {@code PROBE_INTERVAL_NANOS}.
   */
  boolean tryResumeEndpoint(int merchant, long endpointId) {
    MerchantQueues queues = queuesByMerchant.get(merchant);
    EndpointQueue queue = queues == null ? null : queues.queuesByEndpointId.get(endpointId);
    return hasLease.getAsBoolean() && (queue == null || queue.tryResume());
  }

  /** Sends {@code event} now, later or never. {@code onDone} runs once, possibly at once. */
  void submitEvent(WebhookEndpoint endpoint, Event event, Consumer<Status> onDone) {
    int merchant = event.getOperation().getMerchant();
    MerchantQueues queues = queuesByMerchant.computeIfAbsent(merchant, _ -> new MerchantQueues());
    Request request = new Request(++eventCount, endpoint, event, onDone);
    queues
        .queuesByEndpointId
        .computeIfAbsent(endpoint.getId(), id -> new EndpointQueue(merchant, id, queues))
        .addRequest(request);
    sendQueuedEvents(request.number());
  }

  private void markOverdueRequests() {
    long nowNanos = scheduler.getMonotonicNanos();
    while (!recentRequests.isEmpty() && recentRequests.getFirst().isOverdue(nowNanos)) {
      OpenRequest request = recentRequests.removeFirst();
      overdueRequests.add(request);
      request.queue.recordDuration(request);
      request.queue.updateMembership();
    }
    sendQueuedEvents(NO_EVENT);
  }

  /** Opens all the requests that the limits allow. Only {@code newEventNumber} has not waited. */
  private void sendQueuedEvents(long newEventNumber) {
    while (!promptQueues.isEmpty() && countFreeConnections(false) > 0) {
      promptQueues.removeFirst().sendNextEvent(newEventNumber);
    }
    while (!slowQueues.isEmpty() && countFreeConnections(true) > 0) {
      slowQueues.removeFirst().sendNextEvent(newEventNumber);
    }
  }

  private long countFreeConnections(boolean isSlow) {
    return connections.getFreeAmount() + (isSlow ? -RESERVED_OPEN_COUNT : overdueRequests.size());
  }

  private final class OpenRequest {
    private final EndpointQueue queue;
    private final Consumer<Status> onDone;
    private final long number = ++requestCount;
    private final long startNanos = scheduler.getMonotonicNanos();
    private final Cancellable exchange;
    private boolean isClosed;

    private OpenRequest(EndpointQueue queue, Request request) {
      this.queue = queue;
      this.onDone = request.onDone();
      this.exchange = sender.sendEvent(request.endpoint(), request.event(), this::handleResult);
    }

    private boolean isOverdue(long nowNanos) {
      return nowNanos - startNanos > SLOW_NANOS;
    }

    private void handleResult(Result result) {
      if (!isClosed) {
        queue.recordDuration(this);
        queue.recordResult(result);
        close(result == Result.ACKNOWLEDGED ? Status.ACKNOWLEDGED : Status.FAILED);
        sendQueuedEvents(NO_EVENT);
      }
    }

    private void cancel() {
      exchange.cancel();
      close(Status.NOT_SENT);
    }

    private void close(Status status) {
      isClosed = true;
      recentRequests.remove(this);
      overdueRequests.remove(this);
      queue.addOpenCount(-1);
      queue.updateMembership();
      onDone.accept(status);
    }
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
    private long lastMeasuredNumber;
    private long nextProbeNanos = scheduler.getMonotonicNanos();
    private boolean isSlow;
    private boolean isUnreachable;

    private EndpointQueue(int merchant, long endpointId, MerchantQueues owner) {
      this.merchant = merchant;
      this.endpointId = endpointId;
      this.owner = owner;
    }

    private boolean isIdle() {
      return openCount == 0 && requests.isEmpty();
    }

    private boolean hasCapacity() {
      long freeBytes = queuedBytes.getFreeAmount() - (isSlow ? RESERVED_BYTES : 0);
      if (isIdle()) {
        // Its share is not checked, so that a merchant's other endpoints cannot starve it.
        return freeBytes > 0 || countFreeConnections(isSlow) > 0;
      }
      return !isUnreachable
          && requests.size() < MAX_QUEUE_LENGTH
          && SharedBudget.isWithinShare(owner.byteUsage, byteUsage, freeBytes);
    }

    private boolean tryResume() {
      long nowNanos = scheduler.getMonotonicNanos();
      if (!hasCapacity() || (isUnreachable && nowNanos - nextProbeNanos < 0)) {
        return false;
      }
      if (isUnreachable) {
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      }
      return true;
    }

    private void addRequest(Request request) {
      if (hasCapacity()) {
        requests.add(request);
        addQueuedBytes(request, 1);
      } else {
        request.onDone().accept(Status.NOT_SENT);
      }
      updateMembership();
    }

    private boolean canOpenRequest() {
      return !requests.isEmpty()
          && openCount < window
          && (openCount == 0
              || SharedBudget.isWithinShare(
                  owner.connectionUsage, connectionUsage, countFreeConnections(isSlow)));
    }

    private void sendNextEvent(long newEventNumber) {
      if (canOpenRequest()) {
        Request request = removeRequest();
        if (hasLease.getAsBoolean()
            && (request.number() == newEventNumber
                || isEndpointCurrent.test(merchant, request.endpoint()))) {
          openRequest(request);
        } else {
          request.onDone().accept(Status.NOT_SENT);
        }
      }
      updateMembership();
    }

    private void openRequest(Request request) {
      addOpenCount(1);
      if (connections.getFreeAmount() < 0) {
        overdueRequests.getFirst().cancel();
      }
      OpenRequest openRequest = new OpenRequest(this, request);
      if (!isSlow) {
        recentRequests.add(openRequest);
      }
    }

    /** The latest request decides, so a single stuck one does not make a busy endpoint slow. */
    private void recordDuration(OpenRequest request) {
      if (request.number >= lastMeasuredNumber) {
        lastMeasuredNumber = request.number;
        isSlow = request.isOverdue(scheduler.getMonotonicNanos());
      }
    }

    private void recordResult(Result result) {
      isUnreachable = result == Result.UNREACHABLE;
      window =
          result == Result.ACKNOWLEDGED
              ? Math.min(MAX_WINDOW, window + 1)
              : Math.max(1, window / 2);
      while (isUnreachable && !requests.isEmpty()) {
        removeRequest().onDone().accept(Status.NOT_SENT);
      }
    }

    /** Must follow every change of this queue. One that already waits keeps its turn. */
    private void updateMembership() {
      (isSlow ? promptQueues : slowQueues).remove(this);
      SequencedSet<EndpointQueue> waitingQueues = isSlow ? slowQueues : promptQueues;
      if (canOpenRequest()) {
        waitingQueues.add(this);
      } else {
        waitingQueues.remove(this);
      }
      idleQueues.remove(this);
      if (isIdle() && (isSlow || isUnreachable)) {
        idleQueues.add(this);
        if (idleQueues.size() > MAX_IDLE_COUNT) {
          idleQueues.removeFirst().forgetEndpoint();
        }
      } else if (isIdle()) {
        forgetEndpoint();
      }
    }

    private void forgetEndpoint() {
      owner.queuesByEndpointId.remove(endpointId);
      if (owner.queuesByEndpointId.isEmpty()) {
        queuesByMerchant.remove(merchant);
      }
    }

    private void addOpenCount(int count) {
      openCount += count;
      connections.addUsage(owner.connectionUsage, connectionUsage, count);
    }

    private Request removeRequest() {
      Request request = requests.remove();
      addQueuedBytes(request, -1);
      return request;
    }

    private void addQueuedBytes(Request request, long sign) {
      queuedBytes.addUsage(
          owner.byteUsage, byteUsage, sign * request.event().view().getSerializedSize());
    }
  }
}
