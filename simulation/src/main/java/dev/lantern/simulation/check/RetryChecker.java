package dev.lantern.simulation.check;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks the retries that a restored ledger admitted as new operations. An open exception is no
 * excuse, because it must make the ledger refuse them.
 */
record RetryChecker(
    ModelAcquirer acquirer,
    List<Operation> operations,
    FaultHistory history,
    Predicate<ModelTransaction> isHiddenFromSearch) {

  void checkRetries() {
    for (Operation operation : operations) {
      if (!history.isReadmission(operation.getReference())) {
        continue;
      }
      if (operation.getKind() == OperationKind.CAPTURE) {
        checkCapture(operation);
      } else if (operation.getOutcome() == Outcome.APPROVED) {
        checkRefund(operation);
      }
    }
  }

  private void checkCapture(Operation retry) {
    ModelTransaction payment = acquirer.getTransaction(retry.getOriginalTransactionId());
    if (retry.getOutcome() == Outcome.DECLINED
        && payment.getCaptureReference() != 0
        && payment.getAmount() == retry.getAmount()
        && isDetectableAtRestore(payment)
        && !history.isVoidedByOperator(payment)) {
      throw createViolation("the retry of a lost capture is not declined", retry, payment);
    }
  }

  private void checkRefund(Operation retry) {
    List<ModelTransaction> lostRefunds =
        acquirer.getTransactions().stream()
            .filter(refund -> isOfSamePayment(refund, retry))
            .filter(refund -> history.mayHaveRefunded(retry, refund.getAmount()))
            .filter(this::isDetectableAtRestore)
            .toList();
    if (lostRefunds.size() > history.countOtherRefundKeys(retry)) {
      throw createViolation("the retry of a lost refund is not paid", retry, lostRefunds.getLast());
    }
  }

  /** The lost history may have refunded a duplicate of the approval that the ledger now holds. */
  private boolean isOfSamePayment(ModelTransaction refund, Operation retry) {
    return refund.getOriginalId() == retry.getOriginalTransactionId()
        || operations.stream()
            .anyMatch(answer ->
                answer.getKind() == OperationKind.REFUND
                    && answer.getPaymentReference() == retry.getPaymentReference()
                    && answer.getDecision().getTransactionId() == refund.getId());
  }

  private boolean isDetectableAtRestore(ModelTransaction transaction) {
    return transaction.isLive()
        && transaction.getLastCallAtMs() <= history.getRestoreTimeMs()
        && !isHiddenFromSearch.test(transaction);
  }

  private InvariantViolation createViolation(
      String invariant, Operation retry, ModelTransaction transaction) {
    return new InvariantViolation(
        invariant,
        "reference=%d repeats %s at %s%s"
            .formatted(
                retry.getReference(),
                transaction,
                acquirer.getProfile(),
                acquirer.describeCalls(transaction)));
  }
}
