package dev.lantern.acquirer.http;

/**
 * The number of requests after which a server ends each connection, as learned from its GOAWAY
 * frames. A request that crosses the frame must wait for another connection, so later connections
 * stop at that number. Shared by one loop's connections to one acquirer.
 */
public final class RequestLimit {
  /** A draining server ends every connection after its first few requests. */
  private static final int MIN_REQUEST_COUNT = 100;

  private static final int MAX_UNCONFIRMED_COUNT = 3;

  private int previousRequestCount;
  private int maxRequestCount = Integer.MAX_VALUE;

  /** The connections that have stopped at the limit since the server last ended one there. */
  private int unconfirmedCount;

  /**
   * Takes a count for the limit if it repeats and has cost a request. A reload or an idle timeout
   * ends a connection at any count.
   */
  void recordGoAway(int processedRequestCount, int sentRequestCount) {
    if (processedRequestCount >= MIN_REQUEST_COUNT
        && processedRequestCount == previousRequestCount
        && sentRequestCount > processedRequestCount) {
      maxRequestCount = processedRequestCount;
    }
    if (processedRequestCount == maxRequestCount) {
      unconfirmedCount = 0;
    }
    previousRequestCount = processedRequestCount;
  }

  /** Takes a connection's request count after each request. Forgets a limit that has ended. */
  void recordRequest(int requestCount) {
    if (requestCount == maxRequestCount && ++unconfirmedCount > MAX_UNCONFIRMED_COUNT) {
      maxRequestCount = Integer.MAX_VALUE;
    }
  }

  boolean isReached(int requestCount) {
    return requestCount >= maxRequestCount;
  }

  boolean isNear(int requestCount) {
    return requestCount > maxRequestCount / 2;
  }
}
