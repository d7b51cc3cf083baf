package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.VoidQueue;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.GetRefundVoidStatus;
import dev.lantern.payments.settlement.proto.RefundVoidStatus;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.ShardState;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Raises an exception for each void and capture that cannot finish, closes it if they do, and lets
 * an operator state their result (S6). These exist only in the current cluster format.
 */
public record StuckItems(ShardState shard, VoidQueue voids, ExceptionTable exceptions) {
  private static final int VOIDED_REFUND_COUNT_TO_REPORT = 5;

  /** Five attempts that each stay in doubt this long would delay the exception too much. */
  private static final long VOIDED_ATTEMPT_AGE_TO_REPORT_MS = TimeUnit.MINUTES.toMillis(4);

  /** Observes {@code result} after the void queue has applied it. */
  public void recordVoidResult(VoidResult result) {
    VoidEntry entry = result.getEntry();
    Operation operation = shard.findOperation(entry.getReference());
    if (result.getStatus() == VoidResult.Status.REFUSED) {
      if (findVoid(createKey(entry)).isPresent()) {
        raiseException(
            SettlementException.newBuilder()
                .setKey(createKey(entry))
                .setBatchId(entry.getBatchId())
                .setTransaction(toTransaction(entry, operation))
                .setRefundReference(operation == null ? 0 : operation.getParentReference()));
      }
      return;
    }
    if (operation != null && exceptions.findException(createKey(entry)) == null) {
      reportSlowRefund(operation, entry.getBatchId());
    }
    boolean isTooLate = result.getStatus() == VoidResult.Status.ALREADY_SETTLED;
    exceptions.closeException(createKey(entry), isTooLate ? Remedy.VOID_TOO_LATE : Remedy.VOIDED);
    if (isTooLate && operation != null && operation.getKind() == OperationKind.STRAY_REFUND) {
      shard
          .getStorage()
          .putEntry(SettlementKeys.createPaidRefundKey(entry.getReference()), new byte[0]);
    }
  }

  public RefundVoidStatus readRefundVoidStatus(GetRefundVoidStatus request) {
    long reference = request.getReference();
    return RefundVoidStatus.newBuilder()
        .setIsUnconfirmed(
            voids.getEntries().stream()
                .anyMatch(entry -> entry.getReference() == reference && !entry.getIsWatched()))
        .setIsPaid(
            shard.getStorage().findEntry(SettlementKeys.createPaidRefundKey(reference)) != null)
        .build();
  }

  /** Observes an attempt that leaves its capture in doubt. */
  public void recordUnresolvedCapture(Operation attempt) {
    if (Attempts.hasParent(attempt) || shard.hasFormat3()) {
      raiseException(createKey(attempt), attempt.getBatchId(), Transactions.toTransaction(attempt));
    }
  }

  /** Reopens the exception that the rejected {@code attempt} of a pending refund has closed. */
  public void recordRejectedRefund(Operation attempt) {
    Operation refund = shard.getDeferredOperations().findOperation(attempt.getParentReference());
    if (shard.hasFormat3()
        && refund != null
        && refund.getDeferral().getVoidedCount() >= VOIDED_REFUND_COUNT_TO_REPORT) {
      raiseException(
          createRefundKey(refund), attempt.getBatchId(), Transactions.toTransaction(refund));
    }
  }

  /** Returns whether only a result for the exception with {@code key} ends a pending operation. */
  public boolean hasPendingOperation(ExceptionKey key) {
    if (!shard.hasFormat3()) {
      return false;
    }
    Optional<Long> reference =
        switch (key.getKind()) {
          case CAPTURE_UNRESOLVED, REFUND_UNRESOLVED -> Optional.of(key.getSubject());
          case VOID_REFUSED ->
              findVoid(key)
                  .filter(entry -> entry.getKind() == TransactionKind.TRANSACTION_KIND_REFUND)
                  .map(VoidEntry::getReference);
          default -> Optional.empty();
        };
    return reference
        .map(shard::findOperation)
        .map(attempt ->
            Attempts.hasParent(attempt)
                ? shard.findOperation(attempt.getParentReference())
                : attempt)
        .filter(operation -> operation.getOutcome() == Outcome.PENDING)
        .isPresent();
  }

  /**
   * Observes the acquirer's decision or rejection of a capture.
   *
   * @param precedesGap a lost history may have captured the payment, which a rejection conceals
   */
  public void recordCaptureDecision(Operation attempt, boolean precedesGap) {
    if (precedesGap && Attempts.hasParent(attempt) && attempt.getOutcome() == Outcome.DECLINED) {
      raiseException(createKey(attempt), attempt.getBatchId(), Transactions.toTransaction(attempt));
    } else if (Attempts.hasParent(attempt)) {
      exceptions.closeException(createKey(attempt), Remedy.RESOLVED);
    }
  }

  /**
   * Observes the outcome of a repeated attempt of a refund, before its parent is updated.
   *
   * @param precedesGap a lost history may have told the merchant that a voided attempt succeeded
   */
  public void recordRefundDecision(Operation attempt, boolean precedesGap) {
    Operation refund =
        Attempts.hasParent(attempt) ? shard.findOperation(attempt.getParentReference()) : null;
    if (refund == null) {
      return;
    }
    ExceptionKey key = createRefundKey(refund);
    if (precedesGap
        && attempt.getOutcome() == Outcome.DECLINED
        && refund.getDeferral().getVoidedCount() > 0) {
      raiseException(key, attempt.getBatchId(), Transactions.toTransaction(refund));
    } else if (attempt.getOutcome() == Outcome.APPROVED
        || attempt.getOutcome() == Outcome.DECLINED) {
      exceptions.closeException(key, Remedy.RESOLVED);
    } else if (attempt.getOutcome() == Outcome.VOIDED
        && refund.getDeferral().getVoidedCount() + 1 >= VOIDED_REFUND_COUNT_TO_REPORT) {
      raiseException(key, attempt.getBatchId(), Transactions.toTransaction(refund));
    }
  }

  /** Reports the pending refund of an {@code attempt} whose void has been confirmed very late. */
  private void reportSlowRefund(Operation attempt, long batchId) {
    if (!shard.hasFormat3()
        || attempt.getKind() != OperationKind.REFUND
        || shard.getJournalTimeMs() - attempt.getCreatedAtMs() < VOIDED_ATTEMPT_AGE_TO_REPORT_MS) {
      return;
    }
    long reference =
        Attempts.hasParent(attempt) ? attempt.getParentReference() : attempt.getReference();
    Operation refund = shard.getDeferredOperations().findOperation(reference);
    if (refund != null && refund.getDeferral().getVoidedCount() > 0) {
      raiseException(createRefundKey(refund), batchId, Transactions.toTransaction(refund));
    }
  }

  /** Returns the queued void that the VOID_REFUSED exception with {@code key} concerns. */
  public Optional<VoidEntry> findVoid(ExceptionKey key) {
    return voids.getEntries().stream().filter(entry -> isSubject(entry, key)).findFirst();
  }

  private void raiseException(ExceptionKey key, long batchId, AcquirerTransaction transaction) {
    raiseException(
        SettlementException.newBuilder()
            .setKey(key)
            .setBatchId(batchId)
            .setTransaction(transaction));
  }

  private void raiseException(SettlementException.Builder exception) {
    SettlementException existing = exceptions.findException(exception.getKey());
    // An operator who has closed the exception is told again only about a pending operation.
    if (existing == null
        || existing.getRemedy() != Remedy.NO_REMEDY
        || (existing.getIsClosed() && hasPendingOperation(existing.getKey()))) {
      exceptions.raiseException(exception);
    }
  }

  private static AcquirerTransaction toTransaction(VoidEntry entry, @Nullable Operation operation) {
    boolean isKnown = operation != null && operation.getKind() != OperationKind.TOMBSTONE;
    return AcquirerTransaction.newBuilder()
        .setKind(entry.getKind())
        .setReference(entry.getReference())
        .setTransactionId(entry.getTransactionId())
        .setTransactionText(entry.getTransactionText())
        .setAmount(operation != null && isKnown ? operation.getAmount() : entry.getStrayAmount())
        .setCurrency(operation == null ? "" : operation.getCurrency())
        .build();
  }

  private static boolean isSubject(VoidEntry entry, ExceptionKey key) {
    return getSubject(entry) == key.getSubject() && entry.getAcquirer().equals(key.getAcquirer());
  }

  private static long getSubject(VoidEntry entry) {
    return entry.getTransactionId() == 0 ? entry.getReference() : entry.getTransactionId();
  }

  private static ExceptionKey createKey(VoidEntry entry) {
    return Transactions.createKey(
        entry.getAcquirer(), ExceptionKind.VOID_REFUSED, getSubject(entry));
  }

  private static ExceptionKey createRefundKey(Operation refund) {
    return Transactions.createKey(
        refund.getAcquirer(), ExceptionKind.REFUND_UNRESOLVED, refund.getReference());
  }

  private static ExceptionKey createKey(Operation capture) {
    return Transactions.createKey(
        capture.getAcquirer(),
        ExceptionKind.CAPTURE_UNRESOLVED,
        Attempts.getAcquirerReference(capture));
  }
}
