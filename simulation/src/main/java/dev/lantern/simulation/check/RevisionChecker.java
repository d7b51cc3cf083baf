package dev.lantern.simulation.check;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import java.util.HashMap;
import java.util.Map;

/** P10: an approved attempt, or a cancellation before any, is its PaymentIntent's last revision. */
public final class RevisionChecker {
  private final Map<Long, Operation> lastRevisionsByRoot = new HashMap<>();

  public void checkAnswer(Operation operation) {
    if (!operation.hasRevision()
        || operation.getOutcome() != Outcome.APPROVED
        || operation.getKind() == OperationKind.CHECKOUT_UPDATE) {
      return;
    }
    Operation other =
        lastRevisionsByRoot.putIfAbsent(operation.getRevision().getRootReference(), operation);
    if (other != null && other.getReference() != operation.getReference()) {
      throw new InvariantViolation(
          "a PaymentIntent is paid or canceled once", other + " and " + operation);
    }
  }
}
