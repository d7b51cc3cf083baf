package dev.lantern.store.storage.index;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.lantern.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes one run, which gets its name only once it is complete and durable. */
final class RunWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 * RunFile.BLOCK_BYTES;

  /** Small writebacks keep the journal's fsync from queueing behind a whole run. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private final Path directory;
  private final RunRange range;
  private final int entryCount;
  private final FileChannel channel;
  private final RunSummary summary;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer block = ByteBuffer.allocate(RunFile.BLOCK_BYTES);
  private int addedCount;
  private int blockCount;
  private int unsyncedBytes;
  private long lastHash;
  private boolean isFinished;

  RunWriter(Path directory, RunRange range, int entryCount) throws IOException {
    this.directory = directory;
    this.range = range;
    this.entryCount = entryCount;
    this.channel = FileChannel.open(range.getUnfinishedPath(directory), CREATE_NEW, WRITE);
    this.summary = new RunSummary(entryCount, RunSummary.WORDS_PER_LINE);
  }

  void addEntry(long hash, long sequence) throws IOException {
    if (addedCount > 0 && hash <= lastHash) {
      throw new IllegalStateException("hash=" + hash + " is not above lastHash=" + lastHash);
    }
    lastHash = hash;
    block.putLong(hash).putLong(sequence);
    if (++addedCount % RunFile.ENTRIES_PER_BLOCK == 0 || addedCount == entryCount) {
      finishBlock();
    }
  }

  /** Makes the run durable under its name, and opens it. */
  Run finishRun() throws IOException {
    if (addedCount != entryCount) {
      throw new IllegalStateException("addedCount=" + addedCount + " is not " + entryCount);
    }
    writeBytes(buffer.flip());
    ByteBuffer summaryBytes = summary.getBytes();
    RunFile.writeChecksum(summaryBytes, (long) blockCount * RunFile.BLOCK_BYTES);
    writeBytes(summaryBytes);
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, entryCount));
    channel.force(false);
    Path path = range.getPath(directory);
    Files.move(range.getUnfinishedPath(directory), path, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
    Run run = new Run(range, new RunFile(path), entryCount, summary);
    isFinished = true;
    return run;
  }

  /** Discards the run unless it was finished. */
  @Override
  public void close() throws IOException {
    channel.close();
    if (!isFinished) {
      summary.close();
      Files.deleteIfExists(range.getUnfinishedPath(directory));
    }
  }

  private void finishBlock() throws IOException {
    summary.addBlock(blockCount, block, block.position() / RunFile.ENTRY_BYTES);
    RunFile.writeChecksum(block, (long) blockCount++ * RunFile.BLOCK_BYTES);
    buffer.put(block.clear());
    block.clear();
    if (!buffer.hasRemaining()) {
      writeBytes(buffer.flip());
      buffer.clear();
    }
  }

  private void writeBytes(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int length = Math.min(source.remaining(), BUFFER_BYTES);
      int writtenBytes = channel.write(source.slice(source.position(), length));
      source.position(source.position() + writtenBytes);
      unsyncedBytes += writtenBytes;
      if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }
  }
}
