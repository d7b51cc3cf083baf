package dev.lantern.simulation.check;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares an acquirer's own records with what merchants were told and with the exceptions that an
 * operator sees, after the last close. Only an exception that names a transaction excuses it.
 */
public final class SettlementChecker {
  /** A stray is voided if its drain margin has a period of this length without a fault. */
  private static final long RECOVERY_TIME_MS = 20_000;

  private final ModelAcquirer acquirer;
  private final List<Operation> operations;
  private final List<SettlementException> exceptions;
  private final FaultHistory history;
  private final GapSearchLimits searchLimits;
  private final Map<Long, Long> settledAmountsById = new HashMap<>();
  private final Set<Long> heldIds = new HashSet<>();
  private final Set<Long> referencesInGap = new HashSet<>();
  private final Set<Long> pendingIds = new HashSet<>();

  /**
   * Creates a checker of {@code acquirer}.
   *
   * @param operations the last answer to each key, which may be pending
   * @param exceptions the open and closed exceptions
   */
  public SettlementChecker(
      ModelAcquirer acquirer,
      List<Operation> operations,
      List<SettlementException> exceptions,
      FaultHistory history) {
    this.acquirer = acquirer;
    this.operations = operations.stream().filter(o -> acquirer.hasName(o.getAcquirer())).toList();
    this.exceptions =
        exceptions.stream().filter(e -> acquirer.hasName(e.getKey().getAcquirer())).toList();
    this.history = history;
    this.searchLimits = new GapSearchLimits(acquirer, exceptions, history);
    Set<Long> releasedIds = new HashSet<>();
    for (Operation operation : this.operations) {
      if (overlapsGap(operation)) {
        referencesInGap.add(operation.getReference());
      }
      // No acquirer can reveal a cancellation that a restore lost before its void was sent.
      boolean isLostCancellation =
          operation.getKind() == OperationKind.CANCEL && overlapsGap(operation);
      if (operation.getOutcome() == Outcome.PENDING
          || isLostCancellation
          || isRepeatedRefund(operation)) {
        pendingIds.add(operation.getOriginalTransactionId());
        pendingIds.add(operation.getDecision().getTransactionId());
      }
      if (operation.getOutcome() != Outcome.APPROVED || isRepeatedRefund(operation)) {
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

  /**
   * Every approval settled once, or has an open exception. A search by inquiries takes longer than
   * the simulated part of a day, so only {@link #checkRecords} requires its results.
   */
  public void checkApprovals() {
    checkApprovals(/* hasSearchEnded= */ false);
  }

  private void checkApprovals(boolean hasSearchEnded) {
    settledAmountsById.forEach(
        (id, amount) -> checkApproval(acquirer.getTransaction(id), amount, hasSearchEnded));
  }

  /** Every approval settled once, nothing else did, and no stray authorization remains. */
  public void checkRecords() {
    new RetryChecker(acquirer, operations, history, this::isHiddenFromSearch).checkRetries();
    checkApprovals(/* hasSearchEnded= */ true);
    checkSingleCharges();
    var refundChecker = new RefundChecker(acquirer, operations, history, this::hasOpenException);
    for (ModelTransaction transaction : acquirer.getTransactions()) {
      refundChecker.checkCharge(transaction, settledAmountsById.containsKey(transaction.getId()));
      if (!settledAmountsById.containsKey(transaction.getId()) && !isUndecided(transaction)) {
        checkOtherTransaction(transaction);
      }
    }
  }

  /** Neither a gap nor a pending follow-up excuses a second charge for one key. */
  private void checkSingleCharges() {
    Set<String> chargedKeys = new HashSet<>();
    for (ModelTransaction charge : acquirer.getTransactions()) {
      if (charge.isSettled()
          && charge.getOriginalId() == 0
          && sumCompensations(charge) < charge.getAmount()
          && !hasOpenException(charge)) {
        requireInvariant(chargedKeys.add(charge.identifyKey()), "a key is charged once", charge);
      }
    }
  }

  private void checkOtherTransaction(ModelTransaction transaction) {
    if (transaction.isSettled()) {
      requireInvariant(
          !heldIds.contains(transaction.getId()) || isInGap(transaction),
          "an uncaptured authorization does not settle",
          transaction);
      checkSettledStray(transaction);
    } else if (heldIds.contains(transaction.getId())) {
      requireInvariant(
          transaction.isLive() || hasOpenException(transaction),
          "an uncaptured authorization stays open",
          transaction);
    } else if (transaction.isLive()) {
      requireInvariant(
          isUndetectable(transaction)
              || isRecentCompensation(transaction)
              || hasOpenException(transaction)
              || isUnknowable(transaction),
          "every stray is voided",
          transaction);
    }
  }

  /** Every key has an outcome or an exception, and only an acquirer makes a refund fail. */
  public void checkOperations() {
    operations.forEach(this::checkOperation);
  }

  private void checkApproval(
      ModelTransaction transaction, long expectedAmount, boolean hasSearchEnded) {
    requireInvariant(transaction.isLive(), "no approval is voided", transaction);
    if (transaction.isSettled() && transaction.getAmount() == expectedAmount) {
      return;
    }

    requireInvariant(
        hasOpenException(transaction)
            || (isInGap(transaction)
                && !hasReport()
                && (!hasSearchEnded || isHiddenFromSearch(transaction))),
        "every approval settles",
        transaction);
    requireInvariant(
        acquirer.hasFailedCallAbout(transaction)
            || isInGap(transaction)
            || acquirer.getOmittedIds().contains(transaction.getId())
            || acquirer.hasFailedBatchCall(
                KindCase.UPLOAD_BATCH_PART, transaction.getReceivedAtMs(), Long.MAX_VALUE),
        "only a fault leaves an approval to an exception",
        transaction);
  }

  private void checkSettledStray(ModelTransaction stray) {
    boolean isRefund = stray.getKind() == TransactionKind.TRANSACTION_KIND_REFUND;
    if (isRefund && isCompensation(stray)) {
      return;
    }
    long refundedAmount = sumLiveRefunds(stray);
    requireInvariant(refundedAmount <= stray.getAmount(), "a stray is refunded once", stray);
    if (isUnknowable(stray)) {
      return;
    }
    requireInvariant(
        refundedAmount == stray.getAmount() || hasOpenException(stray),
        isRefund ? "no refund is paid unasked" : "only approvals settle",
        stray);
    requireInvariant(
        !stray.isSettledByClose()
            || isInGap(stray)
            || isWithheld(stray.getReference())
            || (isClosedOnCommand(stray.getBatchId())
                && acquirer.hasPermanentFailureAbout(stray.getReference())),
        "a close settles no stray that can be voided",
        stray);
    requireInvariant(
        isInGap(stray) || isWithheld(stray.getReference()) || !hadTimeToVoid(stray),
        "a stray is voided before the cutoff",
        stray);
    requireInvariant(
        acquirer.hasRefusedRefundOf(stray.getId())
            || findExceptions(stray).noneMatch(e -> e.getRemedy() == Remedy.REFUND_FAILED),
        "a stray's refund fails only if it is refused",
        stray);
  }

  /** A close before the cutoff could have waited, so it gains no excuse by being early. */
  private boolean hadTimeToVoid(ModelTransaction stray) {
    long deadlineMs = history.getDeadlineMs(stray.getSettledAtMs());
    long marginStartMs = deadlineMs - acquirer.getProfile().settlement().drainMarginMs();
    return history.findLongestFaultFreeMs(
            acquirer,
            acquirer.findFailureTimesMs(stray),
            marginStartMs,
            deadlineMs,
            stray.getSettledAtMs())
        >= RECOVERY_TIME_MS;
  }

  /** Returns whether an operator has ordered the close of {@code batchId} despite its strays. */
  private boolean isClosedOnCommand(long batchId) {
    return exceptions.stream()
        .anyMatch(exception ->
            exception.getIsClosed()
                && exception.getKey().getKind() == ExceptionKind.VOIDS_OVERDUE
                && exception.getKey().getSubject() == batchId);
  }

  private void checkOperation(Operation operation) {
    long originalId = operation.getOriginalTransactionId();

    if (operation.getOutcome() == Outcome.PENDING
        && !(originalId == 0
            ? isWithheld(operation.getReference())
            : hasOpenExceptionAbout(operation))) {
      throw createViolation("every key gets an outcome", operation);
    }
    if (operation.getKind() == OperationKind.REFUND
        && !Set.of(Outcome.APPROVED, Outcome.PENDING).contains(operation.getOutcome())
        && !acquirer.hasRefusedRefundOf(originalId)) {
      throw createViolation("an accepted refund is paid", operation);
    }
    if (isRepeatedRefund(operation) && !isPaidOrHeld(operation)) {
      throw createViolation("a refund that a restore repeats is paid", operation);
    }
  }

  /** A refund from before a gap waits while an open exception names a refund that may be it. */
  private boolean isPaidOrHeld(Operation refund) {
    long authorizedAmount =
        operations.stream()
            .filter(payment -> payment.getReference() == refund.getPaymentReference())
            .mapToLong(Operation::getAmount)
            .max()
            .orElse(0);
    return findRefunds(acquirer.getTransaction(refund.getOriginalTransactionId()))
            .anyMatch(paid -> paid.isSettled() && paid.getAmount() == refund.getAmount())
        || isHiddenFromSearch(acquirer.getTransaction(refund.getDecision().getTransactionId()))
        || hasOpenExceptionAboutPayment(refund)
        || acquirer.getTransactions().stream()
            .anyMatch(other ->
                other.getOriginalId() != 0
                    && other.getAmount() <= authorizedAmount
                    && isInGap(other)
                    && hasOpenException(other));
  }

  private InvariantViolation createViolation(String invariant, Operation operation) {
    long originalId = operation.getOriginalTransactionId();
    return new InvariantViolation(
        invariant,
        "%s reference=%d at %s%s"
            .formatted(
                operation.getKind(),
                operation.getReference(),
                acquirer.getProfile(),
                originalId == 0
                    ? ""
                    : acquirer.describeCalls(acquirer.getTransaction(originalId))));
  }

  /**
   * A refund that was pending in the archive is sent again if its first attempt is voided, or if no
   * list reveals that attempt, which then never settles.
   */
  private boolean isRepeatedRefund(Operation refund) {
    long id = refund.getDecision().getTransactionId();
    return refund.getKind() == OperationKind.REFUND
        && refund.getOutcome() == Outcome.APPROVED
        && overlapsGap(refund)
        && (!acquirer.getTransaction(id).isLive()
            || (!hasReport() && !acquirer.getTransaction(id).isSettled()));
  }

  private void expectSettlement(long transactionId, Operation operation) {
    if (settledAmountsById.put(transactionId, operation.getAmount()) != null) {
      throw new InvariantViolation("a transaction serves one key", operation.toString());
    }
  }

  /** Returns whether a request that concerns {@code transaction} never got a final answer. */
  private boolean isUndecided(ModelTransaction transaction) {
    ModelTransaction payment = acquirer.getPayment(transaction);
    return pendingIds.contains(payment.getId())
        || history.isAbandoned(payment.getCardNumber(), payment.getReference());
  }

  /** Returns whether {@code refund} returns a charge that no merchant was told of. */
  private boolean isCompensation(ModelTransaction refund) {
    boolean isOfApproval = settledAmountsById.containsKey(refund.getOriginalId());
    // The ledger decides on a refund without a merchant's request only after a final report.
    requireInvariant(
        !isOfApproval
            || operations.stream()
                .anyMatch(operation ->
                    operation.getKind() == OperationKind.REFUND
                        && operation.getOriginalTransactionId() == refund.getOriginalId()),
        "no approval is refunded automatically",
        refund);
    return !isOfApproval;
  }

  /**
   * Without a report, nothing reveals a request that arrives after its batch has closed, or a copy
   * that the network made and whose response was lost. Neither can settle.
   */
  private boolean isUndetectable(ModelTransaction stray) {
    return !hasReport()
        && ((stray.isDelayed() && history.isAfterFirstClose(stray.getReceivedAtMs()))
            || acquirer.hasReceivedCopyOf(stray));
  }

  /**
   * A restored ledger cannot know that a merchant was told of a failure, until an operator says so.
   */
  private boolean isUnknowable(ModelTransaction stray) {
    return isInGap(stray)
        && !history.isVoidedByOperator(stray)
        && (isHiddenFromSearch(stray) || hasFailedInGap(stray));
  }

  private boolean hasFailedInGap(ModelTransaction stray) {
    return operations.stream()
        .anyMatch(answer ->
            answer.getReference() == stray.getReference()
                && answer.getOutcome() != Outcome.APPROVED
                && overlapsGap(answer));
  }

  private boolean isHiddenFromSearch(ModelTransaction transaction) {
    return !hasReport() && searchLimits.isHidden(transaction);
  }

  /** The refund of a stray follows a close, and settles with the next. */
  private boolean isRecentCompensation(ModelTransaction refund) {
    return refund.getOriginalId() != 0
        && !settledAmountsById.containsKey(refund.getOriginalId())
        && !acquirer.hasClosedBatchAfter(refund.getReceivedAtMs());
  }

  private boolean isInGap(ModelTransaction transaction) {
    return referencesInGap.contains(transaction.getReference())
        || history.overlapsGap(transaction.getReceivedAtMs(), transaction.getLastCallAtMs());
  }

  private boolean overlapsGap(Operation operation) {
    long createdAtMs = operation.getCreatedAtMs();
    return history.overlapsGap(createdAtMs, createdAtMs + operation.getDecision().getDelayMs());
  }

  private boolean hasReport() {
    return acquirer.getProfile().settlement().reportKind() != AcquirerProfile.ReportKind.NONE;
  }

  private Stream<ModelTransaction> findRefunds(ModelTransaction charge) {
    return acquirer.getTransactions().stream().filter(t -> t.getOriginalId() == charge.getId());
  }

  private long sumLiveRefunds(ModelTransaction charge) {
    return findRefunds(charge)
        .filter(ModelTransaction::isLive)
        .mapToLong(ModelTransaction::getAmount)
        .sum();
  }

  /** A merchant's refund is owed to the customer, so it does not cancel a second charge. */
  private long sumCompensations(ModelTransaction charge) {
    return findRefunds(charge)
        .filter(refund -> refund.isLive() && !settledAmountsById.containsKey(refund.getId()))
        .mapToLong(ModelTransaction::getAmount)
        .sum();
  }

  /** A payment that was open at a gap, and whose inquiries failed, waits for an operator. */
  private boolean isWithheld(long reference) {
    return exceptions.stream()
        .anyMatch(exception ->
            !exception.getIsClosed()
                && exception.getKey().getKind() == ExceptionKind.VOID_WITHHELD
                && exception.getKey().getSubject() == reference);
  }

  /** Only after a gap does a follow-up wait for an exception about another part of its payment. */
  private boolean hasOpenExceptionAbout(Operation followUp) {
    long reference = followUp.getReference();
    return exceptions.stream()
            .filter(exception -> !exception.getIsClosed())
            .anyMatch(exception ->
                exception.getKey().getSubject() == reference
                    || exception.getRefundReference() == reference
                    || exception.getTransaction().getReference() == reference)
        || (history.getRestoreTimeMs() != 0 && hasOpenExceptionAboutPayment(followUp));
  }

  private boolean hasOpenExceptionAboutPayment(Operation operation) {
    ModelTransaction payment = acquirer.getTransaction(operation.getOriginalTransactionId());
    return exceptions.stream()
        .filter(exception -> !exception.getIsClosed())
        .flatMap(exception ->
            Stream.of(exception.getTransaction().getReference(), exception.getRefundReference()))
        .anyMatch(reference ->
            reference == operation.getReference() || acquirer.isAboutPayment(reference, payment));
  }

  private boolean hasOpenException(ModelTransaction transaction) {
    return findExceptions(transaction).anyMatch(exception -> !exception.getIsClosed());
  }

  private Stream<SettlementException> findExceptions(ModelTransaction transaction) {
    return exceptions.stream()
        .filter(exception ->
            exception.getTransaction().getTransactionId() == 0
                ? transaction.hasReference(exception.getTransaction().getReference())
                : exception.getTransaction().getTransactionId() == transaction.getId());
  }

  private void requireInvariant(boolean condition, String invariant, ModelTransaction transaction) {
    if (!condition) {
      throw new InvariantViolation(
          invariant,
          transaction + " at " + acquirer.getProfile() + acquirer.describeCalls(transaction));
    }
  }
}
