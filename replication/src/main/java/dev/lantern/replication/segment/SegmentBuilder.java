package dev.lantern.replication.segment;

import static dev.lantern.replication.segment.SegmentFormat.BLOCK_SLOT_COUNT;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.storage.ShardStorage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes segments of the records in the hot table. It reads them on the loop, in short slices, and
 * encodes them off the loop.
 */
final class SegmentBuilder {
  /** Ends a segment of large records early, so that any segment fits a peer message. */
  private static final int MAX_SEGMENT_BYTES = 4 << 20;

  private static final int SLICE_BYTES = 64 << 10;
  private static final long SLICE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A segment and the content of its file. */
  @SuppressWarnings("ArrayRecordComponent")
  record Result(SealedSegment segment, byte[] file) {}

  private final Scheduler scheduler;
  private final ShardStorage hotStorage;
  private final RetainedBytes retainedBytes;
  private boolean isClosed;

  SegmentBuilder(Scheduler scheduler, ShardStorage hotStorage, RetainedBytes retainedBytes) {
    this.scheduler = scheduler;
    this.hotStorage = hotStorage;
    this.retainedBytes = retainedBytes;
  }

  /**
   * Starts the segment after {@code sealedEnd}, unless it would reach {@code limitSequence}.
   * Returns whether {@code onBuilt} will run.
   */
  boolean planSegment(
      long sealedEnd, long limitSequence, long flushSequence, Consumer<Result> onBuilt) {
    int sequenceCount = hotStorage.getSegmentFiles().getMaxSequenceCount();
    if (sealedEnd + sequenceCount > limitSequence && flushSequence <= sealedEnd) {
      return false;
    }
    long[] firstSequence = {limitSequence};
    hotStorage.scanRecords(
        sealedEnd,
        (sequence, _) -> {
          firstSequence[0] = sequence - sequence % BLOCK_SLOT_COUNT;
          return false;
        });
    long endSequence = firstSequence[0] + sequenceCount;
    if (endSequence > limitSequence && flushSequence > firstSequence[0]) {
      endSequence = Math.min(endSequence, flushSequence);
    }
    if (endSequence > limitSequence) {
      return false;
    }
    SealedSegment range =
        SealedSegment.newBuilder()
            .setPreviousEndSequence(sealedEnd)
            .setFirstSequence(firstSequence[0])
            .setEndSequence(endSequence)
            .build();
    new Build(range, MAX_SEGMENT_BYTES, _ -> true, onBuilt).readSlice();
    return true;
  }

  /** Builds this replica's version of the committed {@code segment}. */
  void rebuildSegment(SealedSegment segment, Consumer<Result> onBuilt) {
    new Build(
            segment,
            Long.MAX_VALUE,
            sequence -> SegmentCatalog.hasRecord(segment, sequence),
            onBuilt)
        .readSlice();
  }

  /** Cancels every build. */
  void close() {
    isClosed = true;
  }

  private final class Build {
    private final SealedSegment range;
    private final long maxBytes;
    private final LongPredicate isIncluded;
    private final Consumer<Result> onBuilt;
    private final byte[] @Nullable [] records;
    private long nextSequence;
    private long endSequence;
    private long byteCount;
    private long sliceEndBytes;

    Build(SealedSegment range, long maxBytes, LongPredicate isIncluded, Consumer<Result> onBuilt) {
      this.range = range;
      this.maxBytes = maxBytes;
      this.isIncluded = isIncluded;
      this.onBuilt = onBuilt;
      this.nextSequence = range.getFirstSequence();
      this.endSequence = range.getEndSequence();
      this.records = new byte[(int) (endSequence - nextSequence)][];
    }

    void readSlice() {
      if (isClosed) {
        return;
      }
      sliceEndBytes = byteCount + SLICE_BYTES;
      hotStorage.scanRecords(nextSequence, this::visitRecord);
      if (byteCount >= sliceEndBytes && nextSequence < endSequence) {
        scheduler.schedule(SLICE_INTERVAL_NANOS, this::readSlice);
        return;
      }
      hotStorage
          .getSegmentFiles()
          .computeInBackground(
              this::encodeSegment,
              result -> {
                if (!isClosed) {
                  onBuilt.accept(result);
                }
              });
    }

    private boolean visitRecord(long sequence, byte[] record) {
      if (sequence >= endSequence) {
        return false;
      }
      if (isIncluded.test(sequence)) {
        records[(int) (sequence - range.getFirstSequence())] = record;
      }
      nextSequence = sequence + 1;
      byteCount += record.length;
      if (byteCount >= maxBytes) {
        endSequence = sequence - sequence % BLOCK_SLOT_COUNT + BLOCK_SLOT_COUNT;
      }
      return byteCount < sliceEndBytes;
    }

    private Result encodeSegment() {
      long firstSequence = range.getFirstSequence();
      byte[][] content = Arrays.copyOf(records, (int) (endSequence - firstSequence));
      BitSet absentBits = new BitSet();
      for (int index = 0; index < content.length; index++) {
        if (content[index] == null) {
          absentBits.set(index);
        }
      }
      return new Result(
          range.toBuilder()
              .setEndSequence(endSequence)
              .setAbsentBits(ByteString.copyFrom(absentBits.toByteArray()))
              .setDigest(SegmentFormat.computeDigest(firstSequence, content, retainedBytes))
              .build(),
          SegmentFormat.encodeFile(firstSequence, content));
    }
  }
}
