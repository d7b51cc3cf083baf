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
  private static final long MAX_CLUSTER_BYTES = 64 << 20;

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

  private record PendingCharge(long reference, Charge charge) {}

  private final OperationTable operations;
  private final FairQuota quota;
  private List<PendingCharge> pendingCharges = new ArrayList<>();

  DetailQuota(OperationTable operations, int paymentShardCount) {
    this.operations = operations;
    this.quota = new FairQuota(MAX_CLUSTER_BYTES / paymentShardCount);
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

  /** Counts {@code charge} until {@link #recordApplied}, or returns false if it does not fit. */
  boolean tryReserve(Charge charge) {
    if (charge.getByteCount() == 0) {
      return true;
    }
    boolean hasCapacity = quota.hasCapacityFor(charge.merchant(), charge.getByteCount());
    if (hasCapacity) {
      quota.addBytes(charge.merchant(), charge.getByteCount());
    }
    return hasCapacity;
  }

  /** Moves a reserved {@code charge} to the operation that its proposal created, if any. */
  void recordApplied(Charge charge, @Nullable Operation operation) {
    if (charge.getByteCount() > 0) {
      updateCharge(operation == null ? 0 : operation.getReference(), charge);
    }
  }

  /** Releases the bytes of the operations that have been decided or deferred. */
  void sweepCharges() {
    List<PendingCharge> charges = pendingCharges;
    pendingCharges = new ArrayList<>();
    charges.forEach(pending -> updateCharge(pending.reference(), pending.charge()));
  }

  private void inheritOperation(Operation operation) {
    Charge charge = new Charge(operation.getMerchant(), countDetailBytes(operation), 0);
    quota.addBytes(charge.merchant(), charge.getByteCount());
    recordApplied(charge, operation);
  }

  private void updateCharge(long reference, Charge charge) {
    Charge remainder = charge;
    if (operations.findOpenOperation(reference) == null) {
      boolean isDeferred = operations.getDeferredOperations().findOperation(reference) != null;
      remainder = new Charge(charge.merchant(), isDeferred ? charge.ownBytes() : 0, 0);
      quota.addBytes(charge.merchant(), remainder.getByteCount() - charge.getByteCount());
    }
    if (remainder.getByteCount() > 0) {
      pendingCharges.add(new PendingCharge(reference, remainder));
    }
  }

  private static int countDetailBytes(Operation operation) {
    return Math.max(0, operation.getDetails().size() - UNCOUNTED_BYTES);
  }
}
