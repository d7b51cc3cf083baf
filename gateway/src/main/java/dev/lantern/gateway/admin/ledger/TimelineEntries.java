package dev.lantern.gateway.admin.ledger;

import dev.lantern.common.money.Currencies;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.payments.acquirer.AcquirerReferences;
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

/** Converts operations and exceptions to the entries of a timeline. */
final class TimelineEntries {
  private TimelineEntries() {}

  /**
   * Returns the intent and the decision of the operation in {@code found}, as far as they exist.
   */
  static List<TimelineEntry> describeOperation(FindOperationResponse found, long nowMs) {
    Operation operation = found.getView().getOperation();
    String kind =
        formatLabel(operation.getKind()) + (Attempts.hasParent(operation) ? "_attempt" : "");
    String reference = AcquirerReferences.formatReference(Attempts.getAcquirerReference(operation));
    String amountText = formatAmount(operation.getAmount(), operation.getCurrency());
    // The attempts of a deferred operation hold its batch and its time in doubt.
    boolean isDeferred =
        operation.hasDeferral()
            || Attempts.getAttemptReference(operation) != operation.getReference();
    Long batchId =
        Operations.isSettleable(operation.getKind()) && !isDeferred ? operation.getBatchId() : null;
    List<TimelineEntry> entries = new ArrayList<>();
    if (Operations.isExternal(operation.getKind())) {
      long ageMs = Math.max(0, nowMs - operation.getCreatedAtMs());
      entries.add(
          new TimelineEntry(
              operation.getCreatedAtMs(),
              operation.getIntentEpoch(),
              kind,
              operation.hasDeferral() ? "queued" : "intent",
              reference,
              operation.getAmount(),
              amountText,
              batchId,
              false,
              null,
              null,
              null,
              found.getIsInDoubt() ? ageMs : null,
              null));
    }
    if (operation.getOutcome() != Outcome.PENDING) {
      Decision decision = operation.getDecision();
      entries.add(
          new TimelineEntry(
              Operations.getDecidedAtMs(operation),
              decision.getEpoch(),
              isExpiry(operation) ? "expiry" : kind,
              isRejectedPayment(operation)
                  ? "rejected_by_the_acquirer"
                  : formatLabel(operation.getOutcome()),
              AcquirerReferences.formatReference(Attempts.getLastSentReference(operation)),
              operation.getAmount(),
              amountText,
              batchId,
              found.getView().getIsSettled(),
              LedgerExport.formatTransactionId(operation),
              formatLabel(decision.getSource()),
              operation.getOutcome() == Outcome.DECLINED
                  ? formatLabel(decision.getDeclineReason()).replace("decline_reason_", "")
                  : null,
              wasInDoubt(decision) && !isDeferred ? decision.getDelayMs() : null,
              null));
    }
    return entries;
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
        formatAmount(transaction.getAmount(), transaction.getCurrency()),
        exception.getBatchId() == 0 ? null : exception.getBatchId(),
        false,
        Long.toUnsignedString(transaction.getTransactionId()),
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
        && operation.getOutcome() == Outcome.NOT_SENT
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
