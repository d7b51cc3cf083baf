package dev.lantern.simulation.check;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares an acquirer's own records with what merchants were told, after the last close. */
public final class SettlementChecker {
  private final ModelAcquirer acquirer;
  private final long firstCloseMs;
  private final Map<Long, Long> settledAmountsById = new HashMap<>();
  private final Set<Long> heldIds = new HashSet<>();

  /** {@code firstCloseMs} is when a close was first requested. */
  public SettlementChecker(ModelAcquirer acquirer, List<Operation> operations, long firstCloseMs) {
    this.acquirer = acquirer;
    this.firstCloseMs = firstCloseMs;
    Set<Long> releasedIds = new HashSet<>();
    for (Operation operation : operations) {
      if (operation.getOutcome() != Outcome.APPROVED
          || !operation.getAcquirer().equals(acquirer.getProfile().name())) {
        continue;
      }
      long id = operation.getDecision().getTransactionId();
      switch (operation.getKind()) {
        case SALE, REFUND -> expectSettlement(id, operation);
        case CAPTURE -> expectSettlement(operation.getOriginalTransactionId(), operation);
        case AUTHORIZATION -> heldIds.add(id);
        case CANCEL -> releasedIds.add(operation.getOriginalTransactionId());
        default -> throw new IllegalArgumentException("kind=" + operation.getKind());
      }
    }
    heldIds.removeAll(releasedIds);
  }

  /** Every approval settled once, nothing else did, and no stray authorization remains. */
  public void checkRecords() {
    for (ModelTransaction transaction : acquirer.getTransactions()) {
      Long expectedAmount = settledAmountsById.get(transaction.getId());
      if (expectedAmount != null) {
        requireInvariant(
            transaction.isSettled() && transaction.getAmount() == expectedAmount,
            "every approval settles",
            transaction);
      } else if (heldIds.contains(transaction.getId())) {
        requireInvariant(
            transaction.isLive() && !transaction.isSettled(),
            "an uncaptured authorization stays open",
            transaction);
      } else if (transaction.isSettled()) {
        requireInvariant(isCompensatedStray(transaction), "only approvals settle", transaction);
      } else if (transaction.isLive()) {
        requireInvariant(isUndetectable(transaction), "every stray is voided", transaction);
      }
    }
  }

  private void expectSettlement(long transactionId, Operation operation) {
    if (settledAmountsById.put(transactionId, operation.getAmount()) != null) {
      throw new InvariantViolation("a transaction serves one key", operation.toString());
    }
  }

  /** A wrong wall clock defeats a host's age limit, which leaves the refund as the defence (S4). */
  private boolean isCompensatedStray(ModelTransaction transaction) {
    if (transaction.getKind() == TransactionKind.TRANSACTION_KIND_REFUND) {
      ModelTransaction charge =
          acquirer.getTransactions().get(Math.toIntExact(transaction.getOriginalId() - 1));
      return transaction.isPostdated() || !settledAmountsById.containsKey(charge.getId());
    }
    long refundedAmount =
        acquirer.getTransactions().stream()
            .filter(refund -> refund.isLive() && refund.getOriginalId() == transaction.getId())
            .mapToLong(ModelTransaction::getAmount)
            .sum();
    return transaction.isPostdated() && refundedAmount == transaction.getAmount();
  }

  /**
   * Without a report, nothing reveals a request that arrives after its batch has closed, or a copy
   * that the network made and whose response was lost. Neither can settle.
   */
  private boolean isUndetectable(ModelTransaction stray) {
    return acquirer.getProfile().settlement().reportKind() == AcquirerProfile.ReportKind.NONE
        && (stray.getReceivedAtMs() >= firstCloseMs
            || acquirer.getTransactions().stream().anyMatch(stray::isCopyOf));
  }

  private void requireInvariant(boolean condition, String invariant, ModelTransaction transaction) {
    if (!condition) {
      throw new InvariantViolation(invariant, transaction + " at " + acquirer.getProfile());
    }
  }
}
