package dev.lantern.acquirer.http;

/**
 * The number of requests after which a server ends each connection, as learned from its GOAWAY
 * frames. A request that crosses the frame is dropped and never repeated (P1), so later connections
 * stop at that number. Shared by one loop's connections to one acquirer.
 */
public final class RequestLimit {
  private int previousRequestCount;
  private int maxRequestCount = Integer.MAX_VALUE;

  /**
   * Takes a count for the limit if it repeats and has cost a request. A reload or an idle timeout
   * ends a connection at any count.
   */
  void recordGoAway(int processedRequestCount, int sentRequestCount) {
    if (processedRequestCount > 0
        && processedRequestCount == previousRequestCount
        && sentRequestCount > processedRequestCount) {
      maxRequestCount = processedRequestCount;
    }
    previousRequestCount = processedRequestCount;
  }

  boolean isReached(int requestCount) {
    return requestCount >= maxRequestCount;
  }

  boolean isNear(int requestCount) {
    return requestCount > maxRequestCount / 2;
  }
}
