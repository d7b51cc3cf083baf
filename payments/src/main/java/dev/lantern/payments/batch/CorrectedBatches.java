package dev.lantern.payments.batch;

import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettledBatches;
import java.util.List;

/** Brings the ledger totals of settled batches up to date with adoptions and resubmissions. */
public final class CorrectedBatches {
  private CorrectedBatches() {}

  /** Returns {@code batch} with the corrections that {@code shardResponses} hold for its id. */
  public static SettledBatch applyCorrections(
      SettledBatch batch, List<SettledBatches> shardResponses) {
    List<SettledBatch> records =
        shardResponses.stream()
            .flatMap(response -> response.getBatchesList().stream())
            .filter(record -> record.getBatchId() == batch.getBatchId())
            .toList();
    RunningTotals totals = new RunningTotals();
    if (records.stream().filter(SettledBatch::hasShardTotals).count() == shardResponses.size()) {
      records.forEach(record -> totals.addTotals(record.getShardTotals().getTotalsList()));
    } else {
      totals.addTotals(batch.getLedgerTotalsList());
    }
    records.forEach(record -> totals.addTotals(record.getLedgerCorrectionsList()));
    return batch.toBuilder()
        .clearLedgerCorrections()
        .clearLedgerTotals()
        .addAllLedgerTotals(
            totals.toList().stream()
                .filter(total -> total.getChargeCount() + total.getRefundCount() != 0)
                .toList())
        .build();
  }
}
