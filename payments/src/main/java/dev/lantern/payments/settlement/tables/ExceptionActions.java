package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.List;

/** The actions that an operator can take on each kind of exception. */
public final class ExceptionActions {
  /** The result of an action that is accepted. Any other text is the reason for its refusal. */
  public static final String NO_REFUSAL = "";

  private ExceptionActions() {}

  /** Returns the actions that the kind and state of {@code exception} allow. */
  public static List<Action> listActions(SettlementException exception) {
    if (exception.getIsClosed()) {
      return List.of();
    }
    if (!exception.getWithholdsFunds()) {
      return listActionsOfKind(exception);
    }
    return exception.getKey().getKind() == ExceptionKind.MISSING_FROM_REPORT
        ? List.of(Action.RESUBMIT, Action.MARK_APPROVED, Action.MARK_FAILED)
        : List.of(Action.MARK_APPROVED, Action.MARK_FAILED);
  }

  private static List<Action> listActionsOfKind(SettlementException exception) {
    ExceptionKind kind = exception.getKey().getKind();
    Remedy remedy = exception.getRemedy();
    if (kind == ExceptionKind.REFUND_UNRESOLVED) {
      return List.of(Action.MARK_FAILED);
    }
    if (isSuspension(kind)) {
      return List.of(Action.RESUBMIT, Action.MARK_FAILED);
    }
    if (kind == ExceptionKind.MISSING_FROM_REPORT || kind == ExceptionKind.UNMATCHED_DISPUTE) {
      return List.of(Action.RESUBMIT);
    }
    if (kind == ExceptionKind.BATCH_REFUSED) {
      return List.of(Action.RESUBMIT, Action.MARK_APPROVED);
    }
    if (blocksBatch(kind)) {
      return List.of(Action.MARK_APPROVED);
    }
    if (kind == ExceptionKind.VOID_REFUSED
        || kind == ExceptionKind.CAPTURE_REFUSED
        || kind == ExceptionKind.CAPTURE_UNRESOLVED) {
      return List.of(Action.MARK_APPROVED, Action.MARK_FAILED);
    }
    if (kind == ExceptionKind.VOID_WITHHELD) {
      return List.of(Action.ADOPT, Action.VOID);
    }
    if (remedy == Remedy.ADOPTION_PENDING) {
      return List.of(Action.ADOPT);
    }
    if (remedy == Remedy.REFUND_FAILED || remedy == Remedy.REFUND_WITHHELD) {
      return List.of(Action.VOID);
    }
    if (kind != ExceptionKind.UNRECORDED_TRANSACTION
        || (remedy != Remedy.NO_REMEDY && remedy != Remedy.VOID_TOO_LATE)) {
      return List.of();
    }
    AcquirerTransaction line = exception.getTransaction();
    if (!Transactions.isRefund(line)) {
      return List.of(Action.ADOPT, Action.VOID);
    }
    return line.getIsSettled()
        ? List.of(Action.ADOPT, Action.MARK_APPROVED)
        : List.of(Action.ADOPT, Action.VOID, Action.MARK_APPROVED);
  }

  /** Returns whether only an action or its completion can close the open {@code exception}. */
  public static boolean needsDecision(SettlementException exception) {
    return exception.getRemedy() == Remedy.ADOPTION_PENDING
        || exception.getWithholdsFunds()
        || exception.getKey().getKind() == ExceptionKind.CAPTURE_REFUSED
        || isSuspension(exception.getKey().getKind());
  }

  /** Returns whether an exception of {@code kind} keeps a pending operation from being sent. */
  public static boolean isSuspension(ExceptionKind kind) {
    return kind == ExceptionKind.REFUND_SUSPENDED || kind == ExceptionKind.CAPTURE_SUSPENDED;
  }

  /** Returns whether an exception of {@code kind} stays open for as long as its batch is stuck. */
  public static boolean blocksBatch(ExceptionKind kind) {
    return switch (kind) {
      case BATCH_REFUSED, REPORT_MISSING, STATUS_MISSING, DIGEST_MISMATCH, CLOSE_UNCONFIRMED ->
          true;
      default -> false;
    };
  }
}
