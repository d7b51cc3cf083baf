package dev.lantern.simulation.acquirer;

import static dev.lantern.simulation.acquirer.ModelAcquirer.createResult;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.simulation.check.InvariantViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The reports and batches of a {@link ModelAcquirer}. */
final class ModelBatches {
  private static final int PAGE_SIZE = 40;

  final Set<Long> omittedIds = new HashSet<>();

  final ModelRefusals refusals = new ModelRefusals();
  final List<DisputeNotice> disputeNotices = new ArrayList<>();

  /** Set when the processor has lost its history, and so cannot know what it uploaded. */
  boolean allowsReplacedParts;

  private boolean hasFailedUpload;

  private final Function<ModelTransaction, String> callDescriber;
  private final boolean isHostCapture;
  private final boolean comparesTotals;
  private final List<ModelTransaction> transactions;
  private final Map<Long, Map<Long, List<AcquirerTransaction>>> partsByBatch = new HashMap<>();
  private final Map<List<Long>, List<AcquirerTransaction>> firstItemsByPart = new HashMap<>();
  private final Map<Long, List<BatchTotal>> totalsByClosedBatch = new HashMap<>();

  ModelBatches(
      AcquirerProfile profile,
      List<ModelTransaction> transactions,
      boolean comparesTotals,
      Function<ModelTransaction, String> callDescriber) {
    this.callDescriber = callDescriber;
    this.isHostCapture = profile.settlement().captureKind() == AcquirerProfile.CaptureKind.HOST;
    this.comparesTotals = comparesTotals || profile.settlement().comparesTotals() || !isHostCapture;
    this.transactions = transactions;
  }

  AcquirerResult.Builder processCall(AcquirerCall call, long nowMs) {
    Status forcedStatus = refusals.findForcedStatus(call.getKindCase());
    if (forcedStatus != null) {
      recordFailedCall(call);
      return createResult(forcedStatus);
    }
    return switch (call.getKindCase()) {
      case LIST_TRANSACTIONS ->
          listPage(
              call.getListTransactions().getCursor(),
              call.getListTransactions().getEndCursor(),
              t -> t.isLive() && t.batchId == 0 && t.visibleAtMs <= nowMs);
      case UPLOAD_BATCH_PART -> uploadPart(call.getUploadBatchPart());
      case CLOSE_BATCH -> closeBatch(call.getCloseBatch(), nowMs);
      case INQUIRE_BATCH -> describeBatch(call.getInquireBatch().getBatchId(), Status.OK);
      case LIST_DISPUTES -> listDisputes((int) call.getListDisputes().getCursor());
      case LIST_SETTLED -> {
        long batchId = call.getListSettled().getBatchId();
        boolean isEmpty = refusals.takeEmptyPage();
        yield totalsByClosedBatch.containsKey(batchId)
            ? listPage(
                call.getListSettled().getCursor(),
                call.getListSettled().getEndCursor(),
                t -> !isEmpty && t.batchId == batchId)
            : createResult(Status.NOT_FOUND);
      }
      default -> throw new IllegalArgumentException("kind=" + call.getKindCase());
    };
  }

  /** Notes a call that a fault kept from this class, or whose result it replaced. */
  void recordFailedCall(AcquirerCall call) {
    hasFailedUpload |= call.hasUploadBatchPart() || call.hasCloseBatch();
    if (call.hasUploadBatchPart()) {
      recordFirstItems(call.getUploadBatchPart());
    }
  }

  private List<AcquirerTransaction> recordFirstItems(UploadBatchPartCall call) {
    return firstItemsByPart.computeIfAbsent(
        List.of(call.getBatchId(), call.getPartId()), _ -> call.getItemsList());
  }

  void discardParts() {
    partsByBatch.clear();
  }

  /** Settles what a host holds. The next closed batch reports it. */
  void runCutoff(long nowMs) {
    if (isHostCapture) {
      findBatchItems(0).forEach(item -> item.markSettled(nowMs));
    }
  }

  private AcquirerResult.Builder listPage(
      long cursor, long endCursor, Predicate<ModelTransaction> filter) {
    long bound = endCursor == 0 || refusals.ignoresEndCursors() ? Long.MAX_VALUE : endCursor;
    int end = (int) Math.min(Math.min(cursor + PAGE_SIZE, bound), transactions.size());
    List<ModelTransaction> page = transactions.subList((int) cursor, end);
    return createResult(Status.OK)
        .addAllTransactions(
            page.stream()
                .filter(filter)
                .map(ModelTransaction::toReportItem)
                .map(refusals::adjustLine)
                .toList())
        .setNextCursor(end)
        .setEndCursor(transactions.size())
        .setHasMore(end < transactions.size());
  }

  private AcquirerResult.Builder listDisputes(int cursor) {
    int end = Math.min(cursor + PAGE_SIZE, disputeNotices.size());
    return createResult(Status.OK)
        .addAllDisputeNotices(disputeNotices.subList(cursor, end))
        .setNextCursor(end)
        .setHasMore(end < disputeNotices.size());
  }

  private AcquirerResult.Builder uploadPart(UploadBatchPartCall call) {
    if (totalsByClosedBatch.containsKey(call.getBatchId())) {
      return createResult(Status.DUPLICATE);
    }
    // The first upload fixes a part's lines. A later one may only leave some out.
    List<AcquirerTransaction> firstItems = recordFirstItems(call);
    if (!allowsReplacedParts
        && !(hasFailedUpload
            ? firstItems.containsAll(call.getItemsList())
            : firstItems.equals(call.getItemsList()))) {
      throw new InvariantViolation("a batch has one content", "batch=" + call.getBatchId());
    }
    if (refusals.rejectsPart(call)) {
      hasFailedUpload = true;
      return createResult(Status.REJECTED);
    }
    getParts(call.getBatchId()).put(call.getPartId(), call.getItemsList());
    return createResult(Status.OK);
  }

  private AcquirerResult.Builder closeBatch(CloseBatchCall call, long nowMs) {
    long batchId = call.getBatchId();
    if (totalsByClosedBatch.containsKey(batchId)) {
      return describeBatch(batchId, Status.DUPLICATE);
    }
    List<ModelTransaction> items =
        findBatchItems(batchId).stream().filter(item -> !refusals.ignoresLine(item.id)).toList();
    List<BatchTotal> totals = refusals.adjustTotals(batchId, computeTotals(items));
    boolean isComplete =
        (isHostCapture || getParts(batchId).size() == call.getPartCount())
            && !refusals.refusesBatch(batchId);
    boolean hasEqualTotals = Set.copyOf(totals).equals(Set.copyOf(call.getTotalsList()));
    if (!isComplete || (comparesTotals && !call.getIgnoreTotals() && !hasEqualTotals)) {
      hasFailedUpload |= !isHostCapture;
      return createResult(Status.TOTALS_MISMATCH).addAllTotals(totals);
    }
    items = items.stream().filter(item -> !omittedIds.contains(item.id)).toList();
    for (ModelTransaction item : items) {
      if (item.batchId != 0 || !item.isLive()) {
        throw new InvariantViolation(
            "only live approvals settle, once", item + callDescriber.apply(item));
      }
      item.batchId = batchId;
      item.isSettledByClose = !item.isSettled();
      item.markSettled(nowMs);
    }
    totalsByClosedBatch.put(batchId, computeTotals(items));
    return describeBatch(batchId, Status.OK);
  }

  private List<ModelTransaction> findBatchItems(long batchId) {
    if (isHostCapture) {
      return transactions.stream()
          .filter(t -> t.isLive() && t.batchId == 0)
          .filter(t -> t.kind != TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
          .toList();
    }
    return getParts(batchId).values().stream()
        .flatMap(List::stream)
        .map(item -> transactions.get(Math.toIntExact(item.getTransactionId() - 1)))
        .toList();
  }

  private Map<Long, List<AcquirerTransaction>> getParts(long batchId) {
    return partsByBatch.computeIfAbsent(batchId, _ -> new TreeMap<>());
  }

  private AcquirerResult.Builder describeBatch(long batchId, Status statusIfClosed) {
    List<BatchTotal> totals = totalsByClosedBatch.get(batchId);
    return totals == null
        ? createResult(Status.NOT_FOUND)
        : createResult(statusIfClosed).addAllTotals(totals);
  }

  private static List<BatchTotal> computeTotals(List<ModelTransaction> items) {
    Map<String, BatchTotal.Builder> totals = new TreeMap<>();
    for (ModelTransaction item : items) {
      BatchTotal.Builder total =
          totals.computeIfAbsent(
              item.operation.getCurrency(), code -> BatchTotal.newBuilder().setCurrency(code));
      if (item.kind == TransactionKind.TRANSACTION_KIND_REFUND) {
        total.setRefundCount(total.getRefundCount() + 1);
        total.setRefundAmount(total.getRefundAmount() + item.amount);
      } else {
        total.setChargeCount(total.getChargeCount() + 1);
        total.setChargeAmount(total.getChargeAmount() + item.amount);
      }
    }
    return totals.values().stream().map(BatchTotal.Builder::build).toList();
  }
}
