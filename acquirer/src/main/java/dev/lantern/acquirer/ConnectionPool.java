package dev.lantern.acquirer;

import dev.lantern.acquirer.http.RequestLimit;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.AcquirerPort.LateResultHandler;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one event loop connected to one acquirer, at the standby site too. It has one connection,
 * and adds more while the acquirer's limit on open calls requires them.
 *
 * <p>A connection that falls silent is kept while a replacement is tried beside it: if the network
 * was only slow, its responses still arrive. So is one that answers only echoes.
 */
final class ConnectionPool {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);
  private static final int UNREACHABLE_TICKS = 7;
  private static final int REPLACEMENT_TICKS = 20;
  private static final int RECONNECT_TICKS = 3;
  private static final int MAX_ACTIVE_COUNT = 16;

  /** A server that ends this many new connections in a row is draining. One can be a reload. */
  private static final int DRAINING_REJECTION_COUNT = 2;

  /** How long a connection to a draining server must last before it gets calls. */
  private static final int CONFIRMATION_TICKS = 3;

  private final HostSettings settings;
  private final AcquirerProfile profile;
  private final ConnectorContext context;
  private final LateResultHandler lateResultHandler;
  private final Runnable onCapacityChange;
  private final Consumer<QueuedCall> onUnprocessedCall;
  private final AcquirerAddress address;
  private final RequestLimit requestLimit = new RequestLimit();
  private final AuthorizationTimeout authorizationTimeout;

  /** Every connection that is still open, retired ones included. */
  private final List<AcquirerConnection> connections = new ArrayList<>();

  /** The connections that get calls, oldest first. */
  private final List<AcquirerConnection> activeConnections = new ArrayList<>();

  private @Nullable AcquirerConnection candidate;

  /** The newest active connection, until it has lasted for REPLACEMENT_TICKS. */
  private @Nullable AcquirerConnection unconfirmedConnection;

  private int rejectionCount;
  private int ticksUntilReconnect;
  private boolean hasLastAttemptFailed;
  private boolean isOutageLogged;
  private boolean isClosed;
  private volatile boolean isReachable;

  ConnectionPool(
      HostSettings settings,
      ConnectorContext context,
      LateResultHandler lateResultHandler,
      Runnable onCapacityChange,
      Consumer<QueuedCall> onUnprocessedCall) {
    this.settings = settings;
    this.profile = settings.getProfile();
    this.context = context;
    this.lateResultHandler = lateResultHandler;
    this.onCapacityChange = onCapacityChange;
    this.onUnprocessedCall = onUnprocessedCall;
    this.authorizationTimeout =
        new AuthorizationTimeout(profile, context.scheduler().getMonotonicNanos());
    this.address =
        new AcquirerAddress(profile.connection().getEndpoint(context.site())::toSocketAddress);
  }

  /** Returns true if the acquirer was heard from within 700 ms. Readable from any thread. */
  boolean isReachable() {
    return isReachable;
  }

  /** Returns whether a call can be written now, or after a connection attempt that should work. */
  boolean hasCapacity() {
    for (AcquirerConnection connection : activeConnections) {
      if (connection.hasCapacity()) {
        return true;
      }
    }
    return !hasLastAttemptFailed && canAddConnection();
  }

  /** Counts a connection that is being replaced, but none that the acquirer may yet refuse. */
  long getMaxOpenCallCount() {
    long count = 0;
    for (AcquirerConnection connection : activeConnections) {
      count += connection.getMaxOpenCallCount();
    }
    return count;
  }

  /** Returns the longest usual round trip of an echo, or 0 before the first. */
  long getRoundTripNanos() {
    long roundTripNanos = 0;
    for (AcquirerConnection connection : activeConnections) {
      roundTripNanos = Math.max(roundTripNanos, connection.getRoundTripNanos());
    }
    return roundTripNanos;
  }

  /** Returns whether a response or a new connection can be expected to make room for a call. */
  boolean expectsCapacity() {
    return !isClosed
        && (!hasLastAttemptFailed
            || isServerDraining()
            || activeConnections.stream().anyMatch(it -> isResponsive(it) && !it.isExpiring()));
  }

  /** Returns a connection that can take {@code call}, and a silent one only if all are silent. */
  @Nullable AcquirerConnection findConnection(AcquirerCall call) {
    for (AcquirerConnection connection : activeConnections) {
      if (connection.canWrite(call) && (isResponsive(connection) || !isReachable)) {
        return connection;
      }
    }
    return null;
  }

  void flush() {
    activeConnections.forEach(AcquirerConnection::flush);
  }

  /** Adopts or drops the connection being opened, and opens another if it is needed. */
  void updateConnections() {
    if (unconfirmedConnection != null) {
      checkUnconfirmedConnection(unconfirmedConnection);
    }
    if (candidate != null) {
      checkCandidate(candidate);
    }
    if (candidate == null && ticksUntilReconnect <= 0 && !isClosed && needsConnection()) {
      AcquirerConnection connection =
          new AcquirerConnection(
              settings,
              context,
              lateResultHandler,
              requestLimit,
              authorizationTimeout,
              getRoundTripNanos(),
              onCapacityChange,
              onUnprocessedCall);
      candidate = connection;
      connections.add(connection);
      connection.connect(settings.getTlsContext(), address.getAddress());
    }
  }

  void handleTick() {
    connections.removeIf(AcquirerConnection::isClosed);
    connections.forEach(AcquirerConnection::handleTick);
    ticksUntilReconnect = Math.max(0, ticksUntilReconnect - 1);
    updateConnections();
    if (!hasCapacity()) {
      activeConnections.forEach(AcquirerConnection::releaseExpiredCalls);
    }
    updateReachability();
  }

  void close() {
    isClosed = true;
    isReachable = false;
    connections.forEach(AcquirerConnection::close);
  }

  private boolean needsConnection() {
    for (AcquirerConnection connection : activeConnections) {
      if (!needsReplacement(connection) && !connection.isNearCapacity()) {
        return false;
      }
    }
    return canAddConnection();
  }

  private boolean canAddConnection() {
    return activeConnections.size() < MAX_ACTIVE_COUNT
        || activeConnections.stream().anyMatch(ConnectionPool::needsReplacement);
  }

  private static boolean needsReplacement(AcquirerConnection connection) {
    return connection.isClosed()
        || connection.isExpiring()
        || connection.isStalled()
        || connection.getSilentTickCount() > REPLACEMENT_TICKS;
  }

  private static boolean isResponsive(AcquirerConnection connection) {
    return connection.isReady() && connection.getSilentTickCount() <= UNREACHABLE_TICKS;
  }

  private void checkCandidate(AcquirerConnection connection) {
    if (connection.hasEndedUnused()) {
      recordRejection(connection);
      connection.close();
      candidate = null;
    } else if (connection.isReady()
        && (!isServerDraining() || connection.getSignedOnTickCount() >= CONFIRMATION_TICKS)) {
      retireConnections();
      unconfirmedConnection = connection;
      activeConnections.add(connection);
      hasLastAttemptFailed = false;
      candidate = null;
    } else if (connection.isClosed() || connection.getSilentTickCount() > REPLACEMENT_TICKS) {
      recordFailedAttempt(connection);
      rejectionCount = 0;
      candidate = null;
    }
  }

  private void checkUnconfirmedConnection(AcquirerConnection connection) {
    if (connection.hasEndedUnused()) {
      recordRejection(connection);
      unconfirmedConnection = null;
    } else if (connection.getSignedOnTickCount() > REPLACEMENT_TICKS) {
      rejectionCount = 0;
      unconfirmedConnection = null;
    }
  }

  private boolean isServerDraining() {
    return rejectionCount >= DRAINING_REJECTION_COUNT;
  }

  private void recordRejection(AcquirerConnection connection) {
    rejectionCount = Math.min(rejectionCount + 1, DRAINING_REJECTION_COUNT);
    if (isServerDraining()) {
      recordFailedAttempt(connection);
    }
  }

  private void recordFailedAttempt(AcquirerConnection connection) {
    logOutage(connection);
    connection.close();
    address.refreshAddress();
    hasLastAttemptFailed = true;
    ticksUntilReconnect = RECONNECT_TICKS;
  }

  private void retireConnections() {
    List<AcquirerConnection> retiredConnections =
        activeConnections.stream().filter(ConnectionPool::needsReplacement).toList();
    activeConnections.removeAll(retiredConnections);
    for (AcquirerConnection connection : retiredConnections) {
      context
          .scheduler()
          .schedule(AcquirerConnection.LATE_RESPONSE_WINDOW_NANOS, connection::close);
    }
  }

  private void updateReachability() {
    if (activeConnections.isEmpty()) {
      return;
    }
    isReachable = activeConnections.stream().anyMatch(ConnectionPool::isResponsive);
    if (!isReachable) {
      logOutage(activeConnections.getLast());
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
          address.getAddress(),
          connection.describeFailure());
    }
  }
}
