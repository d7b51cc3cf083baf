package dev.lantern.gateway.admin.ledger;

import dev.lantern.common.money.Currencies;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts operations and exceptions to the entries of a timeline. */
final class TimelineEntries {
  private static final String REJECTED = "rejected_by_the_acquirer";

  private TimelineEntries() {}

  /**
   * Returns the intents and decisions of {@code parts}, which are keyed by reference. An attempt's
   * decision that also decided its operation has one entry, which is the operation's.
   */
  static List<TimelineEntry> describeOperations(
      Map<Long, FindOperationResponse> parts, long nowMs) {
    List<TimelineEntry> entries = new ArrayList<>();
    for (FindOperationResponse found : parts.values()) {
      Operation operation = found.getView().getOperation();
      if (Operations.isExternal(operation.getKind())) {
        entries.add(describeIntent(found, nowMs));
      }
      FindOperationResponse parent = parts.get(operation.getParentReference());
      boolean hasDecidedParent = parent != null && found.equals(findDecidingPart(parent, parts));
      if (operation.getOutcome() != Outcome.PENDING && !hasDecidedParent) {
        entries.add(describeDecision(operation, findDecidingPart(found, parts)));
      }
    }
    return entries;
  }

  /** Returns the attempt that approved or declined a deferred operation, or else {@code found}. */
  private static FindOperationResponse findDecidingPart(
      FindOperationResponse found, Map<Long, FindOperationResponse> parts) {
    Operation operation = found.getView().getOperation();
    return operation.getOutcome() == Outcome.APPROVED || operation.getOutcome() == Outcome.DECLINED
        ? parts.getOrDefault(Attempts.getAttemptReference(operation), found)
        : found;
  }

  private static TimelineEntry describeIntent(FindOperationResponse found, long nowMs) {
    Operation operation = found.getView().getOperation();
    return new TimelineEntry(
        operation.getCreatedAtMs(),
        operation.getIntentEpoch(),
        formatKind(operation),
        isDeferred(operation) ? "queued" : "intent",
        AcquirerReferences.formatReference(Attempts.getAcquirerReference(operation)),
        operation.getAmount(),
        operation.getCurrency(),
        formatAmount(operation.getAmount(), operation.getCurrency()),
        findBatchId(operation),
        false,
        null,
        null,
        null,
        null,
        found.getIsInDoubt() ? Math.max(0, nowMs - operation.getCreatedAtMs()) : null,
        null);
  }

  /** {@code decidingPart} holds the batch and the time in doubt of {@code operation}. */
  private static TimelineEntry describeDecision(
      Operation operation, FindOperationResponse decidingPart) {
    Operation attempt = decidingPart.getView().getOperation();
    Decision decision = operation.getDecision();
    return new TimelineEntry(
        Operations.getDecidedAtMs(operation),
        decision.getEpoch(),
        isExpiry(operation) ? "expiry" : formatKind(operation),
        isRejectedPayment(operation) && operation.getOutcome() == Outcome.NOT_SENT
            ? REJECTED
            : formatLabel(operation.getOutcome()),
        AcquirerReferences.formatReference(Attempts.getLastSentReference(operation)),
        operation.getAmount(),
        operation.getCurrency(),
        formatAmount(operation.getAmount(), operation.getCurrency()),
        findBatchId(attempt),
        decidingPart.getView().getIsSettled(),
        LedgerExport.formatTransactionId(operation),
        formatLabel(decision.getSource()),
        formatDeclineReason(operation),
        attempt.getReference() == operation.getReference()
            ? null
            : attempt.getCreatedAtMs() - operation.getCreatedAtMs(),
        wasInDoubt(attempt.getDecision()) && !isDeferred(attempt)
            ? attempt.getDecision().getDelayMs()
            : null,
        null);
  }

  private static @Nullable String formatDeclineReason(Operation operation) {
    if (operation.getOutcome() == Outcome.DECLINED) {
      return formatLabel(operation.getDecision().getDeclineReason()).replace("decline_reason_", "");
    }
    return operation.getOutcome() == Outcome.VOIDED && isRejectedPayment(operation)
        ? REJECTED
        : null;
  }

  private static String formatKind(Operation operation) {
    return formatLabel(operation.getKind()) + (Attempts.hasParent(operation) ? "_attempt" : "");
  }

  /** The attempts of a deferred operation hold its batch and its time in doubt. */
  private static boolean isDeferred(Operation operation) {
    return operation.hasDeferral()
        || Attempts.getAttemptReference(operation) != operation.getReference();
  }

  private static @Nullable Long findBatchId(Operation operation) {
    return Operations.isSettleable(operation.getKind()) && !isDeferred(operation)
        ? operation.getBatchId()
        : null;
  }

  static TimelineEntry describeException(SettlementException exception) {
    AcquirerTransaction transaction = exception.getTransaction();
    return new TimelineEntry(
        exception.getRaisedAtMs(),
        null,
        formatLabel(exception.getKey().getKind()),
        "exception",
        AcquirerReferences.formatReference(transaction.getReference()),
        transaction.getAmount(),
        transaction.getCurrency(),
        formatAmount(transaction.getAmount(), transaction.getCurrency()),
        exception.getBatchId() == 0 ? null : exception.getBatchId(),
        false,
        TransactionIds.formatId(transaction.getTransactionId(), transaction.getTransactionText()),
        null,
        null,
        null,
        null,
        formatLabel(exception.getRemedy()));
  }

  static String formatAmount(long minorUnits, String currency) {
    return Currencies.formatMajorUnits(minorUnits, currency)
        + " "
        + currency.toUpperCase(Locale.ROOT);
  }

  /** An operation that an operator's command creates and decides in one step has no delay. */
  private static boolean wasInDoubt(Decision decision) {
    return decision.getSource() != DecisionSource.ATTEMPT && decision.getDelayMs() > 0;
  }

  private static boolean isRejectedPayment(Operation operation) {
    return Operations.isPayment(operation.getKind())
        && operation.getDecision().getDeclineReason()
            == DeclineReason.DECLINE_REASON_INVALID_OPERATION;
  }

  private static boolean isExpiry(Operation operation) {
    return Operations.createView(operation).getState().getIsExpired();
  }

  private static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
