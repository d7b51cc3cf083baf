package dev.lantern.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The limits that the merchant server enforces on clients.
 *
 * @param maxConnectionCount connections of the process beyond this are closed before the handshake
 * @param maxBufferedBytesPerLoop bounds what one event loop holds of partly received requests,
 *     unread responses and codec state, and again what its handshakes hold
 * @param receiveTimeout bounds the time from a request's first byte to its last
 * @param sendTimeout bounds the time that a client may take to read a response
 * @param idleTimeout closes a connection that has no open request
 */
public record HttpLimits(
    int maxConnectionCount,
    long maxBufferedBytesPerLoop,
    Duration receiveTimeout,
    Duration sendTimeout,
    Duration idleTimeout) {
  /** Fits the largest valid metadata when every character is percent-encoded UTF-8. */
  public static final int MAX_BODY_BYTES = 256 * 1024;

  public static final int MAX_HEADER_BYTES = 16 * 1024;
  public static final int MAX_STREAMS_PER_CONNECTION = 16_384;

  /** Bounds the partly received requests and unsent responses of one connection. */
  static final int MAX_BUFFERED_BYTES_PER_CONNECTION = 32 * 1024 * 1024;

  /** The objects of an idle HTTP/1.1 connection, rounded up. */
  private static final int HEAP_BYTES_PER_CONNECTION = 4 * 1024;

  /**
   * Returns the limits for a process with {@code loopCount} loops. Connections get an eighth of the
   * heap, and their buffers and their handshakes a sixth each. Peers and acquirers keep a fifth of
   * the open-file limit.
   */
  public static HttpLimits createDefaults(int loopCount) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long fileLimit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return new HttpLimits(
        (int) Math.min(heapBytes / 8 / HEAP_BYTES_PER_CONNECTION, fileLimit / 5 * 4),
        heapBytes / 6 / loopCount,
        Duration.ofSeconds(10),
        Duration.ofSeconds(30),
        Duration.ofMinutes(5));
  }

  /**
   * Returns the bound on a TLS handshake. A busy client is late several times in one: it has to
   * notice that it is connected, and to send two flights, or three after a HelloRetryRequest.
   */
  Duration getHandshakeTimeout() {
    return receiveTimeout.multipliedBy(3);
  }
}
