package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.shard.ShardState;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * Applies operators' decisions about exceptions (S5). Each is checked in journal order, and a
 * repeated one succeeds without a further effect.
 */
public final class OperatorRemedies {
  private static final String NO_REFUSAL = "";
  private static final String OTHER_APPROVAL_REFUSAL =
      "the ledger holds another approval under its reference";

  /** The most that one recovery skips. Format 2 adopts no reference that is further ahead. */
  private static final long FORMAT_2_MAX_SEQUENCE_LEAD = 1L << 32;

  private final ShardSettlement settlement;
  private final ShardState shard;
  private final ExceptionTable exceptions;
  private String lastRefusal = NO_REFUSAL;

  OperatorRemedies(ShardSettlement settlement, ShardState shard, ExceptionTable exceptions) {
    this.settlement = settlement;
    this.shard = shard;
    this.exceptions = exceptions;
  }

  /** Returns the actions that the kind and state of {@code exception} allow. */
  public static List<Action> listActions(SettlementException exception) {
    if (exception.getIsClosed()) {
      return List.of();
    }
    ExceptionKind kind = exception.getKey().getKind();
    Remedy remedy = exception.getRemedy();
    if (kind == ExceptionKind.REFUND_UNRESOLVED) {
      return List.of(Action.MARK_FAILED);
    }
    if (kind == ExceptionKind.MISSING_FROM_REPORT) {
      return List.of(Action.RESUBMIT);
    }
    if (kind == ExceptionKind.BATCH_REFUSED) {
      return List.of(Action.RESUBMIT, Action.MARK_APPROVED);
    }
    if (kind == ExceptionKind.VOID_REFUSED || kind == ExceptionKind.CAPTURE_UNRESOLVED) {
      return List.of(Action.MARK_APPROVED, Action.MARK_FAILED);
    }
    if (kind == ExceptionKind.VOID_WITHHELD) {
      return List.of(Action.ADOPT, Action.VOID);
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

  /** Has no effect on a lost refund whose exception keeps a pending one from being paid again. */
  void closeException(ExceptionKey key) {
    SettlementException exception = exceptions.findException(key);
    Operation withheldPayment = settlement.getWithheldVoids().findPayment(key);
    if (withheldPayment != null) {
      settlement.getWithheldVoids().failPayment(withheldPayment, Remedy.NO_REMEDY);
    } else if (exception == null || !guardsPendingRefund(exception)) {
      exceptions.closeException(key, Remedy.NO_REMEDY);
    }
  }

  private boolean guardsPendingRefund(SettlementException exception) {
    ExceptionKey key = exception.getKey();
    AcquirerTransaction line = exception.getTransaction();
    return key.getKind() == ExceptionKind.UNRECORDED_TRANSACTION
        && Transactions.isRefund(line)
        && settlement.getPreGapRefunds().hasPendingRefund(key.getAcquirer(), line.getAmount());
  }

  void resolveException(ResolveException command) {
    SettlementException exception = exceptions.findException(command.getKey());
    if (exception == null) {
      lastRefusal = "it does not exist";
    } else if (isRepetition(command.getAction(), exception.getRemedy())) {
      lastRefusal = NO_REFUSAL;
    } else if (!listActions(exception).contains(command.getAction())) {
      lastRefusal = describeInvalidAction(exception);
    } else if (command.getKey().getKind() == ExceptionKind.BATCH_REFUSED) {
      lastRefusal = decideRefusedBatch(exception, command.getAction());
    } else {
      lastRefusal =
          switch (command.getAction()) {
            case ADOPT -> adoptTransaction(exception, command);
            case VOID -> voidTransaction(exception);
            case RESUBMIT -> resubmitTransaction(exception);
            case MARK_APPROVED -> markResult(exception, true);
            case MARK_FAILED -> markResult(exception, false);
            case UNRECOGNIZED -> throw new IllegalStateException("The action is of a newer format");
          };
    }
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
            listActions(exception))
        .toLowerCase(Locale.ROOT);
  }

  /** The batch's coordinator acts on the decision, and its submission closes the exception. */
  private String decideRefusedBatch(SettlementException exception, Action action) {
    if (action == Action.MARK_APPROVED) {
      exceptions.putException(exception.toBuilder().setRemedy(Remedy.MARKED_APPROVED));
      return NO_REFUSAL;
    }
    ShardBatches batches = settlement.openBatches(exception.getKey().getAcquirer());
    if (!RefusedBatches.canSkip(batches.captureState())) {
      return "the acquirer has also refused the %d previous batches: have it accept this one"
          .formatted(RefusedBatches.MAX_SKIPPED_COUNT);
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
          && exception.getBatchId()
              >= settlement.getBatches(key.getAcquirer()).getOldestBatchId()) {
        return "batch=" + exception.getBatchId() + " can still void it: repeat when it has settled";
      }
      settlement.getStuckItems().findVoid(key).ifPresent(entry -> endVoid(entry, isApproved));
    } else if (key.getKind() == ExceptionKind.REFUND_UNRESOLVED) {
      Operation refund = shard.getDeferredOperations().findOperation(key.getSubject());
      // A refund that was declined after a gap has left the queue, and has failed already.
      if (refund != null) {
        if (refund.getDeferral().getOpenReference() != 0
            || settlement.getVoids().hasUnconfirmedVoid(refund)) {
          return "an attempt may still be paid: repeat when its void is confirmed";
        }
        shard.failRefund(refund);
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
          settlement.getVoids().getEntries().stream()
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
    entries.forEach(ended -> settlement.applyVoidResult(result.setEntry(ended).build()));
  }

  private String resubmitTransaction(SettlementException exception) {
    settlement
        .openBatches(exception.getKey().getAcquirer())
        .resubmitLine(exception.getTransaction(), exception.getBatchId());
    exceptions.closeException(exception.getKey(), Remedy.RESUBMITTED);
    return NO_REFUSAL;
  }

  private String voidTransaction(SettlementException exception) {
    Operation withheldPayment = settlement.getWithheldVoids().findPayment(exception.getKey());
    if (withheldPayment != null) {
      settlement.getWithheldVoids().failPayment(withheldPayment, Remedy.VOIDED);
      return NO_REFUSAL;
    }
    String acquirer = exception.getKey().getAcquirer();
    AcquirerTransaction line = exception.getTransaction();
    Verdict verdict = settlement.checkTransaction(acquirer, line, true);
    if (!VerdictRules.isUnrecorded(verdict) && !VerdictRules.isStray(verdict)) {
      return "the ledger now holds the transaction";
    }
    boolean isSettled = line.getIsSettled() || exception.getBatchId() != 0;
    if (!isSettled) {
      if (line.getTransactionId() == 0) {
        return "the acquirer reported no transaction id";
      }
      settlement.voidUnrecordedTransaction(acquirer, line);
    }
    exceptions.putException(
        exception.toBuilder().setRemedy(isSettled ? Remedy.REFUND_PENDING : Remedy.VOID_PENDING));
    return NO_REFUSAL;
  }

  private String adoptWithheldPayment(SettlementException exception, ResolveException command) {
    SettlementException listing =
        exceptions.findException(
            Transactions.createKey(
                exception.getKey().getAcquirer(),
                ExceptionKind.UNRECORDED_TRANSACTION,
                exception.getListedTransactionId()));
    if (listing == null) {
      return "the acquirer has reported no approval of it";
    }
    return listActions(listing).contains(Action.ADOPT)
        ? adoptTransaction(listing, command)
        : "its transaction has been voided, or that exception closed";
  }

  private String adoptTransaction(SettlementException exception, ResolveException command) {
    if (exception.getKey().getKind() == ExceptionKind.VOID_WITHHELD) {
      return adoptWithheldPayment(exception, command);
    }
    String acquirer = exception.getKey().getAcquirer();
    AcquirerTransaction line = exception.getTransaction();
    ShardBatches batches = settlement.openBatches(acquirer);
    // A batch that is closing may already hold the transaction, and its content is fixed (S2).
    if (exception.getBatchId() == 0
        ? batches.getStage() != BatchStage.OPEN
        : exception.getBatchId() >= batches.getOldestBatchId()) {
      return "batch=" + batches.getOldestBatchId() + " is closing: repeat when it has settled";
    }
    Verdict verdict = settlement.checkTransaction(acquirer, line, true);
    if (!VerdictRules.isUnrecorded(verdict)) {
      return OTHER_APPROVAL_REFUSAL;
    }
    long batchId =
        exception.getBatchId() == 0 ? batches.getOldestBatchId() : exception.getBatchId();
    Adoption adoption = new Adoption(batches, acquirer, line, batchId);
    String refusal =
        verdict == Verdict.UNKNOWN_REFERENCE ? adoption.adoptOriginal(command) : NO_REFUSAL;
    if (refusal.isEmpty() && line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE) {
      refusal = adoption.adoptCapture();
    }
    if (refusal.isEmpty()) {
      exceptions.closeException(exception.getKey(), Remedy.ADOPTED);
    }
    return refusal;
  }

  /** Rebuilds the records of one listed transaction. Each method returns its refusal. */
  private final class Adoption {
    private final ShardBatches batches;
    private final String acquirer;
    private final AcquirerTransaction line;
    private final long batchId;

    private Adoption(
        ShardBatches batches, String acquirer, AcquirerTransaction line, long batchId) {
      this.batches = batches;
      this.acquirer = acquirer;
      this.line = line;
      this.batchId = batchId;
    }

    private String adoptOriginal(ResolveException command) {
      long reference = line.getReference();
      long maxLead =
          shard.hasFormat3() ? JournalGaps.MAX_SEQUENCE_LEAD : FORMAT_2_MAX_SEQUENCE_LEAD;
      if (!settlement.isOwnReference(reference)
          || References.getSequence(reference) > shard.getNextSequence() + maxLead) {
        return "this cluster cannot have issued its reference";
      }
      Operation existing = shard.findOperation(reference);
      if (existing != null && existing.hasDeferral()) {
        return approveWithheldPayment(existing);
      }
      if (existing != null && existing.getKind() != OperationKind.TOMBSTONE) {
        return existing.getOutcome() == Outcome.APPROVED
            ? OTHER_APPROVAL_REFUSAL
            : "the ledger has failed the payment with its reference";
      }
      Operation.Builder request =
          Operation.newBuilder()
              .setReference(reference)
              .setIdempotencyKey(command.getIdempotencyKey());
      if (Transactions.isRefund(line)) {
        return adoptRefund(request, command.getPaymentReference());
      }
      if (command.getMerchant() == 0) {
        return "a payment needs its merchant";
      }
      boolean isSale = line.getKind() == TransactionKind.TRANSACTION_KIND_SALE;
      return adoptOperation(
          request
              .setKind(isSale ? OperationKind.SALE : OperationKind.AUTHORIZATION)
              .setMerchant(command.getMerchant()),
          "the merchant has used the idempotency key for another request");
    }

    private String approveWithheldPayment(Operation payment) {
      // A capture's line has the captured amount.
      boolean hasAmount =
          line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
              ? line.getAmount() <= payment.getAmount()
              : line.getAmount() == payment.getAmount();
      if (!hasAmount
          || !line.getCurrency().equals(payment.getCurrency())
          || !payment.getAcquirer().equals(acquirer)) {
        return "the acquirer approved amount=%d currency=%s, which the payment did not request"
            .formatted(line.getAmount(), line.getCurrency());
      }
      batches.adoptApproval(payment.toBuilder(), batchId, line.getTransactionId());
      settlement.getWithheldVoids().recordAdoption(payment);
      return NO_REFUSAL;
    }

    private String adoptRefund(Operation.Builder request, long paymentReference) {
      Operation payment = shard.findOperation(paymentReference);
      if (payment == null
          || !payment.getAcquirer().equals(acquirer)
          || !payment.getCurrency().equals(line.getCurrency())) {
        return "a refund needs its payment, which must be in the ledger and in the refund's shard,"
            + " with the same acquirer and currency";
      }
      if (shard.getOpenOperations().stream()
          .anyMatch(open -> open.getIntent().getPaymentReference() == paymentReference)) {
        return "the payment has an operation in doubt, which this refund may repeat";
      }
      // The lost history may have sent a refund that the ledger still has in its queue. Another key
      // names another refund, and the queued one must still be paid.
      ByteString key = request.getIdempotencyKey();
      Operation.Builder refund =
          shard.getDeferredOperations().getOperations().stream()
              .filter(queued -> queued.getPaymentReference() == paymentReference)
              .filter(queued -> queued.getKind() == OperationKind.REFUND)
              .filter(queued -> queued.getAmount() == line.getAmount())
              .filter(queued ->
                  key.isEmpty()
                      || key.equals(KeyEncodings.convertToUtf8(queued.getIdempotencyKey())))
              .findFirst()
              .map(queued ->
                  Attempts.createRequest(queued).toBuilder().setReference(line.getReference()))
              .orElseGet(() -> createFollowUp(request, OperationKind.REFUND, payment));
      if (refund.getParentReference() == 0) {
        settlement.getPreGapRefunds().releaseAmount(payment, line.getAmount());
      }
      return adoptOperation(
          refund,
          "the payment does not allow a refund of amount="
              + line.getAmount()
              + (key.isEmpty() ? "" : ", or the idempotency key belongs to another request"));
    }

    private String adoptCapture() {
      Operation payment = Objects.requireNonNull(shard.findOperation(line.getReference()));
      return adoptOperation(
          createFollowUp(Operation.newBuilder(), OperationKind.CAPTURE, payment),
          "the payment does not allow a capture of amount=" + line.getAmount());
    }

    private static Operation.Builder createFollowUp(
        Operation.Builder request, OperationKind kind, Operation payment) {
      return request
          .setKind(kind)
          .setMerchant(payment.getMerchant())
          .setPaymentReference(payment.getReference());
    }

    private String adoptOperation(Operation.Builder request, String refusal) {
      request.setAmount(line.getAmount()).setCurrency(line.getCurrency());
      return batches.adoptApproval(request, batchId, line.getTransactionId())
          ? NO_REFUSAL
          : refusal;
    }
  }
}
