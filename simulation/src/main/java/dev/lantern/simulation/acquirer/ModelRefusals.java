package dev.lantern.simulation.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The batches, lines and batch calls that a {@link ModelAcquirer} does not accept. */
public final class ModelRefusals {
  private final Set<Long> refusedBatchIds = new HashSet<>();
  private final Set<Long> miscountedBatchIds = new HashSet<>();
  private final Set<Long> rejectedIds = new HashSet<>();
  private final Set<Long> ignoredIds = new HashSet<>();
  private final Map<KindCase, Status> forcedStatuses = new EnumMap<>(KindCase.class);
  private int emptyPageCount;
  private boolean ignoresEndCursors;
  private boolean omitsSettledFlags;

  /** Answers every close of {@code batchId} with a mismatch, even one with equal totals. */
  public void refuseBatch(long batchId) {
    refusedBatchIds.add(batchId);
  }

  /** Makes the acquirer's totals of {@code batchId} higher than those of its lines. */
  public void miscountBatch(long batchId) {
    miscountedBatchIds.add(batchId);
  }

  /** Rejects every part that lists {@code transactionId}. */
  public void rejectLine(long transactionId) {
    rejectedIds.add(transactionId);
  }

  /** Accepts the line of {@code transactionId}, but neither counts nor settles it. */
  public void ignoreLine(long transactionId) {
    ignoredIds.add(transactionId);
  }

  /**
   * Answers each report or batch call of {@code kind} with {@code status}, until the action runs.
   */
  public Runnable forceStatus(KindCase kind, Status status) {
    forcedStatuses.put(kind, status);
    return () -> forcedStatuses.remove(kind);
  }

  /** Makes the next {@code count} pages of final reports empty. */
  public void emptyReportPages(int count) {
    emptyPageCount = count;
  }

  /** Lets pages overrun the end of their range, until the action runs. */
  public Runnable ignoreEndCursors() {
    ignoresEndCursors = true;
    return () -> ignoresEndCursors = false;
  }

  /** Lists each line as unsettled, as a dialect's row without {@code {settled}} is read. */
  public void omitSettledFlags() {
    omitsSettledFlags = true;
  }

  AcquirerTransaction adjustLine(AcquirerTransaction line) {
    return omitsSettledFlags ? line.toBuilder().clearIsSettled().build() : line;
  }

  boolean ignoresEndCursors() {
    return ignoresEndCursors;
  }

  boolean takeEmptyPage() {
    boolean isEmpty = emptyPageCount > 0;
    emptyPageCount = Math.max(0, emptyPageCount - 1);
    return isEmpty;
  }

  @Nullable Status findForcedStatus(KindCase kind) {
    return forcedStatuses.get(kind);
  }

  public void clear() {
    List.of(refusedBatchIds, miscountedBatchIds, rejectedIds, ignoredIds).forEach(Set::clear);
  }

  boolean refusesBatch(long batchId) {
    return refusedBatchIds.contains(batchId);
  }

  boolean rejectsPart(UploadBatchPartCall part) {
    return part.getItemsList().stream()
        .anyMatch(line -> rejectedIds.contains(line.getTransactionId()));
  }

  boolean ignoresLine(long transactionId) {
    return ignoredIds.contains(transactionId);
  }

  List<BatchTotal> adjustTotals(long batchId, List<BatchTotal> totals) {
    long error = miscountedBatchIds.contains(batchId) ? 1 : 0;
    return totals.stream()
        .map(total -> total.toBuilder().setChargeAmount(total.getChargeAmount() + error).build())
        .toList();
  }
}
