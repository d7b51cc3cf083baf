package dev.lantern.replication.journal;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Serves all reads of entries with one shared scan. Confined to the journal's background thread.
 *
 * <p>Every block holds entries of every shard, so shards that each read the journal for themselves
 * would read it as many times as there are shards. Here a block serves every read that waits for
 * it, and stays cached for those that follow. The lowest block goes first, so that readers that
 * trail catch up with the others and share their blocks from then on (journal/tail-reads.md).
 */
final class BlockReader {
  /** One block in this many goes to the oldest read, so that no read waits for a whole scan. */
  private static final int OLDEST_READ_INTERVAL = 4;

  private final Disk disk;
  private final SegmentFiles files;
  private final long maxCacheBytes;

  /** Oldest first. Each user of a shard's log has at most one. */
  private final List<EntryRead> reads = new ArrayList<>();

  /** Least recently used first. */
  private final SequencedMap<Block, BlockContent> cache = new LinkedHashMap<>();

  /** What the newest read's shard will ask for next, to be loaded while no read waits. */
  private final Queue<Block> readAheadBlocks = new ArrayDeque<>();

  private long cacheBytes;
  private long loadCount;

  BlockReader(Disk disk, SegmentFiles files, long maxCacheBytes) {
    this.disk = disk;
    this.files = files;
    this.maxCacheBytes = maxCacheBytes;
  }

  /** Completes {@code read} from the cache, or leaves it for {@link #loadNextBlock}. */
  void addRead(EntryRead read, List<Block> followingBlocks) throws IOException {
    readAheadBlocks.clear();
    readAheadBlocks.addAll(followingBlocks);
    if (!advanceRead(read)) {
      reads.add(read);
    }
  }

  boolean hasBlocksToLoad() {
    return !reads.isEmpty() || !readAheadBlocks.isEmpty();
  }

  /** Reads one block from the disk, and advances every read that waits for it. */
  void loadNextBlock() throws IOException {
    if (reads.isEmpty()) {
      readAheadBlocks.removeIf(cache::containsKey);
      if (!readAheadBlocks.isEmpty()) {
        loadBlock(readAheadBlocks.remove());
      }
      return;
    }
    Block block =
        ++loadCount % OLDEST_READ_INTERVAL == 0
            ? reads.getFirst().getNextBlock()
            : Collections.min(
                reads.stream().map(EntryRead::getNextBlock).toList(), Block.JOURNAL_ORDER);
    loadBlock(block);
    for (Iterator<EntryRead> iterator = reads.iterator(); iterator.hasNext(); ) {
      EntryRead read = iterator.next();
      read.recordProgress();
      if (read.getNextBlock() == block && advanceRead(read)) {
        iterator.remove();
      }
    }
  }

  void clearCache() {
    cache.clear();
    cacheBytes = 0;
  }

  /** Returns whether {@code read} has completed. It ends early at entries that were removed. */
  private boolean advanceRead(EntryRead read) throws IOException {
    while (read.hasRemainingBlocks()
        && files.containsEntries(read.getNextBlock().getSegment(), read.getShard())) {
      Block block = read.getNextBlock();
      BlockContent content = cache.get(block);
      if (content == null) {
        return false;
      }
      cache.putLast(block, content);
      if (!read.collectEntries(content)) {
        if (content.isCurrent()) {
          throw CorruptJournalException.forOffset(block.getSegment(), block.getOffset());
        }
        return false;
      }
    }
    read.complete();
    return true;
  }

  private void loadBlock(Block block) throws IOException {
    if (!files.containsSegment(block.getSegment())) {
      return;
    }
    BlockContent content = new BlockContent(disk, block);
    BlockContent previous = cache.putLast(block, content);
    cacheBytes += content.getByteCount() - (previous == null ? 0 : previous.getByteCount());
    while (cacheBytes > maxCacheBytes && cache.size() > 1) {
      cacheBytes -= cache.pollFirstEntry().getValue().getByteCount();
    }
  }
}
