package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.payments.acquirer.AcquirerPort.LateResultHandler;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one event loop connected to one acquirer, at the standby site too.
 *
 * <p>A connection that falls silent is kept while a replacement is tried beside it: if the network
 * was only slow, its responses still arrive.
 */
final class AcquirerConnector {
  private static final Logger LOG = LoggerFactory.getLogger(AcquirerConnector.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int UNREACHABLE_TICKS = 7;
  private static final int REPLACEMENT_TICKS = 20;
  private static final int RECONNECT_TICKS = 3;
  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(Status.NOT_SENT).build();

  private record QueuedCall(
      AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {}

  private final AcquirerProfile profile;
  private final ConnectorContext context;
  private final Scheduler scheduler;
  private final LateResultHandler lateResultHandler;
  private final SslContext tlsContext;
  private final InetSocketAddress remoteAddress;
  private final Cancellable ticker;

  /** Every connection that is still open, retired ones included. */
  private final List<AcquirerConnection> connections = new ArrayList<>();

  private List<QueuedCall> queuedCalls = new ArrayList<>();
  private @Nullable AcquirerConnection current;
  private @Nullable AcquirerConnection candidate;
  private int ticksUntilReconnect;
  private boolean isOutageLogged;
  private volatile boolean isReachable;

  AcquirerConnector(
      AcquirerProfile profile, ConnectorContext context, LateResultHandler lateResultHandler) {
    this.profile = profile;
    this.context = context;
    this.scheduler = context.scheduler();
    this.lateResultHandler = lateResultHandler;
    AcquirerProfile.Connection settings = profile.connection();
    this.tlsContext =
        switch (settings.protocol()) {
          case ISO_8583 -> TlsContexts.createClientContext(settings.caCertificate());
          case HTTP_JSON ->
              TlsContexts.createClientContext(
                  settings.caCertificate(), ApplicationProtocolNames.HTTP_2);
        };
    this.remoteAddress = settings.getEndpoint(context.site()).toSocketAddress();
    this.ticker = scheduler.schedulePeriodically(TICK_NANOS, this::handleTick);
  }

  /** Returns true if the acquirer was heard from within 700 ms. Readable from any thread. */
  boolean isReachable() {
    return isReachable;
  }

  /** Queues {@code call}, so that all calls of one turn of the loop share one socket write. */
  void send(AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
    if (queuedCalls.isEmpty()) {
      scheduler.execute(this::writeQueuedCalls);
    }
    queuedCalls.add(new QueuedCall(call, sendGuard, onResult));
  }

  void close() {
    ticker.cancel();
    isReachable = false;
    connections.forEach(AcquirerConnection::close);
  }

  private void writeQueuedCalls() {
    List<QueuedCall> calls = queuedCalls;
    queuedCalls = new ArrayList<>();
    for (QueuedCall queued : calls) {
      if (!writeCall(queued)) {
        scheduler.execute(() -> queued.onResult().accept(NOT_SENT));
      }
    }
    if (current != null) {
      current.flush();
    }
  }

  private boolean writeCall(QueuedCall queued) {
    // Unsent, a capture or refund is queued. On a silent connection it would go in doubt.
    if (!isReachable && (queued.call().hasCapture() || queued.call().hasRefund())) {
      return false;
    }
    if (current == null || !current.canWrite(queued.call()) || !queued.sendGuard().getAsBoolean()) {
      return false;
    }
    try {
      current.writeCall(queued.call(), queued.onResult());
      return true;
    } catch (IllegalArgumentException e) {
      LOG.warn(
          "Cannot encode call: acquirer={} kind={} cause={}",
          profile.name(),
          queued.call().getKindCase(),
          e.getMessage());
      return false;
    }
  }

  private void handleTick() {
    connections.removeIf(AcquirerConnection::isClosed);
    connections.forEach(AcquirerConnection::handleTick);
    if (candidate != null) {
      checkCandidate(candidate);
    } else if (needsReplacement() && ticksUntilReconnect-- <= 0) {
      candidate = new AcquirerConnection(profile, context, lateResultHandler);
      connections.add(candidate);
      candidate.connect(tlsContext, remoteAddress);
    }
    if (current != null) {
      updateReachability(current);
    }
  }

  private boolean needsReplacement() {
    return current == null
        || current.isClosed()
        || current.isExpiring()
        || current.getSilentTickCount() > REPLACEMENT_TICKS;
  }

  private void checkCandidate(AcquirerConnection connection) {
    if (connection.isReady()) {
      if (current != null) {
        scheduler.schedule(AcquirerConnection.LATE_RESPONSE_WINDOW_NANOS, current::close);
      }
      current = connection;
    } else if (connection.isClosed() || connection.getSilentTickCount() > REPLACEMENT_TICKS) {
      logOutage(connection);
      connection.close();
    } else {
      return;
    }
    candidate = null;
    ticksUntilReconnect = RECONNECT_TICKS;
  }

  private void updateReachability(AcquirerConnection connection) {
    isReachable = connection.isReady() && connection.getSilentTickCount() <= UNREACHABLE_TICKS;
    if (!isReachable) {
      logOutage(connection);
    } else if (isOutageLogged) {
      isOutageLogged = false;
      LOG.info("Acquirer is reachable: acquirer={}", profile.name());
    }
  }

  private void logOutage(AcquirerConnection connection) {
    if (!isOutageLogged && !isReachable) {
      isOutageLogged = true;
      LOG.warn(
          "Acquirer is unreachable: acquirer={} address={} cause={}",
          profile.name(),
          remoteAddress,
          connection.describeFailure());
    }
  }
}
