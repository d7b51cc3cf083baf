package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.Leadership;

/**
 * The leader's rules for a request that names a PaymentIntent (P10). A revision is admitted only
 * while the latest one is unpaid, which is final. {@link IntentService} then holds the revision's
 * slot until it is applied, so no replica has to check again.
 */
record RevisionAdmission(AppliedState state, Leadership leadership) {
  /** Bounds a search for the latest revision, and the cards that one PaymentIntent can test. */
  static final int MAX_REVISION_COUNT = 500;

  /**
   * Admits an update, an attempt or the cancellation of an unpaid PaymentIntent. Any other admitted
   * request now names the attempt that it applies to, and has yet to pass the {@link
   * PaymentLifecycle}.
   */
  Admission resolveRequest(Operation request) {
    if (!Revisions.hasTarget(request) || Attempts.hasParent(request) || request.getNamesCharge()) {
      return new Admission.Admitted(request);
    }
    Operation root = state.findOperation(Revisions.getTargetReference(request));
    if (root == null || !Revisions.isRoot(root) || root.getMerchant() != request.getMerchant()) {
      return new Admission.Rejected(Rejection.PAYMENT_NOT_FOUND);
    }
    Operation latest = state.getLifecycle().getRevisions().findLatestRevision(root);
    if (Revisions.isUnpaid(latest)) {
      return checkUnpaid(request, latest);
    }
    if (request.hasRevision() && latest.getOutcome() == Outcome.PENDING) {
      return new Admission.Busy();
    }
    if (request.hasRevision() || latest.getKind() == OperationKind.CANCEL) {
      return new Admission.Rejected(Rejection.UNEXPECTED_STATE);
    }
    return new Admission.Admitted(
        request.toBuilder().setPaymentReference(latest.getReference()).build());
  }

  private Admission checkUnpaid(Operation request, Operation latest) {
    ClusterView view = leadership.getClusterView();
    if (!ClusterFormat.hasFormat4(view)) {
      // Only a gateway that has already learned of format 4 sends a revision.
      return request.hasRevision()
          ? new Admission.Busy()
          : new Admission.Rejected(Rejection.UNEXPECTED_STATE);
    }
    // A lost history may have changed the amount, canceled the PaymentIntent or charged a card.
    boolean precedesGap = state.getSettlement().precedesGap(Revisions.getRootReference(latest));
    if (precedesGap && state.getSettlement().mayLackTransactions(view.getRecoveryHold())) {
      return new Admission.Busy();
    }
    if (request.getKind() == OperationKind.CANCEL) {
      return new Admission.Admitted(createCancellation(request, latest));
    }
    if (!request.hasRevision()) {
      return new Admission.Rejected(Rejection.UNEXPECTED_STATE);
    }
    if (precedesGap) {
      return new Admission.Rejected(Rejection.PRECEDES_GAP);
    }
    if (latest.getRevision().getNumber() >= MAX_REVISION_COUNT) {
      return new Admission.Rejected(Rejection.TOO_MANY_REVISIONS);
    }
    return request.getRevision().equals(Revisions.createNextRevision(latest))
        ? new Admission.Admitted(request)
        : new Admission.Stale();
  }

  /** It releases nothing, and so names no transaction. */
  private static Operation createCancellation(Operation request, Operation latest) {
    return request.toBuilder()
        .setRevision(Revisions.createNextRevision(latest))
        .setPaymentReference(latest.getReference())
        .setAmount(latest.getAmount())
        .setCurrency(latest.getCurrency())
        .setAcquirer(latest.getAcquirer())
        .build();
  }
}
