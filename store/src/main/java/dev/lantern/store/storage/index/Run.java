package dev.lantern.store.storage.index;

import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An open, immutable file of entries in the order of their signed hashes. Until its summary is
 * loaded and verified it may contain any hash, and a lookup searches its blocks.
 */
final class Run implements AutoCloseable {
  /** After this many guesses the hashes are not uniform, and a search bisects. */
  private static final int MAX_INTERPOLATION_COUNT = 6;

  private final RunRange range;
  private final RunFile file;
  private final int entryCount;
  private volatile @Nullable RunSummary summary;

  Run(RunRange range, RunFile file, int entryCount, @Nullable RunSummary summary) {
    this.range = range;
    this.file = file;
    this.entryCount = entryCount;
    this.summary = summary;
  }

  /** Opens the run without its summary. */
  static Run openRun(Path directory, RunRange range) throws IOException {
    RunFile file = new RunFile(range.getPath(directory));
    try {
      return new Run(range, file, file.readEntryCount(), null);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  RunRange range() {
    return range;
  }

  RunFile file() {
    return file;
  }

  int entryCount() {
    return entryCount;
  }

  long getStoredBytes() {
    return (long) RunFile.getBlockCount(entryCount) * RunFile.BLOCK_BYTES
        + RunSummary.getSize(entryCount);
  }

  boolean hasSummary(int wordCount) {
    return summary instanceof RunSummary loaded && loaded.getWordCount() == wordCount;
  }

  long getSummaryBytes() {
    return summary instanceof RunSummary loaded ? loaded.getBytes().capacity() : 0;
  }

  /** Returns the previous summary, which the caller closes once no lookup uses it. */
  @Nullable RunSummary replaceSummary(RunSummary replacement) {
    RunSummary previous = summary;
    summary = replacement;
    return previous;
  }

  /** See {@link RunSummary#prefetchLine}. */
  byte prefetchLine(long hash) {
    RunSummary loaded = summary;
    return loaded == null ? 0 : loaded.prefetchLine(hash);
  }

  boolean mayContain(long hash) {
    RunSummary loaded = summary;
    return loaded == null || loaded.mayContain(hash);
  }

  /** Reads into {@code block}: at most once with a summary, and about three times without. */
  long findSequence(long hash, ByteBuffer block) throws IOException {
    if (!mayContain(hash)) {
      return ShardStorage.NO_SEQUENCE;
    }
    RunSummary loaded = summary;
    int blockEntryCount =
        loaded == null ? searchBlocks(hash, block) : readBlock(loaded.findBlock(hash), block);
    for (int index = 0; index < blockEntryCount; index++) {
      if (block.getLong(index * RunFile.ENTRY_BYTES) == hash) {
        return block.getLong(index * RunFile.ENTRY_BYTES + Long.BYTES);
      }
    }
    return ShardStorage.NO_SEQUENCE;
  }

  @Override
  public void close() throws IOException {
    if (summary instanceof RunSummary loaded) {
      loaded.close();
    }
    file.close();
  }

  /** Reads the block whose range has {@code hash}, and returns its entry count, or 0 for none. */
  private int searchBlocks(long hash, ByteBuffer block) throws IOException {
    int lowIndex = 0;
    int highIndex = RunFile.getBlockCount(entryCount) - 1;
    double lowHash = Long.MIN_VALUE;
    double highHash = Long.MAX_VALUE;
    for (int readCount = 0; lowIndex <= highIndex; readCount++) {
      double fraction =
          readCount < MAX_INTERPOLATION_COUNT ? (hash - lowHash) / (highHash - lowHash) : 0.5;
      int blockIndex =
          Math.clamp(
              lowIndex + (long) (fraction * (highIndex - lowIndex + 1)), lowIndex, highIndex);
      int blockEntryCount = readBlock(blockIndex, block);
      long firstHash = block.getLong(0);
      long lastHash = block.getLong((blockEntryCount - 1) * RunFile.ENTRY_BYTES);
      if (hash < firstHash) {
        highIndex = blockIndex - 1;
        highHash = (double) firstHash;
      } else if (hash > lastHash) {
        lowIndex = blockIndex + 1;
        lowHash = (double) lastHash;
      } else {
        return blockEntryCount;
      }
    }
    return 0;
  }

  /** Returns the block's entry count. */
  private int readBlock(int blockIndex, ByteBuffer block) throws IOException {
    file.readSection(block, blockIndex);
    return Math.min(RunFile.ENTRIES_PER_BLOCK, entryCount - blockIndex * RunFile.ENTRIES_PER_BLOCK);
  }
}
