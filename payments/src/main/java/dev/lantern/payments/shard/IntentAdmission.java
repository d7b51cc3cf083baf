package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse.Status;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.cluster.SettingsRules;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.shard.Leadership;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The leader's checks of a request with a new key: whether it is rejected, refused or deferred. */
final class IntentAdmission {
  private final AppliedState state;
  private final Leadership leadership;
  private final InDoubtTracker inDoubtTracker;
  private final SettlementLeader settlement;
  private final RevisionAdmission revisions;
  private final int paymentShardCount;
  private Set<String> fullCurrencies = Set.of();

  IntentAdmission(
      AppliedState state,
      Leadership leadership,
      InDoubtTracker inDoubtTracker,
      SettlementLeader settlement,
      int paymentShardCount) {
    this.state = state;
    this.leadership = leadership;
    this.inDoubtTracker = inDoubtTracker;
    this.settlement = settlement;
    this.revisions = new RevisionAdmission(state, leadership);
    this.paymentShardCount = paymentShardCount;
  }

  /**
   * An overflow in the application of a command would halt every replica. Half of the range is left
   * for operations that are already accepted, and each shard has a share, since reads add them up.
   */
  void updateFullCurrencies() {
    fullCurrencies = state.getLedger().findFullCurrencies((1L << 62) / paymentShardCount);
  }

  Admission checkAdmission(Operation request) {
    Admission admission = revisions.resolveRequest(request);
    Operation resolved = request;
    if (admission instanceof Admission.Admitted(Operation candidate)) {
      resolved = candidate;
      admission =
          state
              .getLifecycle()
              .checkAdmission(resolved, leadership.getClusterView().getFormatVersion());
    }
    if (dependsOnGap(resolved, admission)) {
      return new Admission.Busy();
    }
    if (!(admission instanceof Admission.Admitted(Operation admitted))) {
      return admission;
    }
    OperationKind kind = admitted.getKind();
    if (kind == OperationKind.REFUND && isRetired(admitted)) {
      return new Admission.Rejected(Rejection.ACQUIRER_RETIRED);
    }
    if (kind == OperationKind.REFUND
        && !Attempts.hasParent(admitted)
        && ClusterFormat.hasFormat5(leadership.getClusterView())
        && state.getTransitions().findRefundableAmount(admitted) < admitted.getAmount()) {
      return new Admission.Rejected(Rejection.CHARGE_UNCOLLECTED);
    }
    boolean isNewCharge =
        Operations.isPayment(kind)
            || (kind == OperationKind.CAPTURE && !Attempts.hasParent(admitted));
    return isNewCharge && fullCurrencies.contains(admitted.getCurrency())
        ? new Admission.Rejected(Rejection.LEDGER_FULL)
        : admission;
  }

  /** Returns whether the search of a gap, or an adoption, can change {@code admission} (S5). */
  private boolean dependsOnGap(Operation request, Admission admission) {
    if (!Revisions.hasTarget(request) || Attempts.hasParent(request)) {
      return false;
    }
    long reference = Revisions.getTargetReference(request);
    SettlementState settlementState = state.getSettlement();
    return admission.equals(new Admission.Rejected(Rejection.PAYMENT_NOT_FOUND))
        ? settlementState.mayBeLost(reference, leadership.getClusterView().getRecoveryHold())
        : settlementState.maySearchResume(reference);
  }

  /** An operation that was already accepted is still attempted wherever that is possible. */
  private boolean isRetired(Operation request) {
    return !Attempts.hasParent(request)
        && (SettingsRules.isRetired(leadership.getClusterView(), request.getAcquirer())
            || wasRetiredBeforeRecovery(request.getAcquirer()));
  }

  /** Rebuilt witnesses list only the acquirers that the nodes have, or that the ledger needs. */
  private boolean wasRetiredBeforeRecovery(String acquirer) {
    ClusterView view = leadership.getClusterView();
    return !settlement.isConfigured(acquirer)
        && !view.getRecoveryHold()
        && SettingsRules.isUnlisted(view, acquirer)
        && !state.getSettlement().hasUnfinishedWork(acquirer);
  }

  @Nullable Status findRefusal(BeginIntent begin, Operation admitted) {
    if (begin.getEpoch() != leadership.getEpoch()) {
      return Status.WRONG_EPOCH;
    }
    if (leadership.getClusterView().getRecoveryHold()) {
      return Status.RECOVERY_HOLD;
    }
    if (leadership.isAtCapacity()) {
      return Status.AT_CAPACITY;
    }
    if (Operations.isExternal(admitted.getKind()) && !isAcquirerAvailable(admitted)) {
      return Status.ACQUIRER_DRAINING;
    }
    if (delaysSwitchover(admitted)) {
      return Status.ACQUIRER_DRAINING;
    }
    if (settlement.mayRepeatLostOperation(admitted) || settlement.awaitsCapture(admitted)) {
      return Status.PAYMENT_BUSY;
    }
    boolean isKeyLocal =
        KeyHash.getShard(begin.getKeyHash(), paymentShardCount) == state.getShard();
    return isKeyLocal
            || begin.getIsKeyClaimed()
            || Attempts.hasParent(admitted)
            || CustomerChanges.hasStepKey(admitted)
        ? null
        : Status.CLAIM_KEY_FIRST;
  }

  /** A drain waits for every call in flight, so the backlog is left to the incoming site (E4). */
  private boolean delaysSwitchover(Operation request) {
    return leadership.getClusterView().getPhase() == EpochPhase.EPOCH_PHASE_DRAINING
        && (Attempts.hasParent(request) || request.getKind() == OperationKind.STRAY_REFUND);
  }

  private boolean isAcquirerAvailable(Operation request) {
    String acquirer = request.getAcquirer();
    if (!settlement.isConfigured(acquirer) || isRetired(request) || isChanging(request)) {
      return false;
    }
    if (isDeferrable(request)) {
      return state.getDeferredOperations().hasCapacityFor(request);
    }
    return settlement.isAccepting(request)
        && !(Operations.isPayment(request.getKind()) && exceedsRecoveryCapacity(acquirer));
  }

  private boolean isChanging(Operation request) {
    ClusterView view = leadership.getClusterView();
    return (!Attempts.hasParent(request) && SettingsRules.isRetiring(view, request.getAcquirer()))
        || (Operations.isPayment(request.getKind())
            && SettingsRules.isBeingAdded(view, request.getAcquirer()));
  }

  /** The queue of deferred operations has a quota, and the acquirer's limits pace it. */
  boolean mustDefer(Operation request) {
    return isDeferrable(request)
        && (!settlement.isAccepting(request) || exceedsRecoveryCapacity(request.getAcquirer()));
  }

  boolean isDeferrable(Operation request) {
    return Attempts.isDeferrable(request.getKind()) && !Attempts.hasParent(request);
  }

  /** The gateways' caps count only their own payments, and none inherited in a takeover (P7). */
  private boolean exceedsRecoveryCapacity(String acquirer) {
    return inDoubtTracker.hasOperationsInDoubt(acquirer)
        && state.getOperations().countOpenOperations(acquirer)
            >= settlement.computeMaxOpenCount(acquirer) / paymentShardCount;
  }
}
