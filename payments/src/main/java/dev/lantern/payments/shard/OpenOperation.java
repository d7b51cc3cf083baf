package dev.lantern.payments.shard;

import dev.lantern.payments.proto.Operation;

/** A committed intent that had no outcome when this replica applied or restored it. */
public final class OpenOperation {
  private final Operation intent;
  private long appliedNanos;
  private boolean isDecided;

  OpenOperation(Operation intent, long appliedNanos) {
    this.intent = intent;
    this.appliedNanos = appliedNanos;
  }

  public Operation getIntent() {
    return intent;
  }

  /**
   * Returns the monotonic time at which this process first held the committed intent, or its latest
   * renewal. The attempt's send deadline ends less than {@code Operations.SEND_DEADLINE_NANOS}
   * later.
   */
  public long getAppliedNanos() {
    return appliedNanos;
  }

  /** Returns whether it has been decided or deferred since. */
  public boolean isDecided() {
    return isDecided;
  }

  void recordRenewal(long nowNanos) {
    appliedNanos = nowNanos;
  }

  void markDecided() {
    isDecided = true;
  }
}
