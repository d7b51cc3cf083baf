package dev.lantern.simulation.check;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.replication.gateway.Lease;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks what merchants and acquirers observe while a schedule runs. */
public final class PaymentChecker {
  private final Map<ByteString, OperationView> finalViewsByKey = new LinkedHashMap<>();
  private final Set<String> sentOperations = new HashSet<>();
  private final CiphertextChecker ciphertextChecker;
  private long highestActingEpoch;

  public PaymentChecker(CiphertextChecker ciphertextChecker) {
    this.ciphertextChecker = ciphertextChecker;
  }

  /** Returns every outcome that a merchant has received. */
  public List<Operation> getFinalOperations() {
    return finalViewsByKey.values().stream().map(OperationView::getOperation).toList();
  }

  public boolean isFinal(ByteString key) {
    return finalViewsByKey.containsKey(key);
  }

  /** P1: nothing is sent twice. Each key has its own card number, or a saved card and an amount. */
  public void checkSend(AcquirerCall call, long leaseEpoch) {
    checkLease(leaseEpoch);
    if (call.hasAuthorize() && !call.getAuthorize().getIsVerification()) {
      long amount = call.getAuthorize().getOperation().getAmount();
      requireFirstSend(
          "card="
              + call.getAuthorize().getCardNumber()
              + (call.getAuthorize().hasStoredCredential() ? " amount=" + amount : ""));
      requireFirstSend("reference=" + call.getAuthorize().getOperation().getReference());
    } else if (call.hasRefund()) {
      requireFirstSend("reference=" + call.getRefund().getOperation().getReference());
    }
  }

  /** P2, R7: a key has one outcome, and no request that starts after it is told anything else. */
  public void checkAnswer(
      ByteString key, boolean wasFinalAtStart, SubmissionResult answer, long leaseEpoch) {
    if (answer instanceof SubmissionResult.Unavailable) {
      return;
    }
    checkLease(leaseEpoch);
    if (answer instanceof SubmissionResult.Completed completed) {
      ciphertextChecker.checkView(completed.view());
      OperationView previousView = finalViewsByKey.putIfAbsent(key, completed.view());
      if (previousView != null && !isSameOutcome(previousView, completed.view())) {
        throw new InvariantViolation("a key has one outcome", previousView + " then " + answer);
      }
    } else if (wasFinalAtStart) {
      throw new InvariantViolation("an outcome is replayed", key.toStringUtf8() + ": " + answer);
    } else if (answer instanceof SubmissionResult.Pending pending) {
      ciphertextChecker.checkView(pending.view());
    }
  }

  /** {@link CiphertextChecker} decides whether a ciphertext may be absent. */
  private static boolean isSameOutcome(OperationView first, OperationView second) {
    return first.equals(second) || removeErased(first, second).equals(removeErased(second, first));
  }

  /** Returns {@code view} without what an erasure has removed from one of the two views. */
  private static OperationView removeErased(OperationView view, OperationView other) {
    OperationView.Builder result = view.toBuilder();
    if (view.getOperation().getEncryptedCard().isEmpty()
        != other.getOperation().getEncryptedCard().isEmpty()) {
      result.getOperationBuilder().clearEncryptedCard();
      // A detachment also redacts the card's earlier changes.
      if (other.getOperation().getCustomerChange().getCardReference() != 0) {
        result.getOperationBuilder().clearDetails();
      }
    }
    if (view.hasPayment() && other.getPayment().getEncryptedCard().isEmpty()) {
      result.getPaymentBuilder().clearEncryptedCard();
    }
    return result.build();
  }

  /** E1, E2: a gateway acts only under a lease, and never after one of a later epoch has acted. */
  private void checkLease(long leaseEpoch) {
    if (leaseEpoch == Lease.NO_EPOCH || leaseEpoch < highestActingEpoch) {
      throw new InvariantViolation(
          "only the current epoch acts",
          "leaseEpoch=" + leaseEpoch + " highestActingEpoch=" + highestActingEpoch);
    }
    highestActingEpoch = leaseEpoch;
  }

  private void requireFirstSend(String operation) {
    if (!sentOperations.add(operation)) {
      throw new InvariantViolation("an operation is sent once", operation);
    }
  }
}
