package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.shard.ShardState;
import dev.lantern.replication.segment.SegmentedStorage;
import java.util.ArrayList;
import java.util.List;

/** Reads one shard's decided payments at one acquirer in the order of their intents. */
final class PaymentCursor {
  /** Bounds the time for which one read holds the loop. */
  private static final int MAX_SCANNED_COUNT = 2_048;

  private static final long MAX_SCANNED_BYTES = 2 << 20;

  private final ShardState shard;
  private final ByteString acquirer;
  private long nextSequence;

  /** Starts at the first operation that was created at or after {@code startTimeMs}. */
  PaymentCursor(ShardState shard, String acquirer, long startTimeMs) {
    this.shard = shard;
    this.acquirer = ByteString.copyFromUtf8(acquirer);
    long endSequence = shard.getNextSequence();
    // Doubling steps from the newest record keep the search out of evicted segments.
    for (long distance = 1; distance < endSequence && nextSequence == 0; distance *= 2) {
      if (readTimeMs(endSequence - distance) < startTimeMs) {
        nextSequence = endSequence - distance + 1;
      } else {
        endSequence -= distance;
      }
    }
    while (nextSequence < endSequence) {
      long middleSequence = (nextSequence + endSequence) >>> 1;
      if (readTimeMs(middleSequence) < startTimeMs) {
        nextSequence = middleSequence + 1;
      } else {
        endSequence = middleSequence;
      }
    }
  }

  /**
   * Returns up to {@code maxCount} further payments that were created before {@code endTimeMs}. It
   * leaves out those that are in doubt or voided, since their resolution covers every copy.
   */
  List<Operation> readPayments(int maxCount, long endTimeMs) {
    List<Operation> payments = new ArrayList<>();
    int[] scannedCount = {0};
    long[] scannedBytes = {0};
    SegmentedStorage storage = shard.getStorage();
    // At a segment that is not local, the next call continues.
    var _ =
        storage.tryRead(() ->
            storage.scanRecords(
                nextSequence,
                (sequence, record) -> {
                  scannedBytes[0] += record.length;
                  boolean isLast =
                      ++scannedCount[0] == MAX_SCANNED_COUNT
                          || scannedBytes[0] >= MAX_SCANNED_BYTES;
                  boolean isOfAcquirer = Records.readAcquirer(record).equals(acquirer);
                  if (!isOfAcquirer && !isLast) {
                    return true;
                  }
                  Operation operation = Records.parseOperation(record);
                  if (payments.size() >= maxCount || operation.getCreatedAtMs() >= endTimeMs) {
                    return false;
                  }
                  nextSequence = sequence + 1;
                  if (isOfAcquirer
                      && Operations.isPayment(operation.getKind())
                      && operation.getOutcome() != Outcome.VOIDED) {
                    payments.add(operation);
                  }
                  return !isLast;
                }));
    return payments;
  }

  /** Returns the time of the first record from {@code firstSequence} on, or the maximum. */
  private long readTimeMs(long firstSequence) {
    long[] timeMs = {Long.MAX_VALUE};
    shard
        .getStorage()
        .scanRecords(
            firstSequence,
            (_, record) -> {
              timeMs[0] = Records.parseOperation(record).getCreatedAtMs();
              return false;
            });
    return timeMs[0];
  }
}
