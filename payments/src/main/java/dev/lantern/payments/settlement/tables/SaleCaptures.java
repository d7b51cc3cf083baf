package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.proto.CaptureEntry;
import dev.lantern.payments.resolution.proto.CaptureResults;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;

/**
 * Relates the queued captures of sales to batches and exceptions (S7). A close waits for those of
 * its batch. A sale that is still queued when the batch settles moves to the next one.
 */
public record SaleCaptures(SettlementTables tables) {
  public void applyResults(CaptureResults results) {
    String acquirer = results.getAcquirer();
    results.getRefusedSalesList().forEach(reference -> markRefused(acquirer, reference));
    results.getCapturedSalesList().forEach(reference -> endCapture(acquirer, reference));
  }

  /** Raises an exception once for the sale with {@code reference}, if its capture is queued. */
  public void markRefused(String acquirer, long reference) {
    if (tables.getCaptures().findEntry(acquirer, reference) instanceof CaptureEntry entry
        && !entry.getIsRefused()) {
      tables.getCaptures().markRefused(entry);
      tables
          .getExceptions()
          .raiseException(
              SettlementException.newBuilder()
                  .setKey(createKey(entry))
                  .setBatchId(tables.getBatches(acquirer).getBatchId(reference))
                  .setTransaction(entry.getSale()));
    }
  }

  /** Removes the capture of the sale with {@code reference} from the queue, if it is there. */
  public void endCapture(String acquirer, long reference) {
    if (tables.getCaptures().findEntry(acquirer, reference) instanceof CaptureEntry entry) {
      tables.getCaptures().removeEntry(entry);
      if (entry.getIsRefused()) {
        tables.getExceptions().closeException(createKey(entry), Remedy.RESOLVED);
      }
    }
  }

  /** Returns the number of captures that the close of the draining batch waits for. */
  public long countAwaited(String acquirer) {
    ShardBatches batches = tables.getBatches(acquirer);
    if (batches.getStage() != BatchStage.DRAINING || batches.areCapturesPostponed()) {
      return 0;
    }
    return tables.getCaptures().getEntries(acquirer).stream()
        .filter(entry -> !entry.getIsRefused() && isInOldestBatch(entry, batches))
        .count();
  }

  /**
   * Returns whether {@code entry} waits for its batch to settle. If it were captured after the
   * close, the final report would lack a sale that is no longer queued.
   */
  public boolean isPostponed(CaptureEntry entry) {
    ShardBatches batches = tables.getBatches(entry.getAcquirer());
    return batches.getStage() != BatchStage.OPEN
        && (batches.areCapturesPostponed() || entry.getIsRefused())
        && isInOldestBatch(entry, batches);
  }

  private static boolean isInOldestBatch(CaptureEntry entry, ShardBatches batches) {
    return batches.getBatchId(entry.getSale().getReference()) == batches.getOldestBatchId();
  }

  private static ExceptionKey createKey(CaptureEntry entry) {
    return Transactions.createKey(
        entry.getAcquirer(), ExceptionKind.CAPTURE_REFUSED, entry.getSale().getTransactionId());
  }
}
