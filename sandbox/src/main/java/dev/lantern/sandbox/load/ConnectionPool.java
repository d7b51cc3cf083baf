package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One worker's HTTP/2 connections to one service. All requests of a tick share a connection, so
 * that they cost one TLS record and one system call; the next tick uses the next connection.
 */
final class ConnectionPool {
  private static final long WAIT_TIMEOUT_US = 5_000_000;
  private static final long RECONNECT_DELAY_US = 100_000;
  private static final long TIMEOUT_SCAN_INTERVAL_US = 5_000_000;
  private static final int MAX_EXTRA_CONNECTION_COUNT = 64;
  private static final int MAX_WAITING_COUNT = 100_000;

  private final Supplier<Connection> connector;
  private final Request.Listener listener;
  private final int minConnectionCount;
  private final long silenceTimeoutUs;
  private final List<Connection> connections = new ArrayList<>();

  /** Requests for which no connection had a free stream. */
  private final Queue<Request> waitingRequests = new ArrayDeque<>();

  private int currentIndex;
  private long nextConnectAtUs;
  private long nextTimeoutScanAtUs;
  private String lastCloseReason = "Connect timeout";

  ConnectionPool(
      Supplier<Connection> connector,
      Request.Listener listener,
      int minConnectionCount,
      long silenceTimeoutUs) {
    this.connector = connector;
    this.listener = listener;
    this.minConnectionCount = minConnectionCount;
    this.silenceTimeoutUs = silenceTimeoutUs;
  }

  void send(Request request) {
    Connection connection = waitingRequests.isEmpty() ? findAvailableConnection() : null;
    if (connection != null) {
      connection.send(request);
    } else if (waitingRequests.size() < MAX_WAITING_COUNT) {
      waitingRequests.add(request);
    } else {
      listener.handleFailure(
          request, Failure.NOT_SENT, "Not sent: too many requests wait for a connection");
    }
  }

  /** Maintains the connections and flushes what this tick has buffered. */
  void finishTick(long nowUs) {
    removeClosedConnections(nowUs);
    sendWaitingRequests(nowUs);
    if (nowUs >= nextConnectAtUs && needsConnection()) {
      connections.add(connector.get());
    }
    if (nowUs >= nextTimeoutScanAtUs) {
      nextTimeoutScanAtUs = nowUs + TIMEOUT_SCAN_INTERVAL_US;
      connections.forEach(connection -> connection.cancelOverdueRequests(nowUs));
    }
    connections.forEach(Connection::flush);
    currentIndex = connections.isEmpty() ? 0 : (currentIndex + 1) % connections.size();
  }

  boolean isConnected() {
    return findAvailableConnection() != null;
  }

  int getConnectionCount() {
    return connections.size();
  }

  String getLastCloseReason() {
    return lastCloseReason;
  }

  void close(String reason) {
    connections.forEach(connection -> connection.close(Failure.TIMEOUT, reason));
    while (!waitingRequests.isEmpty()) {
      listener.handleFailure(waitingRequests.remove(), Failure.CONNECT_FAILED, reason);
    }
  }

  private boolean needsConnection() {
    int usableCount = 0;
    boolean hasCapacity = false;
    for (Connection connection : connections) {
      usableCount += connection.isExpiring() ? 0 : 1;
      hasCapacity = hasCapacity || connection.isConnecting() || connection.hasFreeStream();
    }
    return usableCount < minConnectionCount
        || (!hasCapacity && usableCount < minConnectionCount + MAX_EXTRA_CONNECTION_COUNT);
  }

  private void removeClosedConnections(long nowUs) {
    for (int index = connections.size() - 1; index >= 0; index--) {
      Connection connection = connections.get(index);
      connection.checkLiveness(nowUs, silenceTimeoutUs);
      String closeReason = connection.getCloseReason();
      if (closeReason != null) {
        connections.remove(index);
        lastCloseReason = closeReason;
        if (!connection.wasEstablished()) {
          nextConnectAtUs = nowUs + RECONNECT_DELAY_US;
        }
      }
    }
  }

  private void sendWaitingRequests(long nowUs) {
    while (!waitingRequests.isEmpty()) {
      Connection connection = findAvailableConnection();
      if (connection != null) {
        connection.send(waitingRequests.remove());
      } else if (nowUs - waitingRequests.element().sentAtUs > WAIT_TIMEOUT_US) {
        listener.handleFailure(
            waitingRequests.remove(), Failure.CONNECT_FAILED, "Not sent: no connection available");
      } else {
        return;
      }
    }
  }

  private @Nullable Connection findAvailableConnection() {
    for (int offset = 0; offset < connections.size(); offset++) {
      int index = (currentIndex + offset) % connections.size();
      if (connections.get(index).canSend()) {
        currentIndex = index;
        return connections.get(index);
      }
    }
    return null;
  }
}
