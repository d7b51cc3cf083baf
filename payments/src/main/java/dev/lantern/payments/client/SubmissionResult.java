package dev.lantern.payments.client;

import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Rejection;

/** What a gateway may tell the merchant about a submitted operation. */
public sealed interface SubmissionResult {
  /**
   * The committed outcome. Every result for the key has an equal {@code view}.
   *
   * @param acquirerMicros the acquirer's share of the latency; 0 if this request called none
   */
  record Completed(OperationView view, boolean isReplay, long acquirerMicros)
      implements SubmissionResult {}

  /** The operation exists and has no outcome yet. */
  record Pending(OperationView view) implements SubmissionResult {}

  /** The request is invalid for the key or the payment. */
  record Rejected(Rejection rejection) implements SubmissionResult {}

  /** The merchant should retry with the same key. The operation may or may not exist. */
  record Unavailable(Reason reason) implements SubmissionResult {}

  /** Why no other result is available. */
  enum Reason {
    NO_LEASE,
    SHARD_TIMEOUT,
    NO_ACQUIRER,
    /** The routing rules, or the merchant's missing ids, exclude every acquirer. */
    NO_ELIGIBLE_ACQUIRER,
    AT_CAPACITY,
    DETAIL_QUOTA,
    RECOVERY_HOLD,
    PAYMENT_BUSY,
    /** The PaymentIntent has changed since the gateway read it. */
    STALE_REVISION,
    /** The request may have arrived before another with its key was rejected (P9). */
    PRECEDES_REJECTION
  }
}
