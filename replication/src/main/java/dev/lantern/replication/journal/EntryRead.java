package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One shard's read of entries from disk, which the {@link BlockReader} completes block by block.
 */
final class EntryRead {
  private final int shard;
  private final Queue<Extent> remainingExtents;
  private final long fromIndex;
  private final AtomicLong progress;
  private final Consumer<List<ByteString>> onRead;
  private final List<ByteString> entries = new ArrayList<>();

  /**
   * {@code progress} is incremented for each block that the disk delivers while this read waits.
   */
  EntryRead(
      int shard,
      List<Extent> extents,
      long fromIndex,
      AtomicLong progress,
      Consumer<List<ByteString>> onRead) {
    this.shard = shard;
    this.remainingExtents = new ArrayDeque<>(extents);
    this.fromIndex = fromIndex;
    this.progress = progress;
    this.onRead = onRead;
  }

  int getShard() {
    return shard;
  }

  boolean hasRemainingBlocks() {
    return !remainingExtents.isEmpty();
  }

  Block getNextBlock() {
    return remainingExtents.element().block();
  }

  void recordProgress() {
    progress.incrementAndGet();
  }

  /** Takes the next block's entries from {@code content}, and returns whether it had them all. */
  boolean collectEntries(BlockContent content) throws IOException {
    Extent extent = remainingExtents.element();
    boolean isComplete = content.collectEntries(shard, extent, fromIndex + entries.size(), entries);
    if (isComplete) {
      remainingExtents.remove();
    }
    return isComplete;
  }

  /** Delivers the entries that have been collected. */
  void complete() {
    onRead.accept(entries);
  }
}
