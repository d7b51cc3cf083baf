package dev.lantern.store.storage.index;

import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** An open, immutable file of entries in the order of their signed hashes. */
record Run(RunRange range, RunFile file, int entryCount, RunSummary summary)
    implements AutoCloseable {

  static Run openRun(Path directory, RunRange range) throws IOException {
    RunFile file = new RunFile(range.getPath(directory));
    try {
      int entryCount = file.readEntryCount();
      return new Run(range, file, entryCount, file.readSummary(entryCount));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  long getStoredBytes() {
    return (long) RunFile.getBlockCount(entryCount) * RunFile.BLOCK_BYTES
        + RunSummary.getSize(entryCount);
  }

  /** Reads at most one block, into {@code block}. */
  long findSequence(long hash, ByteBuffer block) throws IOException {
    if (!summary.mayContain(hash)) {
      return ShardStorage.NO_SEQUENCE;
    }
    int blockIndex = summary.findBlock(hash);
    file.readSection(block, blockIndex);
    int blockEntryCount =
        Math.min(RunFile.ENTRIES_PER_BLOCK, entryCount - blockIndex * RunFile.ENTRIES_PER_BLOCK);
    for (int index = 0; index < blockEntryCount; index++) {
      if (block.getLong(index * RunFile.ENTRY_BYTES) == hash) {
        return block.getLong(index * RunFile.ENTRY_BYTES + Long.BYTES);
      }
    }
    return ShardStorage.NO_SEQUENCE;
  }

  @Override
  public void close() throws IOException {
    summary.close();
    file.close();
  }
}
