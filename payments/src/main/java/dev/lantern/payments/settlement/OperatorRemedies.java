package dev.lantern.payments.settlement;

import static dev.lantern.payments.settlement.tables.ExceptionActions.NO_REFUSAL;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.RefusedBatches;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.restore.Adoptions;
import dev.lantern.payments.restore.PreGapRefunds;
import dev.lantern.payments.restore.SuspendedCaptures;
import dev.lantern.payments.restore.SuspendedRefunds;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.SaleCaptures;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.settlement.tables.StrayVoids;
import dev.lantern.payments.settlement.tables.TransactionChecker;
import dev.lantern.payments.settlement.tables.WithheldVoids;
import dev.lantern.payments.shard.ShardState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Applies operators' decisions about exceptions (S5). Each is checked in journal order, and a
 * repeated one succeeds without a further effect.
 */
final class OperatorRemedies {
  private static final String EXPIRED_RECORD_REFUSAL =
      "its record has expired under erasure.retention";

  private final SettlementTables tables;
  private final ShardState shard;
  private final ExceptionTable exceptions;
  private final Consumer<VoidResult> voidResultApplier;
  private String lastRefusal = NO_REFUSAL;

  OperatorRemedies(SettlementTables tables, Consumer<VoidResult> voidResultApplier) {
    this.tables = tables;
    this.shard = tables.getShardState();
    this.exceptions = tables.getExceptions();
    this.voidResultApplier = voidResultApplier;
  }

  /** Returns why the last applied decision had no effect, or an empty string. */
  String getLastRefusal() {
    return lastRefusal;
  }

  /** Returns whether {@code command} states that a refund whose void was refused is paid. */
  boolean marksRefundPaid(ResolveException command) {
    SettlementException exception = exceptions.findException(command.getKey());
    return command.getAction() == Action.MARK_APPROVED
        && command.getKey().getKind() == ExceptionKind.VOID_REFUSED
        && exception != null
        && Transactions.isRefund(exception.getTransaction());
  }

  /**
   * Has no effect on an exception that {@link ExceptionActions#needsDecision}, on that of a stuck
   * batch or a pending capture or refund (S6), or on a lost refund whose exception keeps a pending
   * one from being paid again.
   */
  void closeException(ExceptionKey key) {
    SettlementException exception = exceptions.findException(key);
    Operation withheldPayment = new WithheldVoids(tables).findPayment(key);
    if (withheldPayment != null) {
      new WithheldVoids(tables).failPayment(withheldPayment, Remedy.NO_REMEDY);
    } else if (exception == null
        || (!ExceptionActions.needsDecision(exception)
            && !guardsPendingRefund(exception)
            && !isBatchBlocked(key)
            && !tables.getStuckItems().hasPendingOperation(key))) {
      exceptions.closeException(key, Remedy.NO_REMEDY);
    }
  }

  private boolean isBatchBlocked(ExceptionKey key) {
    ShardBatches batches = tables.getBatches(key.getAcquirer());
    return shard.hasFormat3()
        && ExceptionActions.blocksBatch(key.getKind())
        && (key.getKind() == ExceptionKind.CLOSE_UNCONFIRMED
            ? batches.isCloseUnconfirmed(key.getSubject())
            : key.getSubject() == batches.getOldestBatchId());
  }

  private boolean guardsPendingRefund(SettlementException exception) {
    ExceptionKey key = exception.getKey();
    AcquirerTransaction line = exception.getTransaction();
    return key.getKind() == ExceptionKind.UNRECORDED_TRANSACTION
        && Transactions.isRefund(line)
        && new PreGapRefunds(tables).hasPendingRefund(key.getAcquirer(), line.getAmount());
  }

  void resolveException(ResolveException command) {
    SettlementException exception = exceptions.findException(command.getKey());
    // Before format 3, an operator could close the exception of a pending operation.
    if (exception != null
        && exception.getRemedy() == Remedy.NO_REMEDY
        && tables.getStuckItems().hasPendingOperation(command.getKey())) {
      exception = exception.toBuilder().clearIsClosed().build();
    }
    if (exception == null) {
      lastRefusal = "it does not exist";
    } else if (isRepetition(command.getAction(), exception.getRemedy())) {
      lastRefusal = shard.hasFormat3() ? checkRepetition(exception, command) : NO_REFUSAL;
    } else if (!ExceptionActions.listActions(exception).contains(command.getAction())) {
      lastRefusal = describeInvalidAction(exception);
    } else if (command.getKey().getKind() == ExceptionKind.BATCH_REFUSED) {
      lastRefusal = decideRefusedBatch(exception, command.getAction());
    } else if (ExceptionActions.isSuspension(command.getKey().getKind())) {
      lastRefusal = decideSuspension(command.getKey(), command.getAction());
    } else {
      lastRefusal =
          switch (command.getAction()) {
            case ADOPT -> new Adoptions(tables).adoptException(exception, command);
            case VOID -> voidTransaction(exception);
            case RESUBMIT -> resubmitTransaction(exception);
            case MARK_APPROVED -> markResult(exception, true);
            case MARK_FAILED -> markResult(exception, false);
            case UNRECOGNIZED -> throw new IllegalStateException("The action is of a newer format");
          };
    }
  }

  private String checkRepetition(SettlementException exception, ResolveException command) {
    if (command.getAction() == Action.ADOPT
        && exception.getKey().getKind() != ExceptionKind.UNEXPECTED_IN_REPORT) {
      return new Adoptions(tables).adoptException(exception, command);
    }
    // Closing the exception has canceled its refund.
    return exception.getRemedy() == Remedy.REFUND_PENDING && exception.getIsClosed()
        ? describeInvalidAction(exception)
        : NO_REFUSAL;
  }

  private static boolean isRepetition(Action action, Remedy remedy) {
    return switch (remedy) {
      case ADOPTED -> action == Action.ADOPT;
      case RESUBMITTED -> action == Action.RESUBMIT;
      case MARKED_APPROVED -> action == Action.MARK_APPROVED;
      case MARKED_FAILED -> action == Action.MARK_FAILED;
      case VOID_PENDING, VOIDED, REFUND_PENDING, REFUNDED -> action == Action.VOID;
      default -> false;
    };
  }

  private static String describeInvalidAction(SettlementException exception) {
    return "it is %s with remedy=%s, and allows actions=%s"
        .formatted(
            exception.getIsClosed() ? "closed" : "open",
            exception.getRemedy(),
            ExceptionActions.listActions(exception))
        .toLowerCase(Locale.ROOT);
  }

  private String decideSuspension(ExceptionKey key, Action action) {
    if (action != Action.MARK_FAILED) {
      exceptions.closeException(key, Remedy.RESUBMITTED);
    } else if (key.getKind() == ExceptionKind.CAPTURE_SUSPENDED) {
      new SuspendedCaptures(tables).declineCapture(key);
    } else {
      return new SuspendedRefunds(tables).declineRefund(key);
    }
    return NO_REFUSAL;
  }

  /** The batch's coordinator acts on the decision, and its submission closes the exception. */
  private String decideRefusedBatch(SettlementException exception, Action action) {
    if (action == Action.MARK_APPROVED) {
      exceptions.putException(exception.toBuilder().setRemedy(Remedy.MARKED_APPROVED));
      return NO_REFUSAL;
    }
    ShardBatches batches = tables.openBatches(exception.getKey().getAcquirer());
    if (!shard.hasFormat3()
        && batches.captureState().getSkippedCount() >= RefusedBatches.FORMAT_2_SKIP_LIMIT) {
      return "the acquirer has also refused the %d previous batches: have it accept this one"
          .formatted(RefusedBatches.FORMAT_2_SKIP_LIMIT);
    }
    batches.requestClose(exception.getBatchId() + 1);
    exceptions.putException(exception.toBuilder().setRemedy(Remedy.RESUBMITTED));
    return NO_REFUSAL;
  }

  /** Ends a void, a refund or a capture as if the acquirer had answered. */
  private String markResult(SettlementException exception, boolean isApproved) {
    ExceptionKey key = exception.getKey();
    if (key.getKind() == ExceptionKind.VOID_REFUSED) {
      // Until then reconciliation would void the refund that the ledger counts as paid.
      if (isApproved
          && Transactions.isRefund(exception.getTransaction())
          && exception.getBatchId() >= tables.getBatches(key.getAcquirer()).getOldestBatchId()) {
        return "batch=" + exception.getBatchId() + " can still void it: repeat when it has settled";
      }
      tables.getStuckItems().findVoid(key).ifPresent(entry -> endVoid(entry, isApproved));
    } else if (key.getKind() == ExceptionKind.CAPTURE_REFUSED) {
      new SaleCaptures(tables)
          .endCapture(key.getAcquirer(), exception.getTransaction().getReference());
    } else if (key.getKind() == ExceptionKind.REFUND_UNRESOLVED) {
      Operation refund = shard.getDeferredOperations().findOperation(key.getSubject());
      // A refund that was declined after a gap has left the queue, and has failed already.
      if (refund != null) {
        if (refund.getDeferral().getOpenReference() != 0
            || tables.getVoids().hasUnconfirmedVoid(refund)) {
          return "an attempt may still be paid: repeat when its void is confirmed";
        }
        // A refund that waits for its charge has no voided attempt.
        if (shard.hasFormat5() && refund.getDeferral().getVoidedCount() == 0) {
          shard.declineRefund(refund);
        } else {
          shard.failRefund(refund);
        }
      }
    } else if (key.getKind() == ExceptionKind.CAPTURE_UNRESOLVED
        && !shard.decideCapture(key.getSubject(), isApproved)) {
      return "the capture has a result";
    }
    exceptions.putException(
        exception.toBuilder()
            .setIsClosed(true)
            .setRemedy(isApproved ? Remedy.MARKED_APPROVED : Remedy.MARKED_FAILED));
    return NO_REFUSAL;
  }

  private void endVoid(VoidEntry entry, boolean isApproved) {
    List<VoidEntry> entries = List.of(entry);
    if (isApproved && entry.getKind() == TransactionKind.TRANSACTION_KIND_REFUND) {
      // A void by id goes first, so that the ledger adopts the id that the report has.
      entries =
          tables.getVoids().getEntries().stream()
              .filter(other -> other.getReference() == entry.getReference())
              .filter(other -> other.getAcquirer().equals(entry.getAcquirer()))
              .sorted(Comparator.comparing(other -> other.getTransactionId() == 0))
              .toList();
    }
    SettlementException unrecorded =
        exceptions.findException(
            Transactions.createKey(
                entry.getAcquirer(),
                ExceptionKind.UNRECORDED_TRANSACTION,
                entry.getTransactionId()));
    // The transaction stands, but it may never settle, so it must not be refunded yet.
    if (isApproved && unrecorded != null && unrecorded.getRemedy() == Remedy.VOID_PENDING) {
      exceptions.putException(unrecorded.toBuilder().setRemedy(Remedy.VOID_TOO_LATE));
    }
    VoidResult.Builder result =
        VoidResult.newBuilder()
            .setStatus(
                isApproved ? VoidResult.Status.ALREADY_SETTLED : VoidResult.Status.COMPLETED);
    entries.forEach(ended -> voidResultApplier.accept(result.setEntry(ended).build()));
  }

  /**
   * Returns the refusal of a {@code command} that resubmits an expired record, or an empty string.
   * A leader proposes no such command, because it halts a replica of release 0.4.0.
   */
  String checkExpiredResubmission(ResolveException command) {
    return command.getAction() == Action.RESUBMIT
            && command.getKey().getKind() == ExceptionKind.MISSING_FROM_REPORT
            && exceptions.findException(command.getKey()) instanceof SettlementException exception
            && exception.getRemedy() != Remedy.RESUBMITTED
            && hasExpiredRecord(exception)
        ? EXPIRED_RECORD_REFUSAL
        : NO_REFUSAL;
  }

  private boolean hasExpiredRecord(SettlementException exception) {
    return shard.findOperation(exception.getTransaction().getReference()) == null;
  }

  private String resubmitTransaction(SettlementException exception) {
    if (exception.hasDisputeNotice()) {
      return new DisputeRecorder(tables).resubmitNotice(exception);
    }
    if (hasExpiredRecord(exception)) {
      return EXPIRED_RECORD_REFUSAL;
    }
    tables
        .openBatches(exception.getKey().getAcquirer())
        .resubmitLine(exception.getTransaction(), exception.getBatchId());
    exceptions.closeException(exception.getKey(), Remedy.RESUBMITTED);
    if (shard.hasFormat5()
        && exceptions.findException(exception.getKey()) instanceof SettlementException closed) {
      exceptions.putException(closed.toBuilder().setIsResubmittedByOperator(true));
    }
    return NO_REFUSAL;
  }

  private String voidTransaction(SettlementException exception) {
    Operation withheldPayment = new WithheldVoids(tables).findPayment(exception.getKey());
    if (withheldPayment != null) {
      new WithheldVoids(tables).failPayment(withheldPayment, Remedy.VOIDED);
      return NO_REFUSAL;
    }
    String acquirer = exception.getKey().getAcquirer();
    AcquirerTransaction line = exception.getTransaction();
    Verdict verdict = new TransactionChecker(tables).checkTransaction(acquirer, line, true);
    if (!VerdictRules.isUnrecorded(verdict) && !VerdictRules.isStray(verdict)) {
      return "the ledger now holds the transaction";
    }
    boolean isSettled = line.getIsSettled() || exception.getBatchId() != 0;
    if (!isSettled) {
      if (line.getTransactionId() == 0) {
        return "the acquirer reported no transaction id";
      }
      new StrayVoids(tables).voidUnrecordedTransaction(acquirer, line);
    }
    exceptions.putException(
        exception.toBuilder().setRemedy(isSettled ? Remedy.REFUND_PENDING : Remedy.VOID_PENDING));
    return NO_REFUSAL;
  }
}
