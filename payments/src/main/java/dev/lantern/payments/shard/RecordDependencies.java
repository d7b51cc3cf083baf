package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SearchReference;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.replication.shard.MissingSegmentException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells which records a command will read, since applying cannot stop halfway, and requests those
 * that are not local.
 *
 * <p>A command reads the <em>families</em> of the operations that it names or that are pending: the
 * payment, its captures, cancellation and refunds, and their attempts. A read that this class does
 * not foresee is safe, but makes the replica reload its checkpoint.
 */
record RecordDependencies(AppliedState state) {
  private static final Pattern REFERENCE_FIELD = Pattern.compile(".*references?|subject");

  /** A term starts with an entry without commands, and its leader works on all that is pending. */
  boolean canApply(List<ShardCommand> commands) {
    List<Long> references = new ArrayList<>();
    if (commands.isEmpty()) {
      addPendingReferences(references);
    }
    commands.forEach(command -> addReferences(command, references));
    return findMissingRecord(references) == null;
  }

  /** Throws unless the command that {@code request} leads to could be applied at once. */
  void requireRecords(Message request) {
    List<Long> references = new ArrayList<>(0);
    switch (request) {
      case BeginIntent begin -> addIntentReferences(begin.getOperation(), references);
      case RecordOutcome report -> addResultReference(report.getReference(), references);
      case SettlementCommand _, ResolveException _, SearchReference _ ->
          addNamedReferences(request, references);
      default -> {}
    }
    if (findMissingRecord(references) instanceof MissingSegmentException missing) {
      throw missing;
    }
  }

  /** Returns the references that {@code command} names, without their families. */
  List<Long> listReferences(ShardCommand command) {
    List<Long> references = new ArrayList<>(0);
    addReferences(command, references);
    return references;
  }

  /** Keeps the records of pending operations local, by reading them. */
  void pinPendingFamilies() {
    var _ = canApply(List.of());
  }

  /** Reads every family, so that all absent segments are requested together. */
  private @Nullable MissingSegmentException findMissingRecord(List<Long> unread) {
    if (unread.isEmpty()) {
      return null;
    }
    Set<Long> visited = new HashSet<>(Set.of(0L));
    MissingSegmentException missing = null;
    while (!unread.isEmpty()) {
      long reference = unread.removeLast();
      try {
        if (visited.add(reference) && state.findOperation(reference) instanceof Operation found) {
          addRelatives(found, unread);
        }
      } catch (MissingSegmentException e) {
        missing = e;
      }
    }
    return missing;
  }

  private void addReferences(ShardCommand command, List<Long> references) {
    switch (command.getKindCase()) {
      case INTENT -> addIntentReferences(command.getIntent().getRequest(), references);
      case RESULT -> addResultReference(command.getResult().getReference(), references);
      case SETTLEMENT ->
          addNamedReferences(
              MessageTypes.parseMessage(
                  SettlementCommand.getDefaultInstance(), command.getSettlement()),
              references);
      case SKIPPED_SEQUENCE_COUNT -> addPendingReferences(references);
      case PAYOUT -> addPayoutReference(command.getPayout(), references);
      case WEBHOOK_PROGRESS, SEALED_SEGMENT, AUDIT_CHECKPOINT, ERASURE, EXPIRY -> {}
      default -> addNamedReferences(command, references);
    }
  }

  private void addPayoutReference(PayoutCommand command, List<Long> references) {
    if (command.hasPayoutReturn()) {
      PayoutKey key = command.getPayoutReturn().getKey();
      references.add(new PayoutTransitions(state).readPayout(key).getReference());
    }
  }

  /** A customer's change reads only the copies in the general table. */
  private static void addIntentReferences(Operation request, List<Long> references) {
    if (request.getKind() != OperationKind.CUSTOMER_CHANGE
        && (request.getPaymentReference() != 0 || request.getParentReference() != 0)) {
      references.add(request.getPaymentReference());
      references.add(request.getParentReference());
    }
  }

  /** An open payment, which is the usual case, has no final relatives. */
  private void addResultReference(long reference, List<Long> references) {
    if (state.getOperations().findOpenOperation(reference) instanceof OpenOperation open) {
      addIntentReferences(open.getIntent(), references);
    } else {
      references.add(reference);
    }
  }

  /** Adds each reference that {@code message} holds at any depth, or that its exception does. */
  private void addNamedReferences(Message message, List<Long> references) {
    addNamedReferences(message, references, new HashSet<>());
  }

  private void addNamedReferences(Message message, List<Long> references, Set<ExceptionKey> keys) {
    if (message instanceof ExceptionKey key && keys.add(key)) {
      state
          .getSettlement()
          .findException(key)
          .ifPresent(found -> addNamedReferences(found, references, keys));
    }
    message
        .getAllFields()
        .forEach((field, value) -> {
          for (Object element : value instanceof List<?> list ? list : List.of(value)) {
            if (element instanceof Message nested) {
              addNamedReferences(nested, references, keys);
            } else if (element instanceof Long number
                && REFERENCE_FIELD.matcher(field.getName()).matches()) {
              references.add(number);
            }
          }
        });
  }

  private void addPendingReferences(List<Long> references) {
    state.getOpenOperations().forEach(open -> addIntentReferences(open.getIntent(), references));
    state
        .getDeferredOperations()
        .getOperations()
        .forEach(deferred -> references.add(deferred.getReference()));
    if (state.getSettlement().captureImage() instanceof SettlementImage image) {
      image.getVoidsList().forEach(entry -> references.add(entry.getReference()));
    }
  }

  /** Adds the attempts that {@code operation} names, and possibly 0. */
  static void addAttempts(Operation operation, Collection<Long> references) {
    references.add(operation.getDeferral().getOpenReference());
    references.addAll(operation.getDeferral().getFailedReferencesList());
    references.add(operation.getDecision().getAttemptReference());
    references.add(operation.getDecision().getAdoptedReference());
    references.addAll(operation.getDecision().getFailedReferencesList());
  }

  void addRelatives(Operation operation, List<Long> references) {
    references.add(operation.getPaymentReference());
    references.add(operation.getParentReference());
    addAttempts(operation, references);
    if (Operations.isPayment(operation.getKind())) {
      PaymentState payment = state.getLifecycle().getState(operation);
      references.add(payment.getCaptureReference());
      references.add(payment.getCancelReference());
      references.addAll(payment.getRefundReferencesList());
    }
  }
}
