package dev.lantern.gateway.http;

/** One client connection after protocol negotiation. Belongs to one event loop. */
interface MerchantConnection {
  /** Refuses requests and closes the connection as the timeouts of {@link HttpLimits} require. */
  void enforceTimeouts(long nowNanos, long idleTimeoutNanos);

  /** Returns for how long the connection has had no request, not even a partial one. */
  long getIdleNanos(long nowNanos);

  /** Returns an upper estimate of the memory that the codec holds outside of exchanges. */
  long getRetainedBytes();

  /** Returns whether {@link ReadScheduler} is serving this connection last. */
  default boolean isThrottled() {
    return false;
  }

  /**
   * Tells the client to open a new connection, while still serving what it has already sent.
   * Returns false if that was done before.
   */
  boolean announceClose();

  /**
   * Makes the next response the last one, if the protocol cannot tell an idle client to reconnect.
   * Returns false if it can.
   */
  default boolean retire() {
    return false;
  }

  /** Accepts no more requests, and closes the connection after the last open one is answered. */
  void closeWhenIdle();
}
