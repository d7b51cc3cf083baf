package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import org.jspecify.annotations.Nullable;

/** Stores operations that the ledger had lost (S5). {@link ShardState} documents the methods. */
final class OperationAdopter {
  private final AppliedState state;
  private final OperationTable operations;
  private final PaymentLifecycle lifecycle;
  private long adoptionCount;

  OperationAdopter(AppliedState state) {
    this.state = state;
    this.operations = state.getOperations();
    this.lifecycle = state.getLifecycle();
  }

  @Nullable Operation adoptOperation(
      Operation request, long transactionId, String transactionText) {
    Decision.Builder decision =
        Decision.newBuilder()
            .setTransactionId(transactionId)
            .setTransactionText(transactionText)
            .setSource(DecisionSource.RESOLUTION);
    if (request.hasDeferral()) {
      adoptionCount++;
      return state.getTransitions().decideOperation(request, Outcome.APPROVED, decision.build());
    }
    Operation intent = adoptIntent(request);
    if (intent == null) {
      return null;
    }
    if (state.hasFormat3()
        && intent.getKind() == OperationKind.CAPTURE
        && !Attempts.hasParent(intent)) {
      // The lost history may have captured a duplicate of the approval that the ledger holds.
      intent =
          intent.toBuilder()
              .setOriginalTransactionId(transactionId)
              .setOriginalTransactionText(transactionText)
              .build();
    }
    Operation approval =
        state.getAttemptOutcomes().applyOutcome(intent, Outcome.APPROVED, decision.build(), false);
    if (state.hasFormat3() && approval.getKind() == OperationKind.AUTHORIZATION) {
      lifecycle.alignExpiry(approval);
    }
    if (state.hasFormat5() && approval.getKind() == OperationKind.REFUND) {
      // The refund and a dispute together can leave too little for a queued refund.
      new DisputeTransitions(state)
          .declineExcessRefunds(operations.getOperation(approval.getPaymentReference()));
    }
    return approval;
  }

  @Nullable Operation adoptDeferredRefund(Operation refund) {
    Operation intent =
        adoptIntent(refund.toBuilder().setDeferral(Deferral.getDefaultInstance()).build());
    if (intent != null) {
      operations.addIntent(intent);
    }
    return intent;
  }

  private @Nullable Operation adoptIntent(Operation request) {
    // The key of an attempt needs no index entry, because its parent is decided with it.
    ByteString key = Attempts.hasParent(request) ? ByteString.EMPTY : request.getIdempotencyKey();
    OperationTable.KeySlot keySlot = probeKey(request.getMerchant(), key);
    Operation holder = key.isEmpty() ? null : keySlot.operation();
    if ((holder != null && !Operations.isAdoptedClaimOf(holder, request.getReference()))
        || !(lifecycle.checkAdoption(request, state.getFormatVersion())
            instanceof Admission.Admitted admitted)) {
      return null;
    }
    if (request.hasRevision() && !tryRestoreRoot(request)) {
      return null;
    }
    Operation intent =
        (request.hasRevision() ? linkAttempt(request) : admitted.request().toBuilder())
            .setReference(operations.adoptReference(request.getReference()))
            .setCreatedAtMs(state.getJournalTimeMs())
            .setIntentEpoch(state.getEpoch())
            .build();
    if (!key.isEmpty() && holder == null) {
      operations.indexKey(keySlot.slot(), intent.getReference());
    }
    if (intent.hasRevision()) {
      operations.indexKey(
          lifecycle.getRevisions().findSlot(intent.getRevision()), intent.getReference());
    }
    adoptionCount++;
    state.getAuditor().excludeLaterRecord(intent, state.hasFormat4());
    lifecycle.recordIntent(intent);
    state.getTransitions().listIntent(intent);
    return intent;
  }

  boolean isUnpaidPaymentIntent(int merchant, long rootReference) {
    return operations.findOperation(rootReference) instanceof Operation root
        && Revisions.isRoot(root)
        && root.getMerchant() == merchant
        && Revisions.isUnpaid(lifecycle.getRevisions().findLatestRevision(root));
  }

  /** Creates the PaymentIntent of {@code attempt} if that is lost too. It must be unpaid. */
  private boolean tryRestoreRoot(Operation attempt) {
    long rootReference = attempt.getRevision().getRootReference();
    if (operations.findOperation(rootReference) == null) {
      Operation root =
          Operation.newBuilder()
              .setKind(OperationKind.CHECKOUT)
              .setMerchant(attempt.getMerchant())
              .setAmount(attempt.getAmount())
              .setCurrency(attempt.getCurrency())
              .setReference(operations.adoptReference(rootReference))
              .setCreatedAtMs(state.getJournalTimeMs())
              .setIntentEpoch(state.getEpoch())
              .build();
      state.getAuditor().excludeLaterRecord(root, state.hasFormat4());
      state.getTransitions().listIntent(root);
      state.getTransitions().decideOperation(root, Outcome.APPROVED, Decision.getDefaultInstance());
    }
    return isUnpaidPaymentIntent(attempt.getMerchant(), rootReference);
  }

  /**
   * Gives {@code attempt} the next revision, and the last details that name no other card's use.
   */
  private Operation.Builder linkAttempt(Operation attempt) {
    Operation root = operations.getOperation(attempt.getRevision().getRootReference());
    Operation latest = lifecycle.getRevisions().findLatestRevision(root);
    Operation content = Revisions.isUnconfirmed(latest.getKind()) ? latest : root;
    return attempt.toBuilder()
        .setRevision(Revisions.createNextRevision(latest))
        .setDetails(
            Revisions.isUnconfirmed(content.getKind()) ? content.getDetails() : ByteString.EMPTY);
  }

  @Nullable Operation findOperationByKey(int merchant, ByteString key) {
    return probeKey(merchant, key).operation();
  }

  void claimAdoptedKey(int merchant, ByteString key, long reference) {
    state
        .getTransitions()
        .createIntent(
            Operation.newBuilder()
                .setKind(OperationKind.KEY_CLAIM)
                .setMerchant(merchant)
                .setIdempotencyKey(key)
                .setPaymentReference(reference),
            probeKey(merchant, key).slot());
  }

  private OperationTable.KeySlot probeKey(int merchant, ByteString key) {
    return operations.probeKey(new KeyHash().hashKey(merchant, key), merchant, key);
  }

  long getAdoptionCount() {
    return adoptionCount;
  }
}
