package dev.lantern.gateway.http;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a few client addresses from taking every connection of the process. Belongs to the
 * accepting thread, apart from the methods of {@link Slot}.
 *
 * <p>A fixed limit would refuse a flash sale, or a load balancer that proxies every merchant. So an
 * address may hold a multiple of the connections that are still free: 97% of all if it is alone.
 * Beyond that, a new connection evicts one of the address with the most connections that have not
 * shown a valid API key. An authenticated connection is never evicted.
 */
final class AddressLimiter {
  private static final long CONNECTIONS_PER_FREE_CONNECTION = 32;

  /** An evicted connection counts until its loop has closed it, so the limit can be exceeded. */
  private static final int MAX_EXCESS_COUNT = 64;

  /** With a lock, a worker loop would wait whenever the low-priority acceptor is preempted. */
  private final Queue<Runnable> slotChanges = new ConcurrentLinkedQueue<>();

  private final Map<Long, Client> clientsByPrefix = new HashMap<>();
  private final NavigableSet<Client> clientsByUnauthenticatedCount =
      new TreeSet<>(
          Comparator.comparingInt((Client client) -> client.unauthenticatedSlots.size())
              .thenComparingLong(client -> client.prefix));

  /**
   * Counts a connection from {@code address}, or returns null if it has its share. {@code
   * onEvicted} must close the connection without blocking.
   */
  @Nullable Slot tryAddConnection(InetAddress address, int freeCount, Runnable onEvicted) {
    while (slotChanges.poll() instanceof Runnable change) {
      change.run();
    }
    long prefix = getPrefix(address);
    Client client = clientsByPrefix.getOrDefault(prefix, new Client(prefix));
    if (client.connectionCount >= CONNECTIONS_PER_FREE_CONNECTION * freeCount
        && (freeCount <= -MAX_EXCESS_COUNT || !tryEvictConnection(client))) {
      return null;
    }
    Slot slot = new Slot(client, onEvicted);
    clientsByPrefix.put(prefix, client);
    clientsByUnauthenticatedCount.remove(client);
    client.connectionCount++;
    client.unauthenticatedSlots.add(slot);
    clientsByUnauthenticatedCount.add(client);
    return slot;
  }

  /**
   * Evicts the newest connection, which is the least likely to carry a request. The factor of two
   * keeps addresses with similar counts from evicting each other in turns.
   */
  private boolean tryEvictConnection(Client newcomer) {
    if (clientsByUnauthenticatedCount.isEmpty()) {
      return false;
    }
    SequencedSet<Slot> slots = clientsByUnauthenticatedCount.last().unauthenticatedSlots;
    if (slots.size() <= 2 * newcomer.unauthenticatedSlots.size() + 1) {
      return false;
    }
    Slot evicted = slots.getLast();
    removeUnauthenticatedSlot(evicted);
    evicted.onEvicted.run();
    return true;
  }

  private void removeUnauthenticatedSlot(Slot slot) {
    Client client = slot.client;
    if (client.unauthenticatedSlots.contains(slot)) {
      clientsByUnauthenticatedCount.remove(client);
      client.unauthenticatedSlots.remove(slot);
      if (!client.unauthenticatedSlots.isEmpty()) {
        clientsByUnauthenticatedCount.add(client);
      }
    }
  }

  private void removeSlot(Slot slot) {
    removeUnauthenticatedSlot(slot);
    if (--slot.client.connectionCount == 0) {
      clientsByPrefix.remove(slot.client.prefix);
    }
  }

  /** One IPv6 host can use every address of its /64. */
  static long getPrefix(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.remaining() == Integer.BYTES ? bytes.getInt() : bytes.getLong();
  }

  /** The connections of one address. */
  private static final class Client {
    private final long prefix;
    private final SequencedSet<Slot> unauthenticatedSlots = new LinkedHashSet<>();
    private int connectionCount;

    private Client(long prefix) {
      this.prefix = prefix;
    }
  }

  /** One counted connection. */
  final class Slot {
    private final Client client;
    private final Runnable onEvicted;
    private boolean isAuthenticated;

    private Slot(Client client, Runnable onEvicted) {
      this.client = client;
      this.onEvicted = onEvicted;
    }

    /** Exempts the connection from eviction. Called on the connection's loop. */
    void markAuthenticated() {
      if (!isAuthenticated) {
        isAuthenticated = true;
        slotChanges.add(() -> removeUnauthenticatedSlot(this));
      }
    }

    /** Called once, when the connection has closed. */
    void release() {
      slotChanges.add(() -> removeSlot(this));
    }
  }
}
