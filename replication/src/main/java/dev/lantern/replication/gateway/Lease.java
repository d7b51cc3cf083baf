package dev.lantern.replication.gateway;

import java.util.function.LongSupplier;

/**
 * A gateway's right to contact acquirers and to return approvals (E1). Any thread may read it, for
 * one volatile load and one clock read.
 *
 * <p>Check it in the same event loop task as the action that it permits: a gateway acknowledges a
 * revocation once every loop has finished the task that it was running.
 */
public final class Lease {
  /** The value of {@link #getValidEpoch} without a lease. Epochs start at 1. */
  public static final long NO_EPOCH = 0;

  private record Grant(long epoch, long expiryNanos) {}

  private static final Grant NO_GRANT = new Grant(NO_EPOCH, 0);

  private final LongSupplier monotonicClock;
  private volatile Grant grant = NO_GRANT;

  /** Creates a lease that is not held. {@code monotonicClock} returns nanoseconds. */
  public Lease(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Returns the epoch of the unexpired lease, or {@link #NO_EPOCH}. */
  public long getValidEpoch() {
    Grant current = grant;
    return monotonicClock.getAsLong() - current.expiryNanos() < 0 ? current.epoch() : NO_EPOCH;
  }

  /** Returns whether the gateway holds an unexpired lease of exactly {@code epoch}. */
  public boolean isValid(long epoch) {
    return epoch != NO_EPOCH && getValidEpoch() == epoch;
  }

  /** Holds the lease of {@code epoch} until {@code expiryNanos}. Only one thread may write. */
  public void renew(long epoch, long expiryNanos) {
    grant = new Grant(epoch, expiryNanos);
  }

  /** Ends the lease now. Only one thread may write. */
  public void release() {
    grant = NO_GRANT;
  }
}
