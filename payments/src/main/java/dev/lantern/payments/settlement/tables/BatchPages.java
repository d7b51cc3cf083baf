package dev.lantern.payments.settlement.tables;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.BatchAdjustment;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.MissingRecordException;
import dev.lantern.payments.shard.ShardState;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads one shard's part of an acquirer's batches: the lines that were adopted or resubmitted into
 * a batch, and the other approvals in its range of sequence numbers.
 */
final class BatchPages {
  /** The sequence numbers that one page covers. It bounds the time that a page holds the loop. */
  private static final int PAGE_SEQUENCE_COUNT = 512;

  /** After reading this much, a page becomes partial if its request allows that. */
  private static final long MAX_SCANNED_BYTES = 1 << 20;

  /** The storage reads this many records at once, so a partial page ends at a multiple of it. */
  private static final int BLOCK_SEQUENCE_COUNT = 32;

  /** Marks a cursor among the added lines. It is above every sequence number. */
  private static final long ADJUSTMENT_CURSOR = 1L << 62;

  private final ShardState shard;
  private final ShardStorage storage;
  private final String acquirer;

  BatchPages(ShardState shard, String acquirer) {
    this.shard = shard;
    this.storage = shard.getStorage();
    this.acquirer = acquirer;
  }

  void addLine(long batchId, AcquirerTransaction line, Operation owner) {
    putAdjustment(
        batchId,
        getAdjustment(batchId, line).toBuilder().setIsAdded(true).setOwner(toOwner(owner)));
  }

  boolean hasAddedLine(long batchId, AcquirerTransaction line) {
    return getAdjustment(batchId, line).getIsAdded();
  }

  void removeLine(long batchId, AcquirerTransaction line) {
    putAdjustment(batchId, getAdjustment(batchId, line).toBuilder().setIsRemoved(true));
  }

  /** Returns a page of the added lines, followed by the records. */
  public BatchPage readPage(
      ReadBatchPage request, long firstSequence, long endSequence, boolean isSettled) {
    if (isSettled && Math.max(1, firstSequence) < shard.getStorage().getExpiredEnd()) {
      return BatchPage.newBuilder().setIsExpired(true).build();
    }
    long cursor = request.getCursor();
    if (cursor != 0 && cursor < ADJUSTMENT_CURSOR) {
      return scanRecords(request, firstSequence, endSequence, isSettled);
    }
    List<BatchAdjustment> adjustments = scanAdjustmentPage(request);
    return adjustments.isEmpty()
        ? scanRecords(
            request.toBuilder().clearCursor().build(), firstSequence, endSequence, isSettled)
        : createAdjustmentPage(request, adjustments, isSettled);
  }

  /** Returns a page of an unsettled batch's records, followed by its added lines. */
  BatchPage readRecordsFirst(ReadBatchPage request, long firstSequence, long endSequence) {
    if (request.getCursor() < ADJUSTMENT_CURSOR) {
      BatchPage page = scanRecords(request, firstSequence, endSequence, false);
      return page.getNextCursor() == 0 && hasAdjustments(request.getBatchId())
          ? page.toBuilder().setNextCursor(ADJUSTMENT_CURSOR).build()
          : page;
    }
    List<BatchAdjustment> adjustments = scanAdjustmentPage(request);
    return adjustments.isEmpty()
        ? BatchPage.getDefaultInstance()
        : createAdjustmentPage(request, adjustments, false);
  }

  private List<BatchAdjustment> scanAdjustmentPage(ReadBatchPage request) {
    return scanAdjustments(
        request.getBatchId(), request.getCursor() % ADJUSTMENT_CURSOR, PAGE_SEQUENCE_COUNT);
  }

  private boolean hasAdjustments(long batchId) {
    return !scanAdjustments(batchId, 0, 1).isEmpty();
  }

  private static BatchPage createAdjustmentPage(
      ReadBatchPage request, List<BatchAdjustment> adjustments, boolean isSettled) {
    BatchPage.Builder page = BatchPage.newBuilder();
    for (BatchAdjustment adjustment : adjustments) {
      if (adjustment.getIsAdded() && !(isSettled && adjustment.getIsRemoved())) {
        page.addItems(
            adjustment.getLine().toBuilder().setMerchant(adjustment.getOwner().getMerchant()));
        if (request.getWithOwners()) {
          page.addOwners(adjustment.getOwner());
        }
      }
    }
    long lastSequence = References.getSequence(adjustments.getLast().getLine().getReference());
    return page.setNextCursor(ADJUSTMENT_CURSOR + lastSequence + 1).build();
  }

  /**
   * Pages end at multiples of {@link #PAGE_SEQUENCE_COUNT}, and not after a number of records,
   * since other acquirers' operations in the range can become final between two reads.
   */
  public BatchPage scanRecords(
      ReadBatchPage request, long firstSequence, long endSequence, boolean isSettled) {
    long startSequence =
        Math.max(request.getCursor(), Math.max(firstSequence, request.getFirstSequence()));
    Predicate<AcquirerTransaction> isAdjusted =
        hasAdjustments(request.getBatchId())
            ? line -> {
              BatchAdjustment adjustment = getAdjustment(request.getBatchId(), line);
              return adjustment.getIsAdded() || (isSettled && adjustment.getIsRemoved());
            }
            : _ -> false;
    long pageIndex = startSequence / PAGE_SEQUENCE_COUNT;
    BatchPage.Builder page = BatchPage.newBuilder();
    ByteString acquirerBytes = ByteString.copyFromUtf8(acquirer);
    long[] scannedBytes = {0};
    storage.scanRecords(
        startSequence,
        (sequence, record) -> {
          if (sequence >= endSequence) {
            return false;
          }
          if (sequence / PAGE_SEQUENCE_COUNT > pageIndex) {
            page.setNextCursor(sequence);
            return false;
          }
          if (Records.readAcquirer(record).equals(acquirerBytes)) {
            addApproval(page, Records.parseOperation(record), request, isAdjusted);
          }
          scannedBytes[0] += record.length;
          long nextSequence = sequence + 1;
          if (request.getAllowsPartialPage()
              && scannedBytes[0] >= MAX_SCANNED_BYTES
              && nextSequence % BLOCK_SEQUENCE_COUNT == 0
              && nextSequence % PAGE_SEQUENCE_COUNT != 0) {
            page.setNextCursor(nextSequence).setIsPartial(true);
            return false;
          }
          return true;
        });
    return page.build();
  }

  private void addApproval(
      BatchPage.Builder page,
      Operation operation,
      ReadBatchPage request,
      Predicate<AcquirerTransaction> isAdjusted) {
    if (!Operations.isPosted(operation) || operation.getBatchId() != request.getBatchId()) {
      return;
    }
    AcquirerTransaction line = Transactions.toTransaction(operation);
    if (isAdjusted.test(line)) {
      return;
    }
    page.addItems(
        line.toBuilder()
            .setMerchant(operation.getMerchant())
            .setAccountRevision(operation.getAccountRevision()));
    if (hasSettledEarlier(line, request.getBatchId())) {
      page.addSettledTransactionIds(line.getTransactionId());
    }
    if (request.getWithOwners()) {
      page.addOwners(toOwner(operation));
    }
  }

  /**
   * Only a capture or a refund can move to a later batch after the acquirer has settled it. A
   * refund has no transaction id if it was adopted because a void by reference found it settled.
   */
  public boolean hasSettledEarlier(AcquirerTransaction line, long batchId) {
    boolean isRefund = Transactions.isRefund(line);
    if (isRefund && line.getTransactionId() == 0) {
      return true;
    }
    if (!isRefund && line.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE) {
      return false;
    }
    // A refund's exception depends on whether it was adopted before that report was matched.
    return hasEarlierException(ExceptionKind.UNEXPECTED_IN_REPORT, line, batchId)
        || (isRefund && hasEarlierException(ExceptionKind.STRAY_REFUND, line, batchId));
  }

  private boolean hasEarlierException(ExceptionKind kind, AcquirerTransaction line, long batchId) {
    ExceptionKey key = Transactions.createKey(acquirer, kind, line.getTransactionId());
    byte[] value = storage.findEntry(SettlementKeys.createExceptionKey(key));
    return value != null
        && Records.parseValue(SettlementException.getDefaultInstance(), value).getBatchId()
            < batchId;
  }

  private List<BatchAdjustment> scanAdjustments(long batchId, long firstSequence, int limit) {
    List<BatchAdjustment> adjustments = new ArrayList<>();
    storage.scanEntries(
        SettlementKeys.createAdjustmentKey(acquirer, batchId, firstSequence),
        SettlementKeys.createAdjustmentKey(acquirer, batchId, ADJUSTMENT_CURSOR),
        false,
        (key, value) -> {
          adjustments.add(Records.parseValue(BatchAdjustment.getDefaultInstance(), value));
          return adjustments.size() < limit;
        });
    return adjustments;
  }

  private BatchAdjustment getAdjustment(long batchId, AcquirerTransaction line) {
    byte[] value = storage.findEntry(createKey(batchId, line));
    return value == null
        ? BatchAdjustment.newBuilder().setLine(line).build()
        : Records.parseValue(BatchAdjustment.getDefaultInstance(), value);
  }

  private void putAdjustment(long batchId, BatchAdjustment.Builder adjustment) {
    storage.putEntry(createKey(batchId, adjustment.getLine()), adjustment.build().toByteArray());
  }

  private byte[] createKey(long batchId, AcquirerTransaction line) {
    return SettlementKeys.createAdjustmentKey(
        acquirer, batchId, References.getSequence(line.getReference()));
  }

  private Operation getOperation(long reference) {
    Operation operation = shard.findOperation(reference);
    if (operation == null) {
      throw new MissingRecordException(reference);
    }
    return operation;
  }

  private BatchPage.Owner toOwner(Operation operation) {
    Operation request =
        Attempts.hasParent(operation) ? getOperation(operation.getParentReference()) : operation;
    Operation payment =
        operation.getKind() == OperationKind.CAPTURE
            ? getOperation(operation.getPaymentReference())
            : operation;
    return BatchPage.Owner.newBuilder()
        .setRootReference(payment.getRevision().getRootReference())
        .setRefundReference(
            operation.getKind() == OperationKind.REFUND ? operation.getParentReference() : 0)
        .setMerchant(operation.getMerchant())
        .setIdempotencyKey(request.getIdempotencyKey())
        .setCreatedAtMs(operation.getCreatedAtMs())
        .build();
  }
}
