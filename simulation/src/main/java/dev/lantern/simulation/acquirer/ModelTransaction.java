package dev.lantern.simulation.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;

/** One authorization or refund request that a {@link ModelAcquirer} received, and its fate. */
public final class ModelTransaction {
  final long id;
  final AcquirerOperation operation;
  final long receivedAtMs;
  final long visibleAtMs;
  final boolean isApproved;
  TransactionKind kind;
  long amount;
  long originalId;
  long captureReference;
  boolean isReversed;
  boolean hasStoredCredential;
  private boolean isRemainderReleased;

  long batchId;
  long capturedAtMs;
  long settledAtMs;
  boolean isSettledByClose;
  boolean isDelayed;
  String cardNumber = "";

  ModelTransaction(
      long id,
      AcquirerOperation operation,
      TransactionKind kind,
      boolean isApproved,
      long receivedAtMs,
      long visibleAtMs) {
    this.id = id;
    this.operation = operation;
    this.kind = kind;
    this.isApproved = isApproved;
    this.receivedAtMs = receivedAtMs;
    this.visibleAtMs = visibleAtMs;
    this.amount = operation.getAmount();
  }

  public long getId() {
    return id;
  }

  public TransactionKind getKind() {
    return kind;
  }

  public long getAmount() {
    return amount;
  }

  /** Makes the acquirer count and settle {@code amount} in place of the requested one. */
  public void setAmount(long amount) {
    this.amount = amount;
  }

  /** Returns the id of the charge that a refund applies to. */
  public long getOriginalId() {
    return originalId;
  }

  public long getReference() {
    return operation.getReference();
  }

  /** Returns 0 unless the transaction was captured. */
  public long getCaptureReference() {
    return captureReference;
  }

  /** Returns whether {@code reference} is that of the request or of its capture. */
  public boolean hasReference(long reference) {
    return reference != 0 && (reference == getReference() || reference == captureReference);
  }

  /** Returns the empty string for a refund. */
  public String getCardNumber() {
    return cardNumber;
  }

  /** Returns whether a cut held the request in the network. */
  public boolean isDelayed() {
    return isDelayed;
  }

  /** Returns the time of the capture, or else that of the request. */
  public long getLastCallAtMs() {
    return Math.max(receivedAtMs, capturedAtMs);
  }

  /** Returns 0 until a closed batch holds the transaction. */
  public long getBatchId() {
    return batchId;
  }

  public long getSettledAtMs() {
    return settledAtMs;
  }

  public long getReceivedAtMs() {
    return receivedAtMs;
  }

  /** Returns whether the transaction was approved and has not been reversed. */
  public boolean isLive() {
    return isApproved && !isReversed;
  }

  public boolean isReversed() {
    return isReversed;
  }

  public boolean isSettled() {
    return settledAtMs != 0;
  }

  /** Returns whether the processor's close settled the transaction, and not a host's cutoff. */
  public boolean isSettledByClose() {
    return isSettledByClose;
  }

  void markSettled(long nowMs) {
    if (settledAtMs == 0) {
      settledAtMs = nowMs;
    }
  }

  /** Each key has a card number of its own, or a saved card and an amount of its own. */
  public String identifyKey() {
    return hasStoredCredential ? getCardNumber() + " " + operation.getAmount() : getCardNumber();
  }

  /** Returns whether a partial reversal has released what the capture left. */
  public boolean isRemainderReleased() {
    return isRemainderReleased;
  }

  Status releaseRemainder(long remainingAmount) {
    if (kind != TransactionKind.TRANSACTION_KIND_CAPTURE || amount != remainingAmount) {
      return Status.REJECTED;
    }
    isRemainderReleased = true;
    return Status.MATCHED;
  }

  AcquirerTransaction toReportItem() {
    return AcquirerTransaction.newBuilder()
        .setKind(kind)
        .setReference(operation.getReference())
        .setTransactionId(id)
        .setAmount(amount)
        .setCurrency(operation.getCurrency())
        .setIsSettled(isSettled())
        .build();
  }

  @Override
  public String toString() {
    return "%s id=%d reference=%d amount=%d receivedAtMs=%d reversed=%b batch=%d settledAtMs=%d"
        .formatted(
            kind,
            id,
            operation.getReference(),
            amount,
            receivedAtMs,
            isReversed,
            batchId,
            settledAtMs);
  }
}
