package dev.lantern.gateway.http;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Connections of one loop that give their slots to new ones. Callable from any thread. */
abstract class EvictableConnections {
  private final Executor loop;
  private final AtomicInteger pendingEvictionCount = new AtomicInteger();

  EvictableConnections(Executor loop) {
    this.loop = loop;
  }

  /** Returns the number of connections, including those whose eviction is pending. */
  abstract int getCount();

  /** Closes the least valuable connection, if there still is one. Runs on the loop. */
  abstract void evictConnection();

  /** Returns the number of evictions that the loop has yet to run. */
  final int getPendingEvictionCount() {
    return pendingEvictionCount.get();
  }

  /** Returns how many more evictions would find a connection. */
  final int getEvictableCount() {
    return getCount() - pendingEvictionCount.get();
  }

  final void requestEviction() {
    pendingEvictionCount.incrementAndGet();
    loop.execute(() -> {
      evictConnection();
      pendingEvictionCount.decrementAndGet();
    });
  }
}
