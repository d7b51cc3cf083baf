package dev.lantern.sandbox.acquirer;

/**
 * One of a simulator's own records. A number that does not apply to the type is 0.
 *
 * @param reference the reference in the request; for a settled capture, the authorization's
 * @param transactionId the acquirer's id of this authorization, capture or refund, or that of the
 *     transaction which was reversed or settled
 * @param originalTransactionId the authorization that a capture or a refund names
 * @param approved false also for a request that was deduplicated or blocked
 * @param partial a reversal that released only {@code amount}, the remainder of a capture
 * @param fault {@code rejected} or {@code server_error} if a fault prevented processing, or empty
 * @param respondedAtMs 0 if no response was sent
 */
public record AcquirerEvent(
    Type type,
    String acquirer,
    long reference,
    long transactionId,
    long originalTransactionId,
    long amount,
    String currency,
    boolean approved,
    boolean authorizationOnly,
    boolean matched,
    boolean partial,
    boolean rateLimited,
    String fault,
    long batchId,
    long receivedAtMs,
    long respondedAtMs,
    CardUse cardUse) {

  /** The order is part of the record file's format. */
  public enum Type {
    AUTHORIZATION,
    CAPTURE,
    REFUND,
    INQUIRY,
    REVERSAL,
    SETTLED,
    REFUND_SETTLED,
    BATCH_CLOSED,
    /** The acquirer withheld {@code amount} for a chargeback of {@code transactionId}. */
    DISPUTE,
    /** It returned that amount. */
    DISPUTE_REVERSAL,
    DISPUTE_LOST
  }
}
