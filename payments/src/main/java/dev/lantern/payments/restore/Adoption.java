package dev.lantern.payments.restore;

import static dev.lantern.payments.settlement.tables.ExceptionActions.NO_REFUSAL;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.settlement.tables.JournalGaps;
import dev.lantern.payments.settlement.tables.SaleCaptures;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.settlement.tables.StrayVoids;
import dev.lantern.payments.settlement.tables.TransactionChecker;
import dev.lantern.payments.settlement.tables.WithheldVoids;
import dev.lantern.payments.shard.ShardState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds the records of one listed transaction. Each method returns its refusal. */
final class Adoption {
  static final String OTHER_APPROVAL_REFUSAL =
      "the ledger holds another approval under its reference";
  static final String MISSING_PAYMENT_REFUSAL =
      "a refund needs its payment, which must be in the ledger and in the refund's shard,"
          + " with the same acquirer and currency";
  static final String USED_KEY_REFUSAL =
      "the merchant has used the idempotency key for another request";

  /** The most that one recovery skips. Format 2 adopts no reference that is further ahead. */
  private static final long FORMAT_2_MAX_SEQUENCE_LEAD = 1L << 32;

  private final SettlementTables tables;
  private final ShardState shard;
  private final ShardBatches batches;
  private final String acquirer;
  private final AcquirerTransaction line;
  private final long batchId;

  Adoption(SettlementTables tables, SettlementException exception) {
    this.tables = tables;
    this.shard = tables.getShardState();
    this.acquirer = exception.getKey().getAcquirer();
    this.batches = tables.openBatches(acquirer);
    this.line = exception.getTransaction();
    this.batchId =
        exception.getBatchId() == 0 ? batches.getOldestBatchId() : exception.getBatchId();
  }

  /** Checks what neither a close nor the decision of another operation can change. */
  public String checkTransaction(ResolveException command) {
    Verdict verdict = new TransactionChecker(tables).checkTransaction(acquirer, line, true);
    if (!VerdictRules.isUnrecorded(verdict)) {
      return OTHER_APPROVAL_REFUSAL;
    }
    if (verdict != Verdict.UNKNOWN_REFERENCE) {
      return NO_REFUSAL;
    }
    long reference = line.getReference();
    long maxLead = shard.hasFormat3() ? JournalGaps.MAX_SEQUENCE_LEAD : FORMAT_2_MAX_SEQUENCE_LEAD;
    if (!tables.isOwnReference(reference)
        || References.getSequence(reference) > shard.getNextSequence() + maxLead) {
      return "this cluster cannot have issued its reference";
    }
    Operation existing = tables.findRecordedOperation(reference);
    if (existing == null) {
      return Transactions.isRefund(line) || command.getMerchant() != 0
          ? NO_REFUSAL
          : "a payment needs its merchant";
    }
    if (existing.hasDeferral() || findDuplicatedAuthorization() != null) {
      return NO_REFUSAL;
    }
    return existing.getOutcome() == Outcome.APPROVED
        ? OTHER_APPROVAL_REFUSAL
        : "the ledger has failed the payment with its reference";
  }

  String adoptTransaction(ResolveException command) {
    String refusal = checkTransaction(command);
    Operation duplicatedAuthorization = findDuplicatedAuthorization();
    if (refusal.isEmpty() && duplicatedAuthorization != null) {
      return adoptCapturedDuplicate(duplicatedAuthorization);
    }
    if (refusal.isEmpty()
        && new TransactionChecker(tables).checkTransaction(acquirer, line, true)
            == Verdict.UNKNOWN_REFERENCE) {
      refusal = adoptOriginal(command);
    }
    return refusal.isEmpty() && line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
        ? adoptListedCapture()
        : refusal;
  }

  /** Returns the ledger's approval, if the line is the capture of another under its reference. */
  private @Nullable Operation findDuplicatedAuthorization() {
    Operation payment = tables.findRecordedOperation(line.getReference());
    return shard.hasFormat3()
            && line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
            && payment != null
            && payment.getKind() == OperationKind.AUTHORIZATION
            && payment.getOutcome() == Outcome.APPROVED
            && payment.getCurrency().equals(line.getCurrency())
            && payment.getDecision().getTransactionId() != line.getTransactionId()
        ? payment
        : null;
  }

  private String adoptCapturedDuplicate(Operation authorization) {
    String refusal = adoptCapture();
    if (refusal.isEmpty()) {
      new StrayVoids(tables)
          .recordStrayApproval(
              authorization,
              authorization.getDecision().getTransactionId(),
              authorization.getDecision().getTransactionText(),
              authorization.getAmount());
    }
    return refusal;
  }

  private String adoptOriginal(ResolveException command) {
    Operation withheldPayment = tables.findRecordedOperation(line.getReference());
    if (withheldPayment != null) {
      return approveWithheldPayment(withheldPayment);
    }
    Operation.Builder request =
        Operation.newBuilder()
            .setReference(line.getReference())
            .setIdempotencyKey(command.getIdempotencyKey());
    if (Transactions.isRefund(line)) {
      return adoptRefund(request, command);
    }
    if (command.getRootReference() != 0) {
      request.getRevisionBuilder().setRootReference(command.getRootReference());
    }
    boolean isSale = line.getKind() == TransactionKind.TRANSACTION_KIND_SALE;
    return adoptOperation(
        request
            .setKind(
                isSale || command.getIsSale() ? OperationKind.SALE : OperationKind.AUTHORIZATION)
            .setIsCapturedSeparately(!isSale && command.getIsSale())
            .setMerchant(command.getMerchant()),
        USED_KEY_REFUSAL);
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
    batches.adoptApproval(payment.toBuilder(), batchId, line);
    new WithheldVoids(tables).recordAdoption(payment);
    return NO_REFUSAL;
  }

  private String adoptRefund(Operation.Builder request, ResolveException command) {
    Operation payment = shard.findOperation(command.getPaymentReference());
    if (payment == null
        || !payment.getAcquirer().equals(acquirer)
        || !payment.getCurrency().equals(line.getCurrency())) {
      return MISSING_PAYMENT_REFUSAL;
    }
    if (tables.hasOpenFollowUp(payment.getReference())) {
      return "the payment has an operation in doubt, which this refund may repeat";
    }
    ByteString key = request.getIdempotencyKey();
    String refusal =
        "the payment does not allow a refund of amount="
            + line.getAmount()
            + (key.isEmpty() ? "" : ", or the idempotency key belongs to another request");
    Operation parent = findQueuedRefund(command);
    if (parent == null) {
      new PreGapRefunds(tables).releaseAmount(payment, line.getAmount());
      createFollowUp(request, OperationKind.REFUND, payment);
      if (command.getRefundReference() == 0
          || command.getRefundReference() == line.getReference()) {
        return adoptOperation(request, refusal);
      }
      parent =
          shard.adoptDeferredRefund(
              request
                  .setReference(command.getRefundReference())
                  .setAmount(line.getAmount())
                  .build());
    }
    return parent == null
        ? refusal
        : adoptOperation(
            Attempts.createRequest(parent).toBuilder().setReference(line.getReference()), refusal);
  }

  /**
   * The lost history may have sent a refund that the ledger still has in its queue. Another key or
   * id names another refund, and the queued one must still be paid.
   */
  private @Nullable Operation findQueuedRefund(ResolveException command) {
    ByteString key = command.getIdempotencyKey();
    long reference = command.getRefundReference();
    return shard.getDeferredOperations().getOperations().stream()
        .filter(queued -> queued.getPaymentReference() == command.getPaymentReference())
        .filter(queued -> queued.getKind() == OperationKind.REFUND)
        .filter(queued -> queued.getAmount() == line.getAmount())
        .filter(queued -> reference == 0 || reference == queued.getReference())
        .filter(queued ->
            key.isEmpty() || key.equals(KeyEncodings.convertToUtf8(queued.getIdempotencyKey())))
        .findFirst()
        .orElse(null);
  }

  /** The capture of a sale has no record of its own (S7). */
  private String adoptListedCapture() {
    if (shard.findOperation(line.getReference()) instanceof Operation payment
        && payment.getIsCapturedSeparately()) {
      new SaleCaptures(tables).endCapture(acquirer, line.getReference());
      return NO_REFUSAL;
    }
    return adoptCapture();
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
    return batches.adoptApproval(request, batchId, line) ? NO_REFUSAL : refusal;
  }
}
