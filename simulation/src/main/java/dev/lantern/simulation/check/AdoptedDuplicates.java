package dev.lantern.simulation.check;

import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Finds the payments that the acquirer approved twice, and for which a restored ledger adopted the
 * other approval than the lost history did. No merchant is told a transaction id, so the adopted
 * approval takes over every obligation of the first, unless only the first was captured or has
 * settled.
 *
 * @param ledgerReader returns the ledger's current operation with a reference
 */
public record AdoptedDuplicates(
    ModelAcquirer acquirer, FaultHistory history, LongFunction<Operation> ledgerReader) {
  /** Returns {@code answers} with the id of each adopted duplicate in place of the lost one. */
  public List<Operation> replaceTransactionIds(List<Operation> answers) {
    Map<Long, Long> adoptedIds = new HashMap<>();
    for (Operation answer : answers) {
      if (isReplaceable(answer)) {
        adoptedIds.put(answer.getDecision().getTransactionId(), findAdoptedId(answer));
      }
    }
    return answers.stream()
        .map(answer ->
            acquirer.hasName(answer.getAcquirer()) ? replaceIds(answer, adoptedIds) : answer)
        .toList();
  }

  private boolean isReplaceable(Operation answer) {
    long createdAtMs = answer.getCreatedAtMs();
    if (!acquirer.hasName(answer.getAcquirer())
        || answer.getOutcome() != Outcome.APPROVED
        || (answer.getKind() != OperationKind.SALE
            && answer.getKind() != OperationKind.AUTHORIZATION)
        || !history.overlapsGap(createdAtMs, createdAtMs + answer.getDecision().getDelayMs())) {
      return false;
    }
    ModelTransaction approval = acquirer.getTransaction(answer.getDecision().getTransactionId());
    return approval.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE
        && acquirer.hasReceivedCopyOf(approval);
  }

  /** Returns the id in {@code answer}, unless the ledger holds the same payment under another. */
  private long findAdoptedId(Operation answer) {
    Operation stored = ledgerReader.apply(answer.getReference());
    long storedId = stored.getDecision().getTransactionId();
    boolean isSamePayment =
        stored.getOutcome() == Outcome.APPROVED
            && stored.getMerchant() == answer.getMerchant()
            && stored.getIdempotencyKey().equals(answer.getIdempotencyKey())
            && stored.getAmount() == answer.getAmount()
            && acquirer.getTransaction(storedId).getReference() == answer.getReference();
    long lostId = answer.getDecision().getTransactionId();
    return isSamePayment && isEquivalent(lostId, storedId) ? storedId : lostId;
  }

  /**
   * If both approvals settled in one batch, the refund of either leaves the customer one charge.
   */
  private boolean isEquivalent(long lostId, long storedId) {
    ModelTransaction lost = acquirer.getTransaction(lostId);
    ModelTransaction stored = acquirer.getTransaction(storedId);
    return !lost.isSettled()
        || (stored.isSettled() && stored.getSettledAtMs() == lost.getSettledAtMs());
  }

  private static Operation replaceIds(Operation answer, Map<Long, Long> adoptedIds) {
    long originalId = answer.getOriginalTransactionId();
    long id = answer.getDecision().getTransactionId();
    return answer.toBuilder()
        .setOriginalTransactionId(adoptedIds.getOrDefault(originalId, originalId))
        .setDecision(
            answer.getDecision().toBuilder().setTransactionId(adoptedIds.getOrDefault(id, id)))
        .build();
  }
}
