package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import dev.lantern.sandbox.acquirer.Row.Flag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One acquirer's rows, indexed by reference. Callers synchronize on this object to append a row or
 * to set a flag.
 *
 * <p>The hash chains run through the rows and the table has a fixed size, so there is no pause for
 * rehashing: at 10 million transactions a chain has two or three rows.
 */
final class RowStore {
  private static final int BUCKET_BITS = 22;

  private final RowFile file;
  private final int[] bucketHeads = new int[1 << BUCKET_BITS];

  RowStore(RowFile file) {
    this.file = file;
    for (int index = 1; index < file.getEndIndex(); index++) {
      Row row = file.getRow(index);
      if (isIndexed(row)) {
        bucketHeads[getBucket(row.getReference())] = index;
      }
    }
  }

  int getEndIndex() {
    return file.getEndIndex();
  }

  Row getRow(int index) {
    return file.getRow(index);
  }

  long getTransactionId(Row row) {
    return file.toTransactionId(row.getIndex());
  }

  /** Appends a row, which {@code initializer} completes before any reader can see it. */
  Row appendRow(Type type, long reference, long nowMs, Consumer<Row> initializer) {
    Row row = file.startRow();
    row.initialize(type, reference, nowMs);
    initializer.accept(row);
    if (isIndexed(row)) {
      int bucket = getBucket(reference);
      row.setNextInBucket(bucketHeads[bucket]);
      bucketHeads[bucket] = row.getIndex();
    }
    file.publishRow(row);
    return row;
  }

  /** Returns the operations and blocking reversals under {@code reference}, oldest first. */
  List<Row> findRows(long reference) {
    List<Row> rows = new ArrayList<>();
    int index = bucketHeads[getBucket(reference)];
    while (index != 0) {
      Row row = file.getRow(index);
      if (row.getReference() == reference) {
        rows.addFirst(row);
      }
      index = row.getNextInBucket();
    }
    return rows;
  }

  /** Returns the authorization or refund with {@code transactionId}. */
  @Nullable Row findTransaction(long transactionId) {
    int index = file.toIndex(transactionId);
    if (index == 0) {
      return null;
    }
    Row row = file.getRow(index);
    return row.getType() == Type.AUTHORIZATION || row.getType() == Type.REFUND ? row : null;
  }

  /** Describes an authorization or a refund for a report. */
  AcquirerTransaction.Builder describeTransaction(Row row) {
    return AcquirerTransaction.newBuilder()
        .setKind(getKind(row))
        .setReference(row.getReference())
        .setTransactionId(getTransactionId(row))
        .setAmount(row.getSettlementAmount())
        .setCurrency(row.getCurrency())
        .setIsSettled(row.hasFlag(Flag.SETTLED));
  }

  static TransactionKind getKind(Row row) {
    if (row.getType() == Type.REFUND) {
      return TransactionKind.TRANSACTION_KIND_REFUND;
    }
    if (row.hasFlag(Flag.CAPTURED)) {
      return TransactionKind.TRANSACTION_KIND_CAPTURE;
    }
    return row.hasFlag(Flag.AUTHORIZATION_ONLY)
        ? TransactionKind.TRANSACTION_KIND_AUTHORIZATION
        : TransactionKind.TRANSACTION_KIND_SALE;
  }

  private static boolean isIndexed(Row row) {
    return switch (row.getType()) {
      case AUTHORIZATION, CAPTURE, REFUND ->
          !row.hasFlag(Flag.DEDUPLICATED) && !row.isUnprocessed();
      case REVERSAL -> row.hasFlag(Flag.BLOCKING);
      case INQUIRY,
          SETTLED,
          REFUND_SETTLED,
          BATCH_CLOSED,
          DISPUTE,
          DISPUTE_REVERSAL,
          DISPUTE_LOST ->
          false;
    };
  }

  private static int getBucket(long reference) {
    return (int) ((reference * 0x9e37_79b9_7f4a_7c15L) >>> (Long.SIZE - BUCKET_BITS));
  }
}
