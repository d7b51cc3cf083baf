package dev.lantern.payments.batch;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;

/** The ledger's operations in the terms of an acquirer's batches and reports. */
public final class Transactions {
  /**
   * The shard that holds what belongs to no payment: close requests, fees, and references that name
   * no shard. A close starts at this shard and ends at it, so its state alone shows the progress.
   */
  public static final int HOME_SHARD = 1;

  private Transactions() {}

  /** Returns the shard that is responsible for {@code reference}, whoever issued it. */
  public static int getShard(long reference, int shardCount) {
    int shard = References.getShard(reference);
    return shard >= 1 && shard <= shardCount ? shard : HOME_SHARD;
  }

  public static ExceptionKey createKey(String acquirer, ExceptionKind kind, long subject) {
    return ExceptionKey.newBuilder()
        .setAcquirer(acquirer)
        .setKind(kind)
        .setSubject(subject)
        .build();
  }

  /** Returns the idempotency key of an attempt, from 1, to refund a stray charge. */
  public static ByteString createRefundKey(String acquirer, long transactionId, int attemptNumber) {
    return ByteString.copyFromUtf8(
        "stray-" + acquirer + "-" + Long.toUnsignedString(transactionId) + "-" + attemptNumber);
  }

  public static TransactionKind getKind(OperationKind kind) {
    if (Operations.isRefund(kind)) {
      return TransactionKind.TRANSACTION_KIND_REFUND;
    }
    return switch (kind) {
      case AUTHORIZATION -> TransactionKind.TRANSACTION_KIND_AUTHORIZATION;
      case CAPTURE -> TransactionKind.TRANSACTION_KIND_CAPTURE;
      default -> TransactionKind.TRANSACTION_KIND_SALE;
    };
  }

  /** Returns the kind of the request that the acquirer gets for {@code operation}. */
  public static TransactionKind getSentKind(Operation operation) {
    return operation.getIsCapturedSeparately()
        ? TransactionKind.TRANSACTION_KIND_AUTHORIZATION
        : getKind(operation.getKind());
  }

  public static boolean isRefund(AcquirerTransaction transaction) {
    return transaction.getKind() == TransactionKind.TRANSACTION_KIND_REFUND;
  }

  /** Returns what the acquirer owes for {@code transaction}: negative for a refund. */
  public static long getSignedAmount(AcquirerTransaction transaction) {
    return isRefund(transaction) ? -transaction.getAmount() : transaction.getAmount();
  }

  /** Returns the line of an approved operation. A capture appears under its authorization. */
  public static AcquirerTransaction toTransaction(Operation operation) {
    boolean isCapture = operation.getKind() == OperationKind.CAPTURE;
    return AcquirerTransaction.newBuilder()
        .setKind(getKind(operation.getKind()))
        .setReference(isCapture ? operation.getPaymentReference() : operation.getReference())
        .setTransactionId(
            isCapture
                ? operation.getOriginalTransactionId()
                : operation.getDecision().getTransactionId())
        .setTransactionText(
            isCapture
                ? operation.getOriginalTransactionText()
                : operation.getDecision().getTransactionText())
        .setAmount(operation.getAmount())
        .setCurrency(operation.getCurrency())
        .build();
  }

  /**
   * Returns a 64-bit hash of the fields that the ledger and a report must agree on. Checkpoints
   * store sums of it, so it is part of the storage format.
   */
  public static long computeHash(AcquirerTransaction transaction) {
    long hash = mixBits(transaction.getReference());
    hash = mixBits(hash + transaction.getTransactionId());
    hash = mixBits(hash + getSignedAmount(transaction));
    return mixBits(hash + transaction.getCurrency().hashCode());
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
