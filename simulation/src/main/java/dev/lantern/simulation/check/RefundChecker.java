package dev.lantern.simulation.check;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.List;
import java.util.function.Predicate;

/**
 * Requires that no charge is refunded by more than was asked for. A restore is no excuse: only an
 * open exception about a refund takes it out of the sum.
 */
record RefundChecker(
    ModelAcquirer acquirer,
    List<Operation> operations,
    FaultHistory history,
    Predicate<ModelTransaction> hasOpenException) {

  /** {@code isApproval} is false for a stray, which may be refunded in full without a request. */
  void checkCharge(ModelTransaction charge, boolean isApproval) {
    long paidAmount =
        acquirer.getTransactions().stream()
            .filter(refund -> refund.getOriginalId() == charge.getId() && refund.isSettled())
            .filter(hasOpenException.negate())
            .mapToLong(ModelTransaction::getAmount)
            .sum();
    boolean knowsEveryRequest =
        isApproval && !history.isAbandoned(charge.getCardNumber(), charge.getReference());
    long maxAmount = knowsEveryRequest ? sumRequests(charge) : charge.getAmount();
    if (paidAmount > maxAmount) {
      throw new InvariantViolation(
          "a refund is paid once",
          "paidAmount=%d maxAmount=%d %s%s"
              .formatted(paidAmount, maxAmount, charge, acquirer.describeCalls(charge)));
    }
  }

  private long sumRequests(ModelTransaction charge) {
    return operations.stream()
        .filter(operation ->
            operation.getKind() == OperationKind.REFUND
                && operation.getOriginalTransactionId() == charge.getId())
        .mapToLong(Operation::getAmount)
        .sum();
  }
}
