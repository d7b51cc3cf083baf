package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the details of one shard's proposed and pending operations, which every replica keeps in
 * its heap and in each checkpoint. Only the leader counts them, so replicas need not agree.
 */
final class DetailQuota {
  /** For all shards together, since one store can have a replica of each. */
  private static final long MAX_OPEN_BYTES = 64 << 20;

  /** A quota of its own: they wait for as long as one acquirer is down, and the others are up. */
  private static final long MAX_DEFERRED_BYTES = 32 << 20;

  /** The limits on the number of open and deferred operations cover details of this size. */
  private static final int UNCOUNTED_BYTES = 1 << 10;

  /**
   * What one operation counts.
   *
   * @param ownBytes its details, for as long as it is pending
   * @param paymentBytes its payment's details, which its gateway holds for as long as it is open
   */
  record Charge(int merchant, int ownBytes, int paymentBytes) {
    int getByteCount() {
      return ownBytes + paymentBytes;
    }
  }

  private record PendingCharge(long reference, Charge charge, FairQuota quota) {}

  private final OperationTable operations;
  private final FairQuota openQuota;
  private final FairQuota deferredQuota;
  private List<PendingCharge> pendingCharges = new ArrayList<>();

  DetailQuota(OperationTable operations, int paymentShardCount) {
    this.operations = operations;
    this.openQuota = new FairQuota(MAX_OPEN_BYTES / paymentShardCount);
    this.deferredQuota = new FairQuota(MAX_DEFERRED_BYTES / paymentShardCount);
    operations.getOpenOperations().forEach(open -> inheritOperation(open.getIntent()));
    operations.getDeferredOperations().getOperations().forEach(this::inheritOperation);
  }

  /** A further attempt has no details, and is never refused, because its parent was accepted. */
  Charge computeCharge(Operation request) {
    boolean hasPayment = Operations.isFollowUp(request.getKind()) && !Attempts.hasParent(request);
    return new Charge(
        request.getMerchant(),
        countDetailBytes(request),
        hasPayment ? countDetailBytes(operations.getOperation(request.getPaymentReference())) : 0);
  }

  /**
   * Counts {@code charge} until {@link #recordApplied}, or returns false if it does not fit.
   *
   * @param isDeferralLikely the operation's acquirer is draining or has deferred operations
   */
  boolean tryReserve(Charge charge, boolean isDeferralLikely) {
    if (charge.getByteCount() == 0) {
      return true;
    }
    boolean hasCapacity =
        openQuota.hasCapacityForAnySize(charge.merchant(), charge.getByteCount())
            && (!isDeferralLikely || fitsDeferredQuota(charge));
    if (hasCapacity) {
      openQuota.addBytes(charge.merchant(), charge.getByteCount());
    }
    return hasCapacity;
  }

  /** Moves a reserved {@code charge} to the operation that its proposal created, if any. */
  void recordApplied(Charge charge, @Nullable Operation operation) {
    if (charge.getByteCount() > 0) {
      long reference = operation == null ? 0 : operation.getReference();
      updateCharge(new PendingCharge(reference, charge, openQuota));
    }
  }

  /** Releases the bytes of the operations that have been decided or deferred. */
  void sweepCharges() {
    List<PendingCharge> charges = pendingCharges;
    pendingCharges = new ArrayList<>();
    charges.forEach(this::updateCharge);
  }

  private void inheritOperation(Operation operation) {
    Charge charge = new Charge(operation.getMerchant(), countDetailBytes(operation), 0);
    openQuota.addBytes(charge.merchant(), charge.getByteCount());
    recordApplied(charge, operation);
  }

  private boolean fitsDeferredQuota(Charge charge) {
    return charge.ownBytes() == 0
        || deferredQuota.hasCapacityForAnySize(charge.merchant(), charge.ownBytes());
  }

  /** An operation that was in flight and does not fit the deferred quota stays in the open one. */
  private void updateCharge(PendingCharge pending) {
    long reference = pending.reference();
    if (operations.findOpenOperation(reference) != null) {
      pendingCharges.add(pending);
      return;
    }
    Charge charge = pending.charge();
    pending.quota().addBytes(charge.merchant(), -charge.getByteCount());
    if (charge.ownBytes() > 0
        && operations.getDeferredOperations().findOperation(reference) != null) {
      FairQuota quota =
          pending.quota().equals(deferredQuota) || fitsDeferredQuota(charge)
              ? deferredQuota
              : openQuota;
      quota.addBytes(charge.merchant(), charge.ownBytes());
      pendingCharges.add(
          new PendingCharge(reference, new Charge(charge.merchant(), charge.ownBytes(), 0), quota));
    }
  }

  private static int countDetailBytes(Operation operation) {
    return Math.max(0, operation.getDetails().size() - UNCOUNTED_BYTES);
  }
}
