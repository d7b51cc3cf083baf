package dev.lantern.payments.operation;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.Revision;

/**
 * Facts about the history of a PaymentIntent. It starts with a root, which is a CHECKOUT or a
 * payment, and continues with numbered revisions: updates, attempts and a cancellation. Each is an
 * operation with the whole content, so the latest one is the PaymentIntent's state.
 */
public final class Revisions {
  private Revisions() {}

  /** Returns whether {@code kind} holds the content of a PaymentIntent, but is no attempt. */
  public static boolean isUnconfirmed(OperationKind kind) {
    return kind == OperationKind.CHECKOUT || kind == OperationKind.CHECKOUT_UPDATE;
  }

  /** Returns whether {@code kind} holds the content of a PaymentIntent. */
  public static boolean hasContent(OperationKind kind) {
    return Operations.isPayment(kind) || isUnconfirmed(kind);
  }

  public static boolean isRoot(Operation operation) {
    return hasContent(operation.getKind()) && !operation.hasRevision();
  }

  /**
   * Returns whether another revision may follow {@code operation}: no card is or may be charged.
   */
  public static boolean isUnpaid(Operation operation) {
    return isUnconfirmed(operation.getKind())
        || (Operations.isPayment(operation.getKind()) && Operations.isUnsuccessful(operation));
  }

  /** Returns the reference in the id of the PaymentIntent that has {@code operation}'s content. */
  public static long getRootReference(Operation operation) {
    return operation.hasRevision()
        ? operation.getRevision().getRootReference()
        : operation.getReference();
  }

  public static long getRootCreatedAtMs(Operation operation) {
    return operation.hasRevision()
        ? operation.getRevision().getRootCreatedAtMs()
        : operation.getCreatedAtMs();
  }

  /** Returns the position that follows {@code latest}, which is a root or a revision. */
  public static Revision createNextRevision(Operation latest) {
    return Revision.newBuilder()
        .setRootReference(getRootReference(latest))
        .setNumber(latest.getRevision().getNumber() + 1)
        .setRootCreatedAtMs(getRootCreatedAtMs(latest))
        .build();
  }

  /**
   * Returns a request that creates nothing, because no revision has the number 0. Its result is the
   * operation of its key, or else the reason why the PaymentIntent takes no revision.
   */
  public static Operation.Builder createProbe(long rootReference) {
    return Operation.newBuilder()
        .setKind(OperationKind.CHECKOUT_UPDATE)
        .setRevision(Revision.newBuilder().setRootReference(rootReference));
  }

  /** Returns whether {@code request} belongs to an earlier operation's shard, not to its key's. */
  public static boolean hasTarget(OperationOrBuilder request) {
    return request.hasRevision() || Operations.isFollowUp(request.getKind());
  }

  /** Returns the reference of the earlier operation, if {@link #hasTarget}. */
  public static long getTargetReference(OperationOrBuilder request) {
    return request.hasRevision()
        ? request.getRevision().getRootReference()
        : request.getPaymentReference();
  }
}
