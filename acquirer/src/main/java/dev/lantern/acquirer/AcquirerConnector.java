package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lantern.acquirer.link.CallContext;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort.LateResultHandler;
import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.operation.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one event loop's calls to one acquirer. While its connections are full or being replaced, a
 * call waits, unsent, for as long as its send guard permits. A call that a connection's GOAWAY
 * excluded from processing counts as unsent.
 */
final class AcquirerConnector {
  private static final Logger LOG = LoggerFactory.getLogger(AcquirerConnector.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(2_000);
  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(Status.NOT_SENT).build();
  private static final AcquirerResult NOT_PROCESSED =
      AcquirerResult.newBuilder().setStatus(Status.NOT_PROCESSED).build();

  private final HostSettings settings;
  private final CallContext callContext;
  private final Scheduler scheduler;
  private final ConnectionPool pool;
  private final Cancellable ticker;
  private List<QueuedCall> queuedCalls = new ArrayList<>();
  private boolean isWriteScheduled;
  private boolean hasWaitingCalls;
  private int relayedCount;

  AcquirerConnector(
      HostSettings settings, ConnectorContext context, LateResultHandler lateResultHandler) {
    this.settings = settings;
    this.callContext = context.createCallContext(settings.getProfile().name());
    this.scheduler = context.scheduler();
    this.pool =
        new ConnectionPool(
            settings, context, lateResultHandler, this::scheduleWrite, this::requeueCall);
    this.ticker = scheduler.schedulePeriodically(TICK_NANOS, this::handleTick);
  }

  /** Returns true if the acquirer was heard from within 700 ms. Readable from any thread. */
  boolean isReachable() {
    return pool.isReachable();
  }

  /**
   * Returns whether a payment that is routed here now can expect to be sent.
   *
   * @param inFlightCount the unanswered payments, including those that still await their intent
   */
  boolean acceptsPayment(int inFlightCount) {
    return pool.isReachable()
        && !hasWaitingCalls
        && inFlightCount - relayedCount < pool.getMaxOpenCallCount()
        && pool.hasCapacity();
  }

  void addRelayedCount(int delta) {
    relayedCount += delta;
  }

  boolean supportsPayment(PaymentTraits payment) {
    return settings.supportsPayment(payment, callContext);
  }

  long getRoundTripNanos() {
    return pool.getRoundTripNanos();
  }

  /** Queues {@code call}, so that all calls of one turn of the loop share one socket write. */
  void send(AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
    if (!settings.supportsCall(call)) {
      scheduler.execute(
          () -> onResult.accept(AcquirerResult.newBuilder().setStatus(Status.REJECTED).build()));
      return;
    }
    queuedCalls.add(
        new QueuedCall(call, scheduler.getMonotonicNanos(), sendGuard, onResult, false));
    scheduleWrite();
  }

  void close() {
    ticker.cancel();
    pool.close();
    scheduleWrite();
  }

  private void requeueCall(QueuedCall unprocessed) {
    QueuedCall queued = unprocessed.markWritten();
    if (mayWait(queued)) {
      queuedCalls.add(queued);
      scheduleWrite();
    } else {
      refuseCall(queued);
    }
  }

  /** Unlike NOT_SENT, NOT_PROCESSED counts against the acquirer's weight. */
  private void refuseCall(QueuedCall queued) {
    AcquirerResult result = queued.wasWritten() ? NOT_PROCESSED : NOT_SENT;
    scheduler.execute(() -> queued.onResult().accept(result));
  }

  private void handleTick() {
    pool.handleTick();
    scheduleWrite();
  }

  private void scheduleWrite() {
    if (!isWriteScheduled && !queuedCalls.isEmpty()) {
      isWriteScheduled = true;
      scheduler.execute(this::writeQueuedCalls);
    }
  }

  private void writeQueuedCalls() {
    pool.updateConnections();
    isWriteScheduled = false;
    List<QueuedCall> calls = queuedCalls;
    queuedCalls = new ArrayList<>();
    calls.forEach(this::dispatchCall);
    hasWaitingCalls = !queuedCalls.isEmpty();
    pool.flush();
  }

  private void dispatchCall(QueuedCall queued) {
    AcquirerCall call = queued.call();
    // Unsent, a capture or refund is deferred. On a silent connection it would go in doubt.
    boolean isPermitted =
        (pool.isReachable() || !(call.hasCapture() || call.hasRefund()))
            && queued.sendGuard().getAsBoolean();
    AcquirerConnection connection = pool.findConnection(call);
    if (isPermitted && connection == null && mayWait(queued)) {
      queuedCalls.add(queued);
    } else if (!isPermitted || connection == null || !writeCall(connection, queued)) {
      refuseCall(queued);
    }
  }

  /** Paced calls that waited would leave together, above the acquirer's rate limit (P7). */
  private boolean mayWait(QueuedCall queued) {
    return !queued.call().getPaced()
        && pool.expectsCapacity()
        && scheduler.getMonotonicNanos() - queued.queuedAtNanos()
            < getQueueTimeoutNanos(queued.call());
  }

  /** Any other unsent call is repeated, but an unsent authorization fails its payment. */
  private static long getQueueTimeoutNanos(AcquirerCall call) {
    return call.hasAuthorize() ? Operations.SEND_DEADLINE_NANOS : QUEUE_TIMEOUT_NANOS;
  }

  private boolean writeCall(AcquirerConnection connection, QueuedCall queued) {
    try {
      connection.writeCall(queued);
      return true;
    } catch (IllegalArgumentException e) {
      LOG.warn(
          "Cannot encode call: acquirer={} kind={} cause={}",
          settings.getProfile().name(),
          queued.call().getKindCase(),
          e.getMessage());
      return false;
    }
  }
}
