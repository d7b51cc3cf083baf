package dev.lantern.payments.settlement;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.restore.ConcealedCaptures;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ListPendingRefunds;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.RefundAttempt;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.LostReferences;
import dev.lantern.payments.settlement.tables.SaleCaptures;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.settlement.tables.TransactionChecker;
import dev.lantern.payments.settlement.tables.WithheldVoids;
import dev.lantern.payments.shard.ShardState;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the differences that a gateway found, and decides in journal order which of them need no
 * operator (S4, S5). Every command may be applied more than once.
 */
record AutomaticRemedies(SettlementTables tables, ExceptionTable exceptions) {
  private static final Set<Remedy> FINAL_REMEDIES =
      Set.of(Remedy.ADOPTED, Remedy.RESUBMITTED, Remedy.SETTLED_IN_OTHER_BATCH);

  void recordDifferences(RecordDifferences command) {
    for (SettlementException exception : command.getExceptionsList()) {
      ShardBatches batches = tables.openBatches(exception.getKey().getAcquirer());
      if (exception.getBatchId() != 0 && exception.getBatchId() != batches.getOldestBatchId()) {
        continue;
      }
      SettlementException existing = exceptions.findException(exception.getKey());
      if (exception.getKey().getKind() == ExceptionKind.UNRECORDED_TRANSACTION) {
        recordUnrecordedTransaction(exception, existing);
      } else if (existing == null
          || existing.getBatchId() < exception.getBatchId()
          || lacksRefund(existing)) {
        // A line that is always rejected would delay every close, so it is resubmitted only once.
        boolean mayResubmit =
            ((batches.isRecovered() || isCaptureQueued(exception))
                    && !command.getIsReportUnconfirmed())
                || (command.getResubmitsMissingLines()
                    && existing == null
                    && !batches.hasSettledEarlier(exception.getTransaction()));
        Remedy remedy = startRemedy(exception, batches, command.getRefundLimit(), mayResubmit);
        boolean isClosed = FINAL_REMEDIES.contains(remedy);
        exceptions.raiseException(exception.toBuilder().setRemedy(remedy).setIsClosed(isClosed));
        if (remedy == Remedy.SETTLED_IN_OTHER_BATCH) {
          compareSettledAmount(exception.getKey());
        }
        if (existing != null && remedy == Remedy.RESUBMITTED) {
          // The sale has missed two batches. A leader's count of failed calls ends with its term.
          new SaleCaptures(tables)
              .markRefused(
                  exception.getKey().getAcquirer(), exception.getTransaction().getReference());
        }
      }
    }
  }

  void recordRefundAttempt(RefundAttempt attempt) {
    SettlementException exception = exceptions.findException(attempt.getKey());
    if (exception == null || exception.getRefundAttemptCount() + 1 != attempt.getAttemptNumber()) {
      return;
    }
    var updated = exception.toBuilder().setRefundAttemptCount(attempt.getAttemptNumber());
    if (attempt.getRemedy() != Remedy.REFUND_PENDING) {
      updated.setRemedy(attempt.getRemedy());
    }
    // An operator ordered this refund, so nothing is left to review.
    if (attempt.getRemedy() == Remedy.REFUNDED
        && attempt.getKey().getKind() == ExceptionKind.UNRECORDED_TRANSACTION) {
      updated.setIsClosed(true);
    }
    exceptions.putException(updated);
  }

  /** Ends the void of an unrecorded transaction, or turns it into a refund if {@code isTooLate}. */
  void recordVoid(VoidEntry entry, boolean isTooLate) {
    ExceptionKey key =
        Transactions.createKey(
            entry.getAcquirer(), ExceptionKind.UNRECORDED_TRANSACTION, entry.getTransactionId());
    SettlementException exception = exceptions.findException(key);
    if (!isTooLate) {
      exceptions.closeException(key, Remedy.VOIDED);
    } else if (exception != null && exception.getRemedy() == Remedy.VOID_PENDING) {
      exceptions.putException(replaceLateVoid(exception.toBuilder()));
    }
  }

  /** Leaves the pending refunds to an operator, because a lost history may have sent them. */
  void withholdPendingRefunds(String acquirer) {
    var request = ListPendingRefunds.newBuilder().setAcquirer(acquirer).build();
    ExceptionPage page;
    do {
      page = exceptions.readPendingRefunds(request);
      for (SettlementException exception : page.getExceptionsList()) {
        exceptions.putException(exception.toBuilder().setRemedy(Remedy.REFUND_WITHHELD));
      }
    } while (!page.getNextCursor().isEmpty());
  }

  /** A verdict ignores the amount of a capture, so one in another batch is compared here. */
  private void compareSettledAmount(ExceptionKey key) {
    if (tables.getShardState().hasFormat5()
        && new ChargeEvidence(tables, key.getAcquirer()).describeAmountMismatch(key.getSubject())
            instanceof SettlementException mismatch) {
      exceptions.raiseException(mismatch.toBuilder());
    }
  }

  private boolean isCaptureQueued(SettlementException exception) {
    return tables
            .getCaptures()
            .findEntry(exception.getKey().getAcquirer(), exception.getTransaction().getReference())
        != null;
  }

  /** A gateway of the previous cluster format records a stray charge before it refunds it. */
  private static boolean lacksRefund(SettlementException exception) {
    return exception.getKey().getKind() == ExceptionKind.STRAY_CHARGE
        && exception.getRemedy() == Remedy.NO_REMEDY
        && !exception.getIsClosed();
  }

  private Remedy startRemedy(
      SettlementException exception, ShardBatches batches, int refundLimit, boolean mayResubmit) {
    ExceptionKind kind = exception.getKey().getKind();
    if (kind == ExceptionKind.STRAY_CHARGE) {
      return batches.reserveAutomaticRefund(refundLimit)
          ? Remedy.REFUND_PENDING
          : Remedy.REFUND_WITHHELD;
    }
    if (kind == ExceptionKind.UNEXPECTED_IN_REPORT && adoptQueuedCapture(exception, batches)) {
      return Remedy.ADOPTED;
    }
    if (kind == ExceptionKind.UNEXPECTED_IN_REPORT) {
      new ConcealedCaptures(tables).recordListing(exception);
    }
    if (kind == ExceptionKind.STRAY_REFUND) {
      adoptQueuedRefund(exception.getTransaction());
    }
    boolean isMissing = kind == ExceptionKind.MISSING_FROM_REPORT;
    if ((isMissing && closeEarlierListings(exception))
        || (kind == ExceptionKind.UNEXPECTED_IN_REPORT
            && closeCounterpart(exception, ExceptionKind.MISSING_FROM_REPORT))) {
      return Remedy.SETTLED_IN_OTHER_BATCH;
    }
    // The record of a line that an earlier batch has already lacked can have expired.
    if (isMissing
        && mayResubmit
        && tables.getShardState().findOperation(exception.getTransaction().getReference())
            != null) {
      batches.resubmitLine(exception.getTransaction(), exception.getBatchId());
      return Remedy.RESUBMITTED;
    }
    return Remedy.NO_REMEDY;
  }

  /** A capture that waits for another attempt has settled, so a later batch must not list it. */
  private boolean adoptQueuedCapture(SettlementException exception, ShardBatches batches) {
    ShardState shard = tables.getShardState();
    AcquirerTransaction line = exception.getTransaction();
    Operation payment = shard.findOperation(line.getReference());
    Operation capture =
        payment == null || line.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE
            ? null
            : shard.getDeferredOperations().findOperation(shard.getCaptureReference(payment));
    if (capture == null
        || !capture.getAcquirer().equals(exception.getKey().getAcquirer())
        || capture.getAmount() != line.getAmount()) {
      return false;
    }
    Operation.Builder attempt = Attempts.createRequest(capture).toBuilder();
    return batches.adoptApproval(attempt, exception.getBatchId(), line);
  }

  /**
   * The report proves that an attempt was paid, whatever the acquirer answered to its void, so a
   * refund that waits for another attempt is approved. The open batch then lacks its line, which
   * closes the exception.
   */
  private void adoptQueuedRefund(AcquirerTransaction line) {
    ShardState shard = tables.getShardState();
    Operation attempt = shard.findOperation(line.getReference());
    if (attempt != null && attempt.getAmount() == line.getAmount()) {
      shard.adoptRefund(line.getReference(), line.getTransactionId(), line.getTransactionText());
    }
  }

  /** A match that is repeated after the adoption of a refund raises both kinds for its line. */
  private boolean closeEarlierListings(SettlementException missing) {
    boolean wasUnexpected = closeCounterpart(missing, ExceptionKind.UNEXPECTED_IN_REPORT);
    boolean wasStray = closeCounterpart(missing, ExceptionKind.STRAY_REFUND);
    if (wasUnexpected || wasStray) {
      ExceptionKind kind =
          wasStray ? ExceptionKind.STRAY_REFUND : ExceptionKind.UNEXPECTED_IN_REPORT;
      SettlementException listing =
          Objects.requireNonNull(
              exceptions.findException(missing.getKey().toBuilder().setKind(kind).build()));
      tables
          .openBatches(missing.getKey().getAcquirer())
          .moveAdoptedRefund(missing.getTransaction(), listing.getBatchId());
    }
    return wasUnexpected || wasStray;
  }

  /**
   * Returns whether the opposite difference exists, and closes that if so. Only a refund's can be
   * in the same batch: the report lists it under the attempt that was paid, and the ledger under
   * the unsent attempt that adopted it.
   */
  private boolean closeCounterpart(SettlementException exception, ExceptionKind counterpartKind) {
    SettlementException counterpart =
        exceptions.findException(exception.getKey().toBuilder().setKind(counterpartKind).build());
    if (counterpart == null
        || counterpart.getRemedy() != Remedy.NO_REMEDY
        || (counterpart.getBatchId() == exception.getBatchId()
            && !isSameRefund(counterpart.getTransaction(), exception.getTransaction()))) {
      return false;
    }
    exceptions.putException(
        counterpart.toBuilder().setRemedy(Remedy.SETTLED_IN_OTHER_BATCH).setIsClosed(true));
    return true;
  }

  private static boolean isSameRefund(AcquirerTransaction first, AcquirerTransaction second) {
    return Transactions.isRefund(first)
        && Transactions.isRefund(second)
        && first.getAmount() == second.getAmount()
        && first.getCurrency().equals(second.getCurrency());
  }

  /** A transaction that was open when it was first listed can be captured, and then settle. */
  private void recordUnrecordedTransaction(
      SettlementException exception, @Nullable SettlementException existing) {
    String acquirer = exception.getKey().getAcquirer();
    AcquirerTransaction line = exception.getTransaction();
    if (!VerdictRules.isUnrecorded(
        new TransactionChecker(tables).checkTransaction(acquirer, line, true))) {
      new ConcealedCaptures(tables).recordListing(exception);
      return;
    }
    new LostReferences(tables).reserveReference(acquirer, line.getReference());
    new WithheldVoids(tables).recordListing(acquirer, line);
    if (existing == null
        || existing.getRemedy() == Remedy.ADOPTED
        || existing.getRemedy() == Remedy.RESOLVED) {
      exceptions.raiseException(exception.toBuilder());
    } else if (existing.getBatchId() == 0) {
      var updated = existing.toBuilder().setBatchId(exception.getBatchId()).setTransaction(line);
      boolean isVoidLate =
          (existing.getRemedy() == Remedy.VOID_PENDING || existing.getRemedy() == Remedy.VOIDED)
              && line.getIsSettled();
      exceptions.putException(isVoidLate ? replaceLateVoid(updated.clearIsClosed()) : updated);
    }
  }

  /** A history that was lost after the transaction's own gap may have refunded it already. */
  private SettlementException.Builder replaceLateVoid(SettlementException.Builder exception) {
    AcquirerTransaction line = exception.getTransactionBuilder().setIsSettled(true).build();
    if (Transactions.isRefund(line)) {
      return exception.setRemedy(Remedy.VOID_TOO_LATE);
    }
    boolean mayBeRefunded =
        tables.getShardState().hasFormat3() && tables.precedesGap(line.getReference());
    return exception.setRemedy(mayBeRefunded ? Remedy.REFUND_WITHHELD : Remedy.REFUND_PENDING);
  }
}
