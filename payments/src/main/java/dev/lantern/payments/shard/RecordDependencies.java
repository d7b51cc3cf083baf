package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.replication.segment.MissingSegmentException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells which commands a replica can apply while it lacks segments, since applying cannot stop
 * halfway. Each missing record that it meets is fetched first.
 *
 * <p>An intent, a result or a void reads only the <em>family</em> of its operation: the payment,
 * its captures, cancellation and refunds, and their attempts. Any other command that reads records
 * waits for every segment. So does a shard whose journal has had a gap.
 */
record RecordDependencies(AppliedState state) {
  boolean canApply(List<ByteString> commands) {
    if (state.getSettlement().precedesGap(References.createReference(state.getShard(), 1))) {
      return false;
    }
    List<Long> references = new ArrayList<>();
    if (commands.isEmpty()) {
      // A term starts, and its leader will work on everything that is pending.
      addPendingReferences(references);
    }
    for (ByteString command : commands) {
      if (!addReferences(
          MessageTypes.parseMessage(ShardCommand.getDefaultInstance(), command), references)) {
        return false;
      }
    }
    return hasFamilies(references);
  }

  /** Returns whether the families of {@code references} are readable, and requests what is not. */
  boolean hasFamilies(List<Long> references) {
    List<Long> unread = new ArrayList<>(references);
    Set<Long> visited = new HashSet<>(Set.of(0L));
    boolean isComplete = true;
    while (!unread.isEmpty()) {
      long reference = unread.removeLast();
      try {
        if (visited.add(reference) && state.findOperation(reference) instanceof Operation found) {
          addRelatives(found, unread);
        }
      } catch (MissingSegmentException _) {
        isComplete = false;
      }
    }
    return isComplete;
  }

  /** Returns false if the records that {@code command} reads are unknown. */
  private static boolean addReferences(ShardCommand command, List<Long> references) {
    return switch (command.getKindCase()) {
      case INTENT -> {
        Operation request = command.getIntent().getRequest();
        references.add(request.getPaymentReference());
        references.add(request.getParentReference());
        yield true;
      }
      case PAYOUT -> !command.getPayout().hasPayoutReturn();
      case RESULT -> references.add(command.getResult().getReference());
      case SETTLEMENT -> {
        SettlementCommand settlement =
            MessageTypes.parseMessage(
                SettlementCommand.getDefaultInstance(), command.getSettlement());
        ResolutionCommand resolution = settlement.getResolution();
        references.add(resolution.getVoidReference());
        references.add(resolution.getVoidResult().getEntry().getReference());
        yield settlement.hasResolution();
      }
      case SKIPPED_SEQUENCE_COUNT -> command.getSkippedSequenceCount() == 0;
      case AUDIT_ID,
          AUDIT_CHECKPOINT,
          WEBHOOK_PROGRESS,
          REJECTED_KEY_HASH,
          INVALID_KEY_HASH,
          RENEWED_REFERENCE,
          SEALED_SEGMENT,
          ERASURE,
          KIND_NOT_SET ->
          true;
    };
  }

  private void addPendingReferences(List<Long> references) {
    state.getOpenOperations().forEach(open -> references.add(open.getIntent().getReference()));
    state
        .getDeferredOperations()
        .getOperations()
        .forEach(deferred -> references.add(deferred.getReference()));
    if (state.getSettlement().captureImage() instanceof SettlementImage image) {
      image.getVoidsList().forEach(entry -> references.add(entry.getReference()));
    }
  }

  private void addRelatives(Operation operation, List<Long> references) {
    references.add(operation.getPaymentReference());
    references.add(operation.getParentReference());
    references.add(operation.getDeferral().getOpenReference());
    references.addAll(operation.getDeferral().getFailedReferencesList());
    references.add(operation.getDecision().getAttemptReference());
    references.add(operation.getDecision().getAdoptedReference());
    references.addAll(operation.getDecision().getFailedReferencesList());
    if (Operations.isPayment(operation.getKind())) {
      PaymentState payment = state.getLifecycle().getState(operation);
      references.add(payment.getCaptureReference());
      references.add(payment.getCancelReference());
      references.addAll(payment.getRefundReferencesList());
    }
  }
}
