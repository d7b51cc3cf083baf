package dev.lantern.store.storage.index;

import dev.lantern.common.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Reads the file of a run: its blocks, then its {@link RunSummary}, then its entry count. */
public final class RunFile implements AutoCloseable {
  static final int BLOCK_BYTES = 4096;
  static final int ENTRY_BYTES = 2 * Long.BYTES;
  static final int ENTRIES_PER_BLOCK = (BLOCK_BYTES - Integer.BYTES) / ENTRY_BYTES;

  private static final int BLOCKS_PER_REPORT = 256;
  private static final int SUMMARY_PART_BYTES = 2048 * RunSummary.LINE_BYTES;

  private final Path path;
  private final FileChannel channel;

  RunFile(Path path) throws IOException {
    this.path = path;
    this.channel = FileChannel.open(path);
  }

  /** Verifies the run at {@code path}, and reports to {@code onRead} each byte count read. */
  public static void verifyFile(Path path, LongConsumer onRead) throws IOException {
    try (RunFile file = new RunFile(path)) {
      int entryCount = file.readEntryCount();
      ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
      for (int blockIndex = 0; blockIndex < getBlockCount(entryCount); blockIndex++) {
        file.readSection(block, blockIndex);
        if ((blockIndex + 1) % BLOCKS_PER_REPORT == 0) {
          onRead.accept(BLOCKS_PER_REPORT * BLOCK_BYTES);
        }
      }
      file.readSummary(entryCount, 0).close();
    }
  }

  static int getBlockCount(int entryCount) {
    return Math.ceilDiv(entryCount, ENTRIES_PER_BLOCK);
  }

  /** Ends {@code section} with its checksum, which also covers its {@code offset} in the file. */
  static void writeChecksum(ByteBuffer section, long offset) {
    section.putInt(section.capacity() - Integer.BYTES, computeChecksum(section, offset));
  }

  Path getPath() {
    return path;
  }

  /** Returns the entry count, after checking it against the size of the file. */
  int readEntryCount() throws IOException {
    long size = channel.size();
    ByteBuffer footer = ByteBuffer.allocate(Integer.BYTES);
    readFully(footer, Math.max(0, size - Integer.BYTES));
    int entryCount = footer.getInt(0);
    long blockBytes = (long) getBlockCount(entryCount) * BLOCK_BYTES;
    if (entryCount <= 0 || size != blockBytes + RunSummary.getSize(entryCount) + Integer.BYTES) {
      throw new CorruptFileException(path + " has size=" + size + " and entryCount=" + entryCount);
    }
    return entryCount;
  }

  /** Verifies the whole summary, and keeps {@code wordCount} words of each filter line. */
  RunSummary readSummary(int entryCount, int wordCount) throws IOException {
    RunSummary summary = new RunSummary(entryCount, wordCount);
    long startOffset = (long) getBlockCount(entryCount) * BLOCK_BYTES;
    int contentBytes = (int) RunSummary.getSize(entryCount) - Integer.BYTES;
    ByteBuffer part = ByteBuffer.allocate(SUMMARY_PART_BYTES);
    CRC32C checksum = new CRC32C();
    try {
      for (int offset = 0; offset < contentBytes; offset += SUMMARY_PART_BYTES) {
        readFully(
            part.clear().limit(Math.min(SUMMARY_PART_BYTES, contentBytes - offset)),
            startOffset + offset);
        summary.copyPart(part.flip(), offset);
        checksum.update(part);
      }
      readFully(part.clear().limit(Integer.BYTES), startOffset + contentBytes);
      requireChecksum(
          part.getInt(0), (int) checksum.getValue() ^ Long.hashCode(startOffset), startOffset);
      return summary;
    } catch (IOException e) {
      summary.close();
      throw e;
    }
  }

  /** Fills {@code section} from the start of block {@code blockIndex}, and verifies it. */
  void readSection(ByteBuffer section, int blockIndex) throws IOException {
    long offset = (long) blockIndex * BLOCK_BYTES;
    readFully(section.clear(), offset);
    requireChecksum(
        section.getInt(section.capacity() - Integer.BYTES),
        computeChecksum(section, offset),
        offset);
  }

  private void requireChecksum(int stored, int computed, long offset) throws CorruptFileException {
    if (stored != computed) {
      throw new CorruptFileException(path + " has a checksum mismatch at offset=" + offset);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void readFully(ByteBuffer target, long offset) throws IOException {
    FileReads.readFully(path, channel, target, offset);
  }

  private static int computeChecksum(ByteBuffer section, long offset) {
    ByteBuffer content = section.duplicate().clear().limit(section.capacity() - Integer.BYTES);
    return Checksums.computeCrc32c(content) ^ Long.hashCode(offset);
  }
}
