package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed segments of a shard, which cover every sequence number below the sealed end. They
 * are rows of the general table, and take 8 bytes of memory each.
 */
final class SegmentCatalog {
  private static final byte KEY_PREFIX = 0x3E;

  /** The row with the expired end and the released end. */
  private static final byte[] EXPIRY_KEY = {0x3B};

  private final ShardStorage storage;
  private long expiredEnd;
  private long releasedEnd;
  private long[] endSequences = new long[16];
  private int segmentCount;
  private @Nullable SealedSegment lastRead;

  SegmentCatalog(ShardStorage storage) {
    this.storage = storage;
    if (storage.findEntry(EXPIRY_KEY) instanceof byte[] value) {
      expiredEnd = ByteBuffer.wrap(value).getLong(0);
      releasedEnd = ByteBuffer.wrap(value).getLong(Long.BYTES);
    }
  }

  long getExpiredEnd() {
    return expiredEnd;
  }

  long getReleasedEnd() {
    return releasedEnd;
  }

  void storeExpiry(long newExpiredEnd, long newReleasedEnd) {
    expiredEnd = newExpiredEnd;
    releasedEnd = newReleasedEnd;
    storage.putEntry(
        EXPIRY_KEY,
        ByteBuffer.allocate(2 * Long.BYTES).putLong(expiredEnd).putLong(releasedEnd).array());
  }

  /** Loads the catalog, and passes each segment to {@code visitor} in ascending order. */
  void loadSegments(Consumer<SealedSegment> visitor) {
    storage.scanEntries(
        createKey(0),
        createKey(Long.MAX_VALUE),
        false,
        (_, value) -> {
          SealedSegment segment = parseSegment(value);
          appendEnd(segment.getEndSequence());
          visitor.accept(segment);
          return true;
        });
  }

  /** Returns whether the file of {@code segment} has a record of {@code sequence}. */
  static boolean hasRecord(SealedSegment segment, long sequence) {
    long bitIndex = sequence - segment.getFirstSequence();
    ByteString bits = segment.getAbsentBits();
    return bitIndex >= 0
        && (bitIndex / Byte.SIZE >= bits.size()
            || (bits.byteAt((int) (bitIndex / Byte.SIZE)) & 1 << bitIndex % Byte.SIZE) == 0);
  }

  long getSealedEnd() {
    return segmentCount == 0 ? 0 : endSequences[segmentCount - 1];
  }

  /** Returns the segment that covers {@code sequence}, which is below the sealed end. */
  SealedSegment getSegment(long sequence) {
    SealedSegment segment = lastRead;
    if (segment == null
        || sequence < segment.getPreviousEndSequence()
        || sequence >= segment.getEndSequence()) {
      int index = Arrays.binarySearch(endSequences, 0, segmentCount, sequence);
      long endSequence = endSequences[index >= 0 ? index + 1 : -index - 1];
      segment = parseSegment(Objects.requireNonNull(storage.findEntry(createKey(endSequence))));
      lastRead = segment;
    }
    return segment;
  }

  void addSegment(SealedSegment segment) {
    storage.putEntry(createKey(segment.getEndSequence()), segment.toByteArray());
    appendEnd(segment.getEndSequence());
  }

  private void appendEnd(long endSequence) {
    if (segmentCount == endSequences.length) {
      endSequences = Arrays.copyOf(endSequences, 2 * segmentCount);
    }
    endSequences[segmentCount++] = endSequence;
  }

  private static SealedSegment parseSegment(byte[] value) {
    return MessageTypes.parseMessage(
        SealedSegment.getDefaultInstance(), UnsafeByteOperations.unsafeWrap(value));
  }

  private static byte[] createKey(long endSequence) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(KEY_PREFIX).putLong(endSequence).array();
  }
}
