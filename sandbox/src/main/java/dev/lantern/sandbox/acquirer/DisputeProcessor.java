package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeReason;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import dev.lantern.payments.acquirer.proto.ListDisputesCall;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import dev.lantern.sandbox.acquirer.Row.Flag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The chargebacks of the dispute test cards. The close that settles a charge opens its dispute, and
 * the next close decides it. It runs on the thread of the {@link BatchProcessor}.
 */
final class DisputeProcessor {
  private static final long RESPONSE_PERIOD_MS = Duration.ofDays(7).toMillis();

  private final RowStore store;

  /** The rows of the report. A cursor is an index into this list. */
  private final List<Row> noticeRows = new ArrayList<>();

  /** The row indexes of the charges whose dispute is undecided. */
  private final SortedSet<Integer> openChargeIndexes = new TreeSet<>();

  DisputeProcessor(RowStore store) {
    this.store = store;
  }

  /** Adds {@code row} to the report, if it is about a dispute. */
  void registerRow(Row row) {
    switch (row.getType()) {
      case DISPUTE -> openChargeIndexes.add(row.getOriginalIndex());
      case DISPUTE_REVERSAL, DISPUTE_LOST -> openChargeIndexes.remove(row.getOriginalIndex());
      default -> {
        return;
      }
    }
    noticeRows.add(row);
  }

  /** Follows the close of {@code batchId}, whose rows are those in the given range. */
  void processClose(long batchId, int startIndex, int endIndex, long nowMs) {
    for (int chargeIndex : List.copyOf(openChargeIndexes)) {
      Row charge = store.getRow(chargeIndex);
      appendNotice(
          charge.hasFlag(Flag.WINS_DISPUTE) ? Type.DISPUTE_REVERSAL : Type.DISPUTE_LOST,
          charge,
          batchId,
          nowMs);
    }
    for (int index = startIndex; index < endIndex; index++) {
      Row row = store.getRow(index);
      if (row.getType() == Type.SETTLED) {
        Row charge = store.getRow(row.getOriginalIndex());
        if (charge.hasFlag(Flag.LOSES_DISPUTE) || charge.hasFlag(Flag.WINS_DISPUTE)) {
          appendNotice(Type.DISPUTE, charge, batchId, nowMs);
        }
      }
    }
  }

  AcquirerResult.Builder listDisputes(ListDisputesCall call) {
    int startIndex = Math.clamp(call.getCursor(), 0, noticeRows.size());
    int endIndex =
        Math.min(
            noticeRows.size(),
            startIndex + Math.clamp(call.getLimit(), 1, AcquirerPort.MAX_PAGE_SIZE));
    return AcquirerResult.newBuilder()
        .setStatus(AcquirerResult.Status.OK)
        .addAllDisputeNotices(
            noticeRows.subList(startIndex, endIndex).stream().map(this::describeNotice).toList())
        .setNextCursor(endIndex)
        .setHasMore(endIndex < noticeRows.size());
  }

  private void appendNotice(Type type, Row charge, long batchId, long nowMs) {
    synchronized (store) {
      registerRow(
          store.appendRow(
              type,
              charge.getReference(),
              nowMs,
              row -> {
                row.setOriginalIndex(charge.getIndex());
                row.setMoney(charge.getSettlementAmount(), charge.getCurrency());
                row.setBatchId(batchId);
              }));
    }
  }

  private DisputeNotice describeNotice(Row row) {
    Row charge = store.getRow(row.getOriginalIndex());
    boolean isFraud = charge.hasFlag(Flag.LOSES_DISPUTE);
    return DisputeNotice.newBuilder()
        .setId("CB-" + store.getTransactionId(charge))
        .setCharge(store.describeTransaction(charge))
        .setStatus(
            switch (row.getType()) {
              case DISPUTE_REVERSAL -> DisputeStatus.DISPUTE_STATUS_WON;
              case DISPUTE_LOST -> DisputeStatus.DISPUTE_STATUS_LOST;
              default -> DisputeStatus.DISPUTE_STATUS_NEEDS_RESPONSE;
            })
        .setReason(
            isFraud
                ? DisputeReason.DISPUTE_REASON_FRAUDULENT
                : DisputeReason.DISPUTE_REASON_PRODUCT_NOT_RECEIVED)
        .setNetworkReasonCode(isFraud ? "10.4" : "13.1")
        .setDueAtMs(row.getType() == Type.DISPUTE ? row.getReceivedAtMs() + RESPONSE_PERIOD_MS : 0)
        .build();
  }
}
