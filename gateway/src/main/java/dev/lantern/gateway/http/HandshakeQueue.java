package dev.lantern.gateway.http;

import dev.lantern.common.fairness.FairQueue;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that wait for their TLS handshake to start. In a burst beyond the capacity, some
 * then finish promptly, and not all of them late. Thread-safe, and never used by a worker loop.
 *
 * <p>The newest connection goes first. Its checkout can still succeed, and a load balancer whose
 * health check timed out would cause the next burst by closing every connection.
 *
 * <p>Every second start goes to the client addresses in turn, so that one address's flood cannot
 * take all handshakes.
 *
 * @param <C> the type of a connection
 */
final class HandshakeQueue<C extends HandshakeQueue.Entry> {
  /** What the order depends on. */
  interface Entry {
    /** Returns the client's {@link AddressLimiter#getPrefix}. */
    long getPrefix();

    long getAcceptNanos();
  }

  private final SequencedSet<C> connections = new LinkedHashSet<>();

  /** Each of these addresses has one entry in {@link #prefixes}. */
  private final Map<Long, SequencedSet<C>> connectionsByPrefix = new HashMap<>();

  private final FairQueue<Long> prefixes = new FairQueue<>(/* burstCost= */ 1);
  private boolean isFairTurn;

  synchronized int getSize() {
    return connections.size();
  }

  synchronized void addConnection(C connection) {
    long prefix = connection.getPrefix();
    if (!connectionsByPrefix.containsKey(prefix)) {
      prefixes.addItem(prefix, 1, prefix);
    }
    connectionsByPrefix.computeIfAbsent(prefix, _ -> new LinkedHashSet<>()).add(connection);
    connections.add(connection);
  }

  /** Removes the connection whose handshake starts next, if any waits. */
  synchronized @Nullable C pollNext() {
    if (connections.isEmpty()) {
      return null;
    }
    isFairTurn = !isFairTurn;
    C next = isFairTurn ? findFairConnection() : connections.getLast();
    var _ = tryRemove(next);
    return next;
  }

  /** Removes the oldest connection, if it was accepted at or before {@code latestNanos}. */
  synchronized @Nullable C pollOldest(long latestNanos) {
    if (connections.isEmpty() || connections.getFirst().getAcceptNanos() - latestNanos > 0) {
      return null;
    }
    C oldest = connections.getFirst();
    var _ = tryRemove(oldest);
    return oldest;
  }

  /** Returns false if {@code connection} has already left the queue. */
  synchronized boolean tryRemove(C connection) {
    if (!connections.remove(connection)) {
      return false;
    }
    Objects.requireNonNull(connectionsByPrefix.get(connection.getPrefix())).remove(connection);
    if (connections.isEmpty()) {
      connectionsByPrefix.clear();
      while (!prefixes.isEmpty()) {
        prefixes.removeFirst();
      }
      prefixes.forgetUsage();
    }
    return true;
  }

  /** Counts the connections that were accepted from {@code startNanos} to {@code endNanos}. */
  synchronized int countAcceptedBetween(long startNanos, long endNanos) {
    int count = 0;
    for (C connection : connections.reversed()) {
      if (connection.getAcceptNanos() - startNanos < 0) {
        break;
      }
      count += connection.getAcceptNanos() - endNanos <= 0 ? 1 : 0;
    }
    return count;
  }

  /** Returns the newest connection of the address whose turn it is. */
  private C findFairConnection() {
    while (true) {
      long prefix = prefixes.removeFirst();
      SequencedSet<C> candidates = Objects.requireNonNull(connectionsByPrefix.get(prefix));
      if (!candidates.isEmpty()) {
        prefixes.addItem(prefix, 1, prefix);
        return candidates.getLast();
      }
      connectionsByPrefix.remove(prefix);
    }
  }
}
