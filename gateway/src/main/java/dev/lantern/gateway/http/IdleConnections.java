package dev.lantern.gateway.http;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One loop's connections that have been idle for long enough to give their slots to new ones.
 * HTTP/1.1 cannot announce such a close, so none is closed until its slot is needed. Methods run on
 * the loop unless they say otherwise.
 */
final class IdleConnections {
  private final Executor loop;
  private final AtomicInteger pendingEvictionCount = new AtomicInteger();
  private final long minIdleNanos;

  /** Approximately the longest idle first. */
  private final SequencedSet<MerchantConnection> connections = new LinkedHashSet<>();

  private volatile int count;

  IdleConnections(Executor loop, Duration minIdleTime) {
    this.loop = loop;
    this.minIdleNanos = minIdleTime.toNanos();
  }

  /** Returns the number of connections as of their last sweep, on any thread. */
  int getCount() {
    return count;
  }

  /** Returns the number of evictions that the loop has yet to run, on any thread. */
  int getPendingEvictionCount() {
    return pendingEvictionCount.get();
  }

  /** Returns how many more evictions would find a connection, on any thread. */
  int getEvictableCount() {
    return count - pendingEvictionCount.get();
  }

  /** Callable from any thread. */
  void requestEviction() {
    pendingEvictionCount.incrementAndGet();
    loop.execute(() -> {
      evictConnection();
      pendingEvictionCount.decrementAndGet();
    });
  }

  void updateConnection(MerchantConnection connection, long nowNanos) {
    if (connection.getIdleNanos(nowNanos) > minIdleNanos) {
      connections.add(connection);
      count = connections.size();
    } else {
      removeConnection(connection);
    }
  }

  void removeConnection(MerchantConnection connection) {
    if (connections.remove(connection)) {
      count = connections.size();
    }
  }

  /** Closes the connection that has been idle longest. */
  private void evictConnection() {
    long nowNanos = System.nanoTime();
    while (!connections.isEmpty()) {
      MerchantConnection connection = connections.getFirst();
      removeConnection(connection);
      // This reads the socket first, and keeps a connection whose request has already arrived.
      connection.enforceTimeouts(nowNanos, minIdleNanos);
      if (connection.getIdleNanos(nowNanos) > minIdleNanos) {
        return;
      }
    }
  }
}
