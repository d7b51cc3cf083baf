package dev.lantern.payments.settlement;

import dev.lantern.payments.resolution.LeaderContext;
import dev.lantern.payments.resolution.proto.CaptureEntry;
import dev.lantern.payments.resolution.proto.CaptureResults;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.SettlementTables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Confirms the queued captures whose sales a final report has listed, during one term (S7). It
 * scans each queue at the start of the term, and whenever a batch has settled.
 */
final class ListedCaptures {
  private static final int CAPTURES_PER_STEP = 200;
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final SettlementTables tables;

  /** The oldest unsettled batch at the start of the latest scan. */
  private final Map<String, Long> batchIdsByAcquirer = new HashMap<>();

  private boolean isStopped;

  ListedCaptures(LeaderContext context, SettlementTables tables) {
    this.context = context;
    this.tables = tables;
    context.scheduler().schedule(POLL_PERIOD_NANOS, this::pollBatches);
  }

  void stop() {
    isStopped = true;
  }

  private void pollBatches() {
    if (isStopped) {
      return;
    }
    context.scheduler().schedule(POLL_PERIOD_NANOS, this::pollBatches);

    for (String acquirer : tables.getKnownAcquirers()) {
      long batchId = tables.getBatches(acquirer).getOldestBatchId();
      if (batchId > batchIdsByAcquirer.getOrDefault(acquirer, 1L)) {
        batchIdsByAcquirer.put(acquirer, batchId);
        scanCaptures(acquirer, List.copyOf(tables.getCaptures().getEntries(acquirer)), 0);
      }
    }
  }

  private void scanCaptures(String acquirer, List<CaptureEntry> captures, int startIndex) {
    if (isStopped || startIndex == captures.size()) {
      return;
    }
    int endIndex = Math.min(captures.size(), startIndex + CAPTURES_PER_STEP);
    CaptureResults.Builder results = CaptureResults.newBuilder().setAcquirer(acquirer);
    captures.subList(startIndex, endIndex).stream()
        .map(CaptureEntry::getSale)
        .filter(new ChargeEvidence(tables, acquirer)::isSaleListed)
        .forEach(sale -> results.addCapturedSales(sale.getReference()));

    if (results.getCapturedSalesCount() > 0) {
      context.proposer().accept(ResolutionCommand.newBuilder().setCaptureResults(results).build());
    }
    context
        .scheduler()
        .schedule(STEP_DELAY_NANOS, () -> scanCaptures(acquirer, captures, endIndex));
  }
}
