package dev.lantern.gateway.http;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps one client address from taking every connection of the process. Thread-safe.
 *
 * <p>A fixed limit would refuse a flash sale, or a load balancer that proxies every merchant. So an
 * address may hold a multiple of the connections that are still free: 97% of all if it is alone.
 * The addresses with the most are then refused first, and one with few only when none is free.
 */
final class AddressLimiter {
  private static final long CONNECTIONS_PER_FREE_CONNECTION = 32;

  private final Map<Long, Integer> countsByPrefix = new ConcurrentHashMap<>();

  /** Counts a connection from {@code address}, or returns false if it has its share. */
  boolean tryAddConnection(InetAddress address, int freeCount) {
    long prefix = getPrefix(address);
    if (countsByPrefix.getOrDefault(prefix, 0) >= CONNECTIONS_PER_FREE_CONNECTION * freeCount) {
      return false;
    }
    countsByPrefix.merge(prefix, 1, Integer::sum);
    return true;
  }

  void removeConnection(InetAddress address) {
    countsByPrefix.computeIfPresent(getPrefix(address), (_, count) -> count > 1 ? count - 1 : null);
  }

  /** One IPv6 host can use every address of its /64. */
  private static long getPrefix(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.remaining() == Integer.BYTES ? bytes.getInt() : bytes.getLong();
  }
}
