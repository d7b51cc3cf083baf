package dev.lantern.store.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads one run in order. It has its own descriptor, so it outlives a merge of the run. */
final class RunCursor implements AutoCloseable {
  private final RunFile file;
  private final int entryCount;
  private final ByteBuffer block = ByteBuffer.allocate(RunFile.BLOCK_BYTES);
  private int readCount;
  private long hash;
  private long sequence;

  RunCursor(Run run) throws IOException {
    this.file = new RunFile(run.file().getPath());
    this.entryCount = run.entryCount();
  }

  /** Moves to the next entry, and returns false if there is none. */
  boolean readEntry() throws IOException {
    if (readCount == entryCount) {
      return false;
    }
    if (readCount % RunFile.ENTRIES_PER_BLOCK == 0) {
      file.readSection(block, readCount / RunFile.ENTRIES_PER_BLOCK);
      block.rewind();
    }
    readCount++;
    hash = block.getLong();
    sequence = block.getLong();
    return true;
  }

  long getHash() {
    return hash;
  }

  long getSequence() {
    return sequence;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
