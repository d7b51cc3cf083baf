package dev.lantern.sandbox.acquirer;

import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.acquirer.proto.ListSettledCall;
import dev.lantern.payments.acquirer.proto.ListTransactionsCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import dev.lantern.sandbox.acquirer.Row.Flag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reports, batches and cutoffs. It runs on the one thread that also handles reversals and captures,
 * so no transaction changes during a close, while authorizations continue on other threads.
 *
 * <p>A batch consists of the settlement rows between the previous BATCH_CLOSED row and its own.
 */
final class BatchProcessor {
  private record ClosedBatch(int startIndex, int endIndex) {}

  private final AcquirerModel model;
  private final RowStore store;
  private final DisputeProcessor disputes;
  private final Map<Long, ClosedBatch> closedBatches = new HashMap<>();
  private final Map<Long, List<BatchTotal>> totalsByBatchId = new HashMap<>();
  private final Map<Long, Map<Long, UploadedPart>> uploadedParts = new HashMap<>();
  private int batchStartIndex = 1;

  /** No row below this index is open. */
  private int firstOpenIndex = 1;

  BatchProcessor(AcquirerModel model, RowStore store) {
    this.model = model;
    this.store = store;
    this.disputes = new DisputeProcessor(store);
    for (int index = 1; index < store.getEndIndex(); index++) {
      Row row = store.getRow(index);
      disputes.registerRow(row);
      if (row.getType() == Type.BATCH_CLOSED) {
        registerBatch(row);
      }
    }
  }

  AcquirerResult processBatchCall(AcquirerCall call, long nowMs) {
    AcquirerResult.Builder result =
        switch (call.getKindCase()) {
          case LIST_TRANSACTIONS -> listTransactions(call.getListTransactions(), nowMs);
          case UPLOAD_BATCH_PART -> uploadPart(call.getUploadBatchPart());
          case CLOSE_BATCH -> closeBatch(call.getCloseBatch(), nowMs);
          case INQUIRE_BATCH -> describeBatch(call.getInquireBatch().getBatchId(), Status.OK);
          case LIST_DISPUTES -> disputes.listDisputes(call.getListDisputes());
          case LIST_SETTLED -> listSettled(call.getListSettled());
          default -> createResult(Status.REJECTED);
        };
    return result.build();
  }

  /** A host-capture acquirer's own cutoff. Its time serves as the batch id. */
  void runCutoff(long nowMs) {
    if (model.getCaptureKind() == CaptureKind.HOST) {
      forEachOpenItem(store.getEndIndex(), row -> settleAtHost(row, nowMs, nowMs));
    }
  }

  private AcquirerResult.Builder listTransactions(ListTransactionsCall call, long nowMs) {
    if (model.getReportKind() == ReportKind.NONE) {
      return createResult(Status.REJECTED);
    }
    AcquirerResult.Builder page = createResult(Status.OK);
    int endIndex = store.getEndIndex();
    int boundIndex = getBoundIndex(call.getEndCursor(), endIndex);
    int index =
        (int) Math.min(Math.max(call.getCursor(), findFirstOpenIndex(endIndex)), boundIndex);
    for (; index < boundIndex && !isFull(page, call.getLimit()); index++) {
      Row row = store.getRow(index);
      if (isOpen(row) && row.getVisibleAtMs() <= nowMs) {
        page.addTransactions(store.describeTransaction(row));
      }
    }
    return page.setNextCursor(index).setHasMore(index < endIndex).setEndCursor(endIndex);
  }

  private AcquirerResult.Builder listSettled(ListSettledCall call) {
    ClosedBatch batch = closedBatches.get(call.getBatchId());
    if (batch == null) {
      return createResult(Status.NOT_FOUND);
    }
    AcquirerResult.Builder page = createResult(Status.OK);
    int boundIndex = getBoundIndex(call.getEndCursor(), batch.endIndex());
    int index = (int) Math.min(Math.max(call.getCursor(), batch.startIndex()), boundIndex);
    for (; index < boundIndex && !isFull(page, call.getLimit()); index++) {
      Row row = store.getRow(index);
      if (isSettlement(row)) {
        page.addTransactions(
            store
                .describeTransaction(store.getRow(row.getOriginalIndex()))
                .setAmount(row.getAmount())
                .setFee(row.getType() == Type.SETTLED ? model.computeFee(row.getAmount()) : 0));
      }
    }
    return page.setNextCursor(index)
        .setHasMore(index < batch.endIndex())
        .setEndCursor(batch.endIndex());
  }

  private static int getBoundIndex(long endCursor, int endIndex) {
    return endCursor == 0 ? endIndex : Math.clamp(endCursor, 0, endIndex);
  }

  private AcquirerResult.Builder uploadPart(UploadBatchPartCall call) {
    if (model.getCaptureKind() == CaptureKind.HOST) {
      return createResult(Status.REJECTED);
    }
    if (closedBatches.containsKey(call.getBatchId())) {
      return createResult(Status.DUPLICATE);
    }
    uploadedParts
        .computeIfAbsent(call.getBatchId(), batchId -> new TreeMap<>())
        .put(call.getPartId(), new UploadedPart(call.getItemsList()));
    return createResult(Status.OK);
  }

  private AcquirerResult.Builder closeBatch(CloseBatchCall call, long nowMs) {
    long batchId = call.getBatchId();
    if (closedBatches.containsKey(batchId)) {
      return describeBatch(batchId, Status.DUPLICATE);
    }
    Totals totals = new Totals();
    boolean isSettled =
        model.getCaptureKind() == CaptureKind.HOST
            ? settleHostBatch(call, totals, nowMs)
            : settleUploadedBatch(call, totals, nowMs);
    if (!isSettled) {
      return createResult(Status.TOTALS_MISMATCH).addAllTotals(totals.toList());
    }
    int startIndex = batchStartIndex;
    synchronized (store) {
      registerBatch(store.appendRow(Type.BATCH_CLOSED, 0, nowMs, row -> row.setBatchId(batchId)));
    }
    disputes.processClose(batchId, startIndex, batchStartIndex, nowMs);
    return describeBatch(batchId, Status.OK);
  }

  private boolean settleHostBatch(CloseBatchCall call, Totals totals, long nowMs) {
    int endIndex = store.getEndIndex();
    forEachOpenItem(
        endIndex,
        row ->
            totals.addItem(
                row.getType() == Type.REFUND, row.getSettlementAmount(), row.getCurrency()));
    if (model.comparesTotals()
        && !call.getIgnoreTotals()
        && !totals.matchesTotals(call.getTotalsList())) {
      return false;
    }
    forEachOpenItem(
        endIndex,
        row -> {
          settleAtHost(row, call.getBatchId(), nowMs);
          markClosed(row);
        });
    return true;
  }

  /** Settles an item as often as it is listed, so that a processor's mistake is recorded. */
  private boolean settleUploadedBatch(CloseBatchCall call, Totals totals, long nowMs) {
    Map<Long, UploadedPart> parts = uploadedParts.getOrDefault(call.getBatchId(), Map.of());
    parts.values().forEach(part -> totals.addTotals(part.totals));
    if (parts.size() != call.getPartCount() || !totals.matchesTotals(call.getTotalsList())) {
      return false;
    }
    for (UploadedPart part : parts.values()) {
      for (int index = 0; index < part.amounts.length; index++) {
        Row row = store.findTransaction(part.transactionIds[index]);
        if (row != null && isSettleable(row)) {
          settleTransaction(row, part.amounts[index], call.getBatchId(), nowMs);
          markClosed(row);
        }
      }
    }
    uploadedParts.remove(call.getBatchId());
    return true;
  }

  private void settleAtHost(Row row, long batchId, long nowMs) {
    if (!row.hasFlag(Flag.SETTLED)) {
      settleTransaction(row, row.getSettlementAmount(), batchId, nowMs);
    }
  }

  private void settleTransaction(Row original, long amount, long batchId, long nowMs) {
    synchronized (store) {
      original.setFlag(Flag.SETTLED);
      store.appendRow(
          original.getType() == Type.REFUND ? Type.REFUND_SETTLED : Type.SETTLED,
          original.getReference(),
          nowMs,
          row -> {
            row.setOriginalIndex(original.getIndex());
            row.setMoney(amount, original.getCurrency());
            row.setBatchId(batchId);
          });
    }
  }

  private void markClosed(Row row) {
    synchronized (store) {
      row.setFlag(Flag.CLOSED);
    }
  }

  private AcquirerResult.Builder describeBatch(long batchId, Status status) {
    ClosedBatch batch = closedBatches.get(batchId);
    if (batch == null) {
      return createResult(Status.NOT_FOUND);
    }
    return createResult(status)
        .addAllTotals(totalsByBatchId.computeIfAbsent(batchId, _ -> computeTotals(batch)));
  }

  private List<BatchTotal> computeTotals(ClosedBatch batch) {
    Totals totals = new Totals();
    for (int index = batch.startIndex(); index < batch.endIndex(); index++) {
      Row row = store.getRow(index);
      if (isSettlement(row)) {
        totals.addItem(row.getType() == Type.REFUND_SETTLED, row.getAmount(), row.getCurrency());
      }
    }
    return totals.toList();
  }

  private void registerBatch(Row closingRow) {
    closedBatches.put(
        closingRow.getBatchId(), new ClosedBatch(batchStartIndex, closingRow.getIndex()));
    batchStartIndex = closingRow.getIndex() + 1;
  }

  private void forEachOpenItem(int endIndex, Consumer<Row> action) {
    for (int index = findFirstOpenIndex(endIndex); index < endIndex; index++) {
      Row row = store.getRow(index);
      if (isOpen(row) && isSettleable(row)) {
        action.accept(row);
      }
    }
  }

  private int findFirstOpenIndex(int endIndex) {
    while (firstOpenIndex < endIndex && !isOpen(store.getRow(firstOpenIndex))) {
      firstOpenIndex++;
    }
    return firstOpenIndex;
  }

  private static boolean isOpen(Row row) {
    return row.isLiveTransaction() && !row.hasFlag(Flag.CLOSED);
  }

  private static boolean isSettleable(Row row) {
    return row.isLiveTransaction()
        && RowStore.getKind(row) != TransactionKind.TRANSACTION_KIND_AUTHORIZATION;
  }

  private static boolean isSettlement(Row row) {
    return row.getType() == Type.SETTLED || row.getType() == Type.REFUND_SETTLED;
  }

  private static boolean isFull(AcquirerResult.Builder page, int limit) {
    return page.getTransactionsCount() >= Math.clamp(limit, 1, AcquirerPort.MAX_PAGE_SIZE);
  }

  private static AcquirerResult.Builder createResult(Status status) {
    return AcquirerResult.newBuilder().setStatus(status);
  }
}
