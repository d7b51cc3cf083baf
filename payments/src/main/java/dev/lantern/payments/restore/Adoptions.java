package dev.lantern.payments.restore;

import static dev.lantern.payments.settlement.tables.ExceptionActions.NO_REFUSAL;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.shard.ShardState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies an operator's adoption (S5): compares what it states with the ledger, reserves its key,
 * and postpones it while the transaction cannot enter the ledger. Each method returns its refusal.
 */
public record Adoptions(SettlementTables tables, ShardState shard, ExceptionTable exceptions) {

  public Adoptions(SettlementTables tables) {
    this(tables, tables.getShardState(), tables.getExceptions());
  }

  /** Handles the first adoption of {@code exception}, and from format 3 also a repeated one. */
  public String adoptException(SettlementException exception, ResolveException command) {
    if (exception.getKey().getKind() == ExceptionKind.VOID_WITHHELD) {
      return adoptWithheldPayment(exception, command);
    }
    if (shard.hasFormat3()) {
      String refusal = adoptOrPostpone(exception, command);
      if (!refusal.isEmpty()
          && exception.getRemedy() == Remedy.ADOPTION_PENDING
          && command.equals(exception.getAdoption())) {
        exceptions.putException(exception.toBuilder().clearRemedy().clearAdoption());
      }
      return refusal;
    }
    ShardBatches batches = tables.openBatches(exception.getKey().getAcquirer());
    if (isBatchClosing(exception)) {
      return "batch=" + batches.getOldestBatchId() + " is closing: repeat when it has settled";
    }
    String refusal = new Adoption(tables, exception).adoptTransaction(command);
    if (refusal.isEmpty()) {
      exceptions.closeException(exception.getKey(), Remedy.ADOPTED);
    }
    return refusal;
  }

  /** Returns whether the transaction of {@code exception} cannot enter the ledger yet. */
  public boolean mustPostpone(SettlementException exception, ResolveException command) {
    long paymentReference = command.getPaymentReference();
    return isBatchClosing(exception)
        || (Transactions.isRefund(exception.getTransaction())
            && (tables.hasOpenFollowUp(paymentReference)
                || (tables.findRecordedOperation(paymentReference) instanceof Operation payment
                    && tables.hasPendingCapture(payment))
                || exceptions.findPendingAdoption(paymentReference) != null));
  }

  /** A batch that is closing may already hold the transaction, and its content is fixed (S2). */
  private boolean isBatchClosing(SettlementException exception) {
    ShardBatches batches = tables.getBatches(exception.getKey().getAcquirer());
    return exception.getBatchId() == 0
        ? batches.getStage() != BatchStage.OPEN
        : exception.getBatchId() >= batches.getOldestBatchId();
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
    if (exception.getRemedy() == Remedy.ADOPTED) {
      return findConflict(listing, readRecordedAdoption(listing), command);
    }
    return ExceptionActions.listActions(listing).contains(Action.ADOPT)
        ? adoptException(listing, command)
        : "its transaction has been voided, or that exception closed";
  }

  private String adoptOrPostpone(SettlementException exception, ResolveException request) {
    ResolveException recorded = readRecordedAdoption(exception);
    String refusal = findConflict(exception, recorded, request);
    if (!refusal.isEmpty()) {
      return refusal;
    }
    ResolveException command =
        request.toBuilder().mergeFrom(recorded).setKey(exception.getKey()).build();
    boolean isNewKey =
        recorded.getIdempotencyKey().isEmpty() && !request.getIdempotencyKey().isEmpty();
    boolean isAdopted = exception.getRemedy() == Remedy.ADOPTED;
    boolean isPostponed = !isAdopted && mustPostpone(exception, command);
    if (isNewKey && !isKeyAvailable(exception, command)) {
      return Adoption.USED_KEY_REFUSAL;
    }
    refusal = isAdopted ? NO_REFUSAL : checkAdoption(exception, command);
    if (refusal.isEmpty() && !isAdopted && !isPostponed) {
      refusal = new Adoption(tables, exception).adoptTransaction(command);
    }
    if (!refusal.isEmpty()) {
      return refusal;
    }
    int merchant = findMerchant(exception, command);
    if (isNewKey && findKeyHolder(merchant, command.getIdempotencyKey()) == null) {
      long reference = getObjectReference(exception, command);
      shard.claimAdoptedKey(merchant, command.getIdempotencyKey(), reference);
      if (Transactions.isRefund(exception.getTransaction())) {
        // The claim fixes the refund's id.
        command = command.toBuilder().setRefundReference(reference).build();
      }
    }
    exceptions.putException(
        exception.toBuilder()
            .setAdoption(command)
            .setRemedy(isPostponed ? Remedy.ADOPTION_PENDING : Remedy.ADOPTED)
            .setIsClosed(!isPostponed));
    return NO_REFUSAL;
  }

  /** Returns what the ledger and earlier adoptions state about the transaction. */
  private ResolveException readRecordedAdoption(SettlementException exception) {
    ResolveException.Builder recorded = exception.getAdoption().toBuilder();
    Operation operation = tables.findRecordedOperation(exception.getTransaction().getReference());
    if (operation != null && Attempts.hasParent(operation)) {
      operation = shard.findOperation(operation.getParentReference());
    }
    if (operation != null) {
      recorded.setMerchant(operation.getMerchant());
      if (operation.hasRevision()) {
        recorded.setRootReference(Revisions.getRootReference(operation));
      }
      if (operation.getKind() == OperationKind.REFUND) {
        recorded
            .setPaymentReference(operation.getPaymentReference())
            .setRefundReference(operation.getReference());
      }
      if (!operation.getIdempotencyKey().isEmpty()) {
        recorded.setIdempotencyKey(operation.getIdempotencyKey());
      }
    }
    return recorded.build();
  }

  /** Names a field of {@code request} that the adoption would otherwise ignore. */
  private String findConflict(
      SettlementException exception, ResolveException recorded, ResolveException request) {
    if (!Transactions.isRefund(exception.getTransaction())
        && (request.getPaymentReference() != 0 || request.getRefundReference() != 0)) {
      return "it is no refund, and so takes no payment or refund id";
    }
    if (request.getIsSale()
        && (Transactions.isRefund(exception.getTransaction())
            || (tables.findRecordedOperation(exception.getTransaction().getReference())
                    instanceof Operation payment
                && payment.getKind() != OperationKind.SALE))) {
      return "it is no sale";
    }
    if (request.getRootReference() != 0
        && request.getRootReference() != recorded.getRootReference()
        && !(recorded.getRootReference() == 0 && canTakeRoot(exception, request))) {
      return "it cannot be a confirmation of payment_intent="
          + References.formatId("pi_", request.getRootReference());
    }
    int merchant = findMerchant(exception, request.toBuilder().mergeFrom(recorded).build());
    if (isConflict(merchant, request.getMerchant())) {
      return "it belongs to merchant=" + MerchantIds.formatId(merchant);
    }
    if (isConflict(recorded.getPaymentReference(), request.getPaymentReference())) {
      return "it belongs to payment=" + References.formatId("pi_", recorded.getPaymentReference());
    }
    if (isConflict(recorded.getRefundReference(), request.getRefundReference())) {
      return "it belongs to refund=" + References.formatId("re_", recorded.getRefundReference());
    }
    ByteString recordedKey = KeyEncodings.convertToUtf8(recorded.getIdempotencyKey());
    ByteString key = KeyEncodings.convertToUtf8(request.getIdempotencyKey());
    return recordedKey.isEmpty() || key.isEmpty() || recordedKey.equals(key)
        ? NO_REFUSAL
        : "the ledger holds it under another idempotency key";
  }

  /** Only a payment that the ledger still lacks can join a PaymentIntent. */
  private boolean canTakeRoot(SettlementException exception, ResolveException request) {
    AcquirerTransaction line = exception.getTransaction();
    long rootReference = request.getRootReference();
    return !Transactions.isRefund(line)
        && tables.findRecordedOperation(line.getReference()) == null
        && rootReference < line.getReference()
        && tables.isOwnReference(rootReference)
        && (tables.getShardState().findOperation(rootReference) == null
            ? tables.getGaps().reachesFirstGap(References.getSequence(rootReference))
            : tables.getShardState().isUnpaidPaymentIntent(request.getMerchant(), rootReference));
  }

  private static boolean isConflict(long recordedValue, long requestedValue) {
    return recordedValue != 0 && requestedValue != 0 && recordedValue != requestedValue;
  }

  private String checkAdoption(SettlementException exception, ResolveException command) {
    AcquirerTransaction line = exception.getTransaction();
    SettlementException pending = exceptions.findPendingAdoption(line.getReference());
    if (pending != null && !pending.getKey().equals(exception.getKey())) {
      return Adoption.OTHER_APPROVAL_REFUSAL;
    }
    String refusal = new Adoption(tables, exception).checkTransaction(command);
    if (!refusal.isEmpty() || !Transactions.isRefund(line)) {
      return refusal;
    }
    if (findMerchant(exception, command) == 0) {
      return Adoption.MISSING_PAYMENT_REFUSAL;
    }
    long reference = getObjectReference(exception, command);
    Operation refund = shard.findOperation(reference);
    boolean isLost =
        tables.isOwnReference(reference)
            && reference > command.getPaymentReference()
            && reference < line.getReference()
            && refund == null;
    return reference == line.getReference() || isLost || isPendingRefund(refund, line, command)
        ? NO_REFUSAL
        : "refund=%s is neither lost nor a pending refund of this payment, amount and key"
            .formatted(References.formatId("re_", reference));
  }

  private boolean isKeyAvailable(SettlementException exception, ResolveException command) {
    Operation holder = findKeyHolder(findMerchant(exception, command), command.getIdempotencyKey());
    return holder == null
        || Operations.isAdoptedClaimOf(holder, getObjectReference(exception, command))
        || (exception.getRemedy() != Remedy.ADOPTED
            && isPendingRefund(holder, exception.getTransaction(), command));
  }

  /** Returns whether {@code line} can be an attempt of {@code refund}. */
  private static boolean isPendingRefund(
      @Nullable Operation refund, AcquirerTransaction line, ResolveException command) {
    ByteString key = command.getIdempotencyKey();
    return refund != null
        && refund.getKind() == OperationKind.REFUND
        && refund.getOutcome() == Outcome.PENDING
        && !Attempts.hasParent(refund)
        && refund.getPaymentReference() == command.getPaymentReference()
        && refund.getAmount() == line.getAmount()
        && !isConflict(refund.getReference(), command.getRefundReference())
        && (key.isEmpty() || key.equals(KeyEncodings.convertToUtf8(refund.getIdempotencyKey())));
  }

  private @Nullable Operation findKeyHolder(int merchant, ByteString key) {
    return KeyEncodings.listEncodings(KeyEncodings.decodeKey(key)).stream()
        .map(encoding -> shard.findOperationByKey(merchant, encoding))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns 0 for a refund whose payment is neither recorded nor being adopted. */
  private int findMerchant(SettlementException exception, ResolveException command) {
    if (!Transactions.isRefund(exception.getTransaction())) {
      return command.getMerchant();
    }
    Operation payment = tables.findRecordedOperation(command.getPaymentReference());
    if (payment != null) {
      return Operations.isPayment(payment.getKind()) ? payment.getMerchant() : 0;
    }
    SettlementException pending = exceptions.findPendingAdoption(command.getPaymentReference());
    return pending == null ? 0 : pending.getAdoption().getMerchant();
  }

  /** Returns the reference in the id that the merchant holds. */
  private static long getObjectReference(SettlementException exception, ResolveException command) {
    return command.getRefundReference() == 0
        ? exception.getTransaction().getReference()
        : command.getRefundReference();
  }
}
