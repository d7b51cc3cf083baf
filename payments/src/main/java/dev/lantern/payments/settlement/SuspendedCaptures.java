package dev.lantern.payments.settlement;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.ShardState;

/**
 * Leaves to an operator whether a capture that its acquirer was rejecting at a journal gap is sent
 * again (S5). Further rejections decline it without a trace, so only the merchant knows its result.
 */
record SuspendedCaptures(ShardState shard, ExceptionTable exceptions) {
  void suspendRejectedCaptures() {
    for (Operation capture : shard.getDeferredOperations().getOperations()) {
      // Rejections do not decline a capture in doubt.
      if (capture.getKind() == OperationKind.CAPTURE
          && capture.getDeferral().getFailedReferencesCount() > 0
          && !capture.getDeferral().getIsInDoubt()) {
        exceptions.raiseException(
            SettlementException.newBuilder()
                .setKey(createKey(capture, capture.getReference()))
                .setTransaction(Transactions.toTransaction(capture)));
      }
    }
  }

  /** Returns whether {@code request} is an attempt of a capture that awaits an operator. */
  boolean isSuspended(Operation request) {
    return request.getKind() == OperationKind.CAPTURE
        && Attempts.hasParent(request)
        && exceptions.findException(createKey(request, request.getParentReference()))
            instanceof SettlementException exception
        && !exception.getIsClosed();
  }

  void recordOutcome(Operation capture) {
    exceptions.closeException(createKey(capture, capture.getReference()), Remedy.RESOLVED);
  }

  /** Declines the capture of the open exception with {@code key}, also if an attempt is open. */
  void declineCapture(ExceptionKey key) {
    exceptions.closeException(key, Remedy.MARKED_FAILED);
    shard.decideCapture(key.getSubject(), /* isApproved= */ false);
    exceptions.closeException(
        key.toBuilder().setKind(ExceptionKind.CAPTURE_UNRESOLVED).build(), Remedy.MARKED_FAILED);
  }

  private static ExceptionKey createKey(Operation operation, long captureReference) {
    return Transactions.createKey(
        operation.getAcquirer(), ExceptionKind.CAPTURE_SUSPENDED, captureReference);
  }
}
