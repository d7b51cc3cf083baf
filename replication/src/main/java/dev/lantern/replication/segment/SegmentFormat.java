package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import dev.lantern.common.Checksums;
import dev.lantern.common.security.Sha256;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.storage.SegmentFiles;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes the file of a segment, as docs/storage.md describes it. Records are passed as
 * an array by sequence number from the first one, with null for an absent record.
 */
public final class SegmentFormat {
  /** The sequence numbers of one block, which is the unit of compression and of a read. */
  static final int BLOCK_SLOT_COUNT = 32;

  /** "LSG" and the format version. */
  private static final int MAGIC = 0x4C53_4701;

  private static final int FIRST_SEQUENCE_OFFSET = Integer.BYTES;
  private static final int BLOCK_COUNT_OFFSET = FIRST_SEQUENCE_OFFSET + Long.BYTES;
  private static final int REVISION_OFFSET = BLOCK_COUNT_OFFSET + Integer.BYTES;

  /** The table of offsets follows the header. */
  static final int HEADER_BYTES = REVISION_OFFSET + Long.BYTES;

  private static final int BLOCK_OVERHEAD_BYTES = 2 * Integer.BYTES;
  private static final int MAX_BLOCK_BYTES = 64 << 20;
  private static final int ABSENT_LENGTH = -1;
  private static final int NAME_DIGEST_BYTES = 8;
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  /** Reads a part of a file. */
  @FunctionalInterface
  interface RangeReader {
    byte[] readRange(int offset, int byteCount);
  }

  private SegmentFormat() {}

  /** The digest tells apart the segments of histories that a restore has separated. */
  public static String getFileName(SealedSegment segment) {
    byte[] digest = segment.getDigest().substring(0, NAME_DIGEST_BYTES).toByteArray();
    return segment.getFirstSequence()
        + "-"
        + HexFormat.of().formatHex(digest)
        + SegmentFiles.NAME_SUFFIX;
  }

  /** Verifies every block of {@code file}. */
  public static boolean isIntact(byte[] file) {
    try {
      return decodeFile(file).length > 0;
    } catch (CorruptSegmentException _) {
      return false;
    }
  }

  /** Returns up to which revision a file has been erased, from its first bytes, or else 0. */
  public static long readErasureRevision(byte[] file) {
    return file.length < HEADER_BYTES ? 0 : ByteBuffer.wrap(file).getLong(REVISION_OFFSET);
  }

  /** Returns the intact {@code file} with {@code filter} applied to each record. */
  public static byte[] eraseFile(byte[] file, UnaryOperator<byte[]> filter, long revision) {
    byte[][] records = decodeFile(file);
    for (int index = 0; index < records.length; index++) {
      if (records[index] != null) {
        records[index] = filter.apply(records[index]);
      }
    }
    byte[] erased = encodeFile(ByteBuffer.wrap(file).getLong(FIRST_SEQUENCE_OFFSET), records);
    ByteBuffer.wrap(erased).putLong(REVISION_OFFSET, revision);
    return erased;
  }

  /** Returns whether two files differ at most in their headers. */
  static boolean hasSameBlocks(byte[] first, byte[] second) {
    return first.length == second.length
        && Arrays.equals(first, HEADER_BYTES, first.length, second, HEADER_BYTES, second.length);
  }

  static byte[] encodeFile(long firstSequence, byte[] @Nullable [] records) {
    int blockCount = records.length / BLOCK_SLOT_COUNT;
    LZ4Compressor compressor = LZ4.fastCompressor();
    int headerBytes = HEADER_BYTES + (blockCount + 1) * Integer.BYTES;
    int capacity = headerBytes;
    int maxPlainBytes = 0;
    for (int index = 0; index < blockCount; index++) {
      int plainBytes = countPlainBytes(records, index);
      capacity += BLOCK_OVERHEAD_BYTES + compressor.maxCompressedLength(plainBytes);
      maxPlainBytes = Math.max(maxPlainBytes, plainBytes);
    }
    ByteBuffer file = ByteBuffer.allocate(capacity);
    file.putInt(MAGIC).putLong(firstSequence).putInt(blockCount).position(headerBytes);
    ByteBuffer plain = ByteBuffer.allocate(maxPlainBytes);
    for (int index = 0; index < blockCount; index++) {
      plain.clear();
      for (int slot = 0; slot < BLOCK_SLOT_COUNT; slot++) {
        byte[] record = records[index * BLOCK_SLOT_COUNT + slot];
        plain.putInt(record == null ? ABSENT_LENGTH : record.length);
        if (record != null) {
          plain.put(record);
        }
      }
      int offset = file.position();
      file.putInt(HEADER_BYTES + index * Integer.BYTES, offset).putInt(plain.position());
      int compressedBytes =
          compressor.compress(plain.array(), 0, plain.position(), file.array(), file.position());
      file.position(file.position() + compressedBytes);
      file.putInt(
          computeChecksum(file.slice(offset, file.position() - offset), firstSequence, index));
    }
    file.putInt(headerBytes - Integer.BYTES, file.position());
    return Arrays.copyOf(file.array(), file.position());
  }

  public static byte[] @Nullable [] decodeFile(byte[] file) {
    RangeReader reader =
        (offset, byteCount) -> {
          requireValid(byteCount <= file.length - offset, "it ends within offset=" + offset);
          return Arrays.copyOfRange(file, offset, offset + byteCount);
        };
    ByteBuffer header = ByteBuffer.wrap(reader.readRange(0, HEADER_BYTES));
    int blockCount = header.getInt(BLOCK_COUNT_OFFSET);
    requireValid(
        header.getInt(0) == MAGIC
            && blockCount > 0
            && blockCount < file.length / BLOCK_OVERHEAD_BYTES,
        "its header is invalid");
    int endOffset = HEADER_BYTES + blockCount * Integer.BYTES;
    requireValid(
        ByteBuffer.wrap(reader.readRange(endOffset, Integer.BYTES)).getInt() == file.length,
        "its size is wrong");
    byte[][] records = new byte[blockCount * BLOCK_SLOT_COUNT][];
    for (int index = 0; index < blockCount; index++) {
      byte[][] block = readBlock(reader, header.getLong(FIRST_SEQUENCE_OFFSET), index);
      System.arraycopy(block, 0, records, index * BLOCK_SLOT_COUNT, BLOCK_SLOT_COUNT);
    }
    return records;
  }

  /** Takes two reads. The block's checksum also reveals a damaged offset. */
  static byte[] @Nullable [] readBlock(RangeReader reader, long firstSequence, int blockIndex) {
    ByteBuffer offsets =
        ByteBuffer.wrap(
            reader.readRange(HEADER_BYTES + blockIndex * Integer.BYTES, 2 * Integer.BYTES));
    int offset = offsets.getInt();
    long byteCount = (long) offsets.getInt() - offset;
    requireValid(
        offset > 0 && byteCount > BLOCK_OVERHEAD_BYTES && byteCount <= MAX_BLOCK_BYTES,
        "blockIndex=" + blockIndex + " has invalid offsets");
    ByteBuffer block = ByteBuffer.wrap(reader.readRange(offset, (int) byteCount));
    int checksumOffset = block.limit() - Integer.BYTES;
    requireValid(
        block.getInt(checksumOffset)
            == computeChecksum(block.slice(0, checksumOffset), firstSequence, blockIndex),
        "blockIndex=" + blockIndex + " has a checksum mismatch");
    ByteBuffer plain = ByteBuffer.allocate(block.getInt(0));
    try {
      LZ4.safeDecompressor()
          .decompress(
              block.array(), Integer.BYTES, block.limit() - BLOCK_OVERHEAD_BYTES, plain.array(), 0);
    } catch (LZ4Exception e) {
      throw new CorruptSegmentException("blockIndex=" + blockIndex + " is invalid: " + e);
    }
    byte[][] records = new byte[BLOCK_SLOT_COUNT][];
    for (int slot = 0; slot < BLOCK_SLOT_COUNT; slot++) {
      int length = plain.getInt();
      if (length != ABSENT_LENGTH) {
        records[slot] = new byte[length];
        plain.get(records[slot]);
      }
    }
    return records;
  }

  static ByteString computeDigest(
      long firstSequence, byte[] @Nullable [] records, RetainedBytes retainedBytes) {
    MessageDigest digest = Sha256.createDigest();
    ByteBuffer buffer = ByteBuffer.allocate(64 << 10);
    for (int index = 0; index < records.length; index++) {
      byte[] record = records[index];
      if (record == null) {
        continue;
      }
      int maxBytes = Long.BYTES + record.length + Integer.BYTES;
      if (buffer.remaining() < maxBytes) {
        digest.update(buffer.flip());
        buffer = buffer.capacity() < maxBytes ? ByteBuffer.allocate(maxBytes) : buffer.clear();
      }
      int offset = buffer.putLong(firstSequence + index).position();
      retainedBytes.appendRetainedBytes(record, buffer);
      buffer.putInt(buffer.position() - offset);
    }
    digest.update(buffer.flip());
    return ByteString.copyFrom(digest.digest());
  }

  /** Returns whether {@code file} is intact, and has the records that {@code segment} commits. */
  public static boolean matchesSegment(
      byte[] file, SealedSegment segment, RetainedBytes retainedBytes) {
    try {
      byte[][] records = decodeFile(file);
      long firstSequence = ByteBuffer.wrap(file).getLong(FIRST_SEQUENCE_OFFSET);
      return firstSequence == segment.getFirstSequence()
          && firstSequence + records.length == segment.getEndSequence()
          && computeDigest(firstSequence, records, retainedBytes).equals(segment.getDigest());
    } catch (CorruptSegmentException e) {
      return false;
    }
  }

  private static int countPlainBytes(byte[] @Nullable [] records, int blockIndex) {
    int byteCount = BLOCK_SLOT_COUNT * Integer.BYTES;
    for (int slot = 0; slot < BLOCK_SLOT_COUNT; slot++) {
      byte[] record = records[blockIndex * BLOCK_SLOT_COUNT + slot];
      byteCount += record == null ? 0 : record.length;
    }
    return byteCount;
  }

  private static int computeChecksum(ByteBuffer block, long firstSequence, int blockIndex) {
    return Checksums.computeCrc32c(block)
        ^ Long.hashCode(firstSequence + (long) blockIndex * BLOCK_SLOT_COUNT);
  }

  private static void requireValid(boolean isValid, String cause) {
    if (!isValid) {
      throw new CorruptSegmentException("The segment is damaged: " + cause);
    }
  }
}
