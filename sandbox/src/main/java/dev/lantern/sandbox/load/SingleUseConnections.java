package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Sends each request on a new TLS connection, as a merchant without a connection pool does. */
final class SingleUseConnections {
  private static final int MAX_CONNECTION_COUNT = 2_000;

  private static final class Entry {
    final Connection connection;
    final Request request;
    boolean isSent;

    Entry(Connection connection, Request request) {
      this.connection = connection;
      this.request = request;
    }
  }

  private final Supplier<Connection> connector;
  private final Request.Listener listener;
  private final long silenceTimeoutUs;
  private final List<Entry> entries = new ArrayList<>();

  SingleUseConnections(
      Supplier<Connection> connector, Request.Listener listener, long silenceTimeoutUs) {
    this.connector = connector;
    this.listener = listener;
    this.silenceTimeoutUs = silenceTimeoutUs;
  }

  void send(Request request) {
    if (entries.size() < MAX_CONNECTION_COUNT) {
      entries.add(new Entry(connector.get(), request));
    } else {
      listener.handleFailure(
          request, Failure.NOT_SENT, "Not sent: too many single-use connections");
    }
  }

  void finishTick(long nowUs) {
    entries.removeIf(entry -> advanceEntry(entry, nowUs));
  }

  void close(String reason) {
    entries.forEach(entry -> entry.connection.close(Failure.TIMEOUT, reason));
    finishTick(0);
  }

  /** Returns true when the entry's request has ended and its connection is closed. */
  private boolean advanceEntry(Entry entry, long nowUs) {
    Connection connection = entry.connection;
    if (!entry.isSent && connection.canSend()) {
      entry.isSent = true;
      connection.send(entry.request);
    } else if (entry.isSent && connection.isIdle()) {
      connection.close(Failure.NO_FAILURE, "Request completed");
    }
    connection.checkLiveness(nowUs, silenceTimeoutUs);
    connection.flush();
    String closeReason = connection.getCloseReason();
    if (closeReason != null && !entry.isSent) {
      listener.handleFailure(entry.request, Failure.CONNECT_FAILED, "Not sent: " + closeReason);
    }
    return closeReason != null;
  }
}
