package dev.lantern.gateway.admin.settlement;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import dev.lantern.common.admin.AdminException;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Batch;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.DifferenceView;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.ExceptionView;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SettledBatchView;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Total;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.TransactionView;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.closing.Reconciliation.Difference;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Converts settlement records to the bodies of the admin API. */
final class SettlementViews {
  private SettlementViews() {}

  static AcquirerStatus toStatus(AcquirerProfile profile, BatchProgress progress, long nowMs) {
    CutoffSchedule schedule = new CutoffSchedule(profile);
    BatchState state = progress.getState();
    boolean isDraining = state.getStage() == BatchStage.DRAINING;
    long inDoubtCount = progress.getSum(BatchStatus::getInDoubtCount);
    return new AcquirerStatus(
        profile.name(),
        inDoubtCount,
        progress.statuses().stream().anyMatch(BatchStatus::getIsUnreachable)
            ? null
            : inDoubtCount * 1_000 / profile.recovery().inquiriesPerSecond(),
        progress.getSum(BatchStatus::getVoidCount),
        progress.getSum(BatchStatus::getWatchedVoidCount),
        progress.getOldestVoidAgeMs(),
        progress.getSum(BatchStatus::getDeferredCount),
        progress.getMaximum(BatchStatus::getOldestDeferredAgeMs),
        progress.getSum(BatchStatus::getQueuedCaptureCount),
        progress.getSum(BatchStatus::getOpenExceptionCount),
        formatTime(schedule.getNextCutoffMs(nowMs)),
        schedule.isCutoffAtRisk(progress, nowMs),
        progress.hasUnsearchedGap(),
        new Batch(
            state.getBatchId(),
            formatLabel(state.getStage()),
            isDraining ? progress.getSum(BatchStatus::getOpenCount) : 0,
            isDraining ? progress.getSum(BatchStatus::getBatchVoidCount) : 0,
            isDraining ? Math.max(0, schedule.getRequiredIdleMs() - progress.getIdleMs()) : 0,
            toTotals(progress.getTotals())));
  }

  static SettledBatchView toView(SettledBatch batch) {
    Map<String, Long> fees = new TreeMap<>();
    batch.getFeesList().forEach(fee -> fees.put(fee.getCurrency(), fee.getAmount()));
    return new SettledBatchView(
        batch.getAcquirer(),
        batch.getBatchId(),
        formatTime(batch.getSettledAtMs()),
        toTotals(batch.getLedgerTotalsList()),
        toTotals(batch.getReportedTotalsList()),
        fees,
        batch.getDifferenceCount(),
        batch.getIsRecovered());
  }

  static ExceptionView toView(SettlementException exception) {
    ExceptionKey key = exception.getKey();
    AcquirerTransaction line = exception.getTransaction();
    Map<String, Long> amounts = new TreeMap<>();
    exception
        .getBatchTotalsList()
        .forEach(total -> amounts.put(total.getCurrency(), total.getChargeAmount()));
    if (!line.getCurrency().isEmpty()) {
      amounts.put(line.getCurrency(), line.getAmount());
    }
    List<String> actions = new ArrayList<>();
    ExceptionActions.listActions(exception).forEach(action -> actions.add(formatLabel(action)));
    if (!exception.getIsClosed()
        && !ExceptionActions.needsDecision(exception)
        && !ExceptionActions.blocksBatch(key.getKind())) {
      actions.add("close");
    }
    return new ExceptionView(
        formatExceptionId(key),
        key.getAcquirer(),
        exception.getBatchId(),
        formatLabel(key.getKind()),
        formatLabel(exception.getRemedy()),
        exception.getIsClosed(),
        formatTime(exception.getRaisedAtMs()),
        exception.hasTransaction() ? toView(line) : null,
        exception.hasTransaction() ? formatObjectId(line, exception.getRefundReference()) : null,
        amounts,
        actions);
  }

  static DifferenceView toView(
      String acquirer, Difference difference, long batchId, long refundReference) {
    AcquirerTransaction line = difference.transaction();
    ExceptionKey key =
        Transactions.createKey(
            acquirer, ExceptionKind.UNRECORDED_TRANSACTION, line.getTransactionId());
    return new DifferenceView(
        acquirer,
        formatLabel(difference.verdict()),
        toView(line),
        formatObjectId(line, refundReference),
        VerdictRules.isUnrecorded(difference.verdict()) ? formatExceptionId(key) : null,
        batchId == 0 ? null : batchId);
  }

  static String formatObjectId(AcquirerTransaction line) {
    return References.formatId(Transactions.isRefund(line) ? "re_" : "pi_", line.getReference());
  }

  static String formatObjectId(AcquirerTransaction line, long refundReference) {
    return refundReference == 0
        ? formatObjectId(line)
        : References.formatId("re_", refundReference);
  }

  private static String formatExceptionId(ExceptionKey key) {
    String subject = Long.toUnsignedString(key.getSubject());
    return String.join(".", formatLabel(key.getKind()), subject, key.getAcquirer());
  }

  static TransactionView toView(AcquirerTransaction transaction) {
    return new TransactionView(
        formatLabel(transaction.getKind()).replace("transaction_kind_", ""),
        AcquirerReferences.formatReference(transaction.getReference()),
        TransactionIds.formatId(transaction.getTransactionId(), transaction.getTransactionText()),
        transaction.getAmount(),
        transaction.getCurrency());
  }

  /** Inverts {@link #formatExceptionId}. */
  static ExceptionKey parseExceptionId(String id) {
    String[] parts = id.split("\\.", 3);
    try {
      return ExceptionKey.newBuilder()
          .setKind(ExceptionKind.valueOf(parts[0].toUpperCase(Locale.ROOT)))
          .setSubject(Long.parseUnsignedLong(parts[1]))
          .setAcquirer(parts[2])
          .build();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new AdminException(
          HTTP_BAD_REQUEST, "'" + id + "' is not an exception id, such as stray_charge.42.d");
    }
  }

  static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).toString();
  }

  private static List<Total> toTotals(List<BatchTotal> totals) {
    return totals.stream()
        .map(total ->
            new Total(
                total.getCurrency(),
                total.getChargeCount(),
                total.getChargeAmount(),
                total.getRefundCount(),
                total.getRefundAmount()))
        .toList();
  }
}
