package dev.lantern.store.storage;

import dev.lantern.replication.storage.ShardStorage.EntryVisitor;
import dev.lantern.replication.storage.ShardStorage.RecordVisitor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Ordered reads across the database and the write buffers, which are listed newest first. During a
 * checkpoint a row can be in both.
 */
final class Scans {
  private static final long NO_BLOCK = Long.MAX_VALUE;

  private Scans() {}

  static void scanRecords(
      Database database, List<WriteBuffer> buffers, long firstSequence, RecordVisitor visitor) {
    long blockNumber = RecordBlock.getBlockNumber(Math.max(0, firstSequence));
    try (ReadOptions options = new ReadOptions().setFillCache(false);
        RocksIterator stored = database.openIterator(Table.RECORDS, options)) {
      stored.seek(Numbers.encodeKey(blockNumber));
      while (true) {
        long storedNumber = database.hasRow(stored) ? Numbers.decodeNumber(stored.key()) : NO_BLOCK;
        blockNumber = Math.min(storedNumber, findBufferedBlock(buffers, blockNumber));
        if (blockNumber == NO_BLOCK) {
          return;
        }
        byte[][] recordsBySlot = new byte[RecordBlock.SLOT_COUNT][];
        if (storedNumber == blockNumber) {
          new RecordBlock(stored.value()).copyRecordsTo(recordsBySlot);
          stored.next();
        }
        for (WriteBuffer buffer : buffers) {
          buffer.records.copyRecordsTo(blockNumber, recordsBySlot);
        }
        if (!visitBlock(blockNumber++, recordsBySlot, firstSequence, visitor)) {
          return;
        }
      }
    }
  }

  static void scanEntries(
      Database database,
      List<WriteBuffer> buffers,
      byte[] fromKey,
      byte[] toKey,
      boolean isReversed,
      EntryVisitor visitor) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return;
    }
    try (Slice lowerBound = new Slice(fromKey);
        Slice upperBound = new Slice(toKey);
        ReadOptions options =
            new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
        RocksIterator stored = database.openIterator(Table.ENTRIES, options)) {
      Cursor cursor = new StoredCursor(database, stored, isReversed);
      for (WriteBuffer buffer : buffers.reversed()) {
        var range = buffer.entries.subMap(fromKey, true, toKey, false);
        cursor = new OverlayCursor(isReversed ? range.descendingMap() : range, cursor);
      }
      for (var row = cursor.readRow(); row != null; row = cursor.readRow()) {
        if (row.getValue().isPresent() && !visitor.visitEntry(row.getKey(), row.getValue().get())) {
          return;
        }
      }
    }
  }

  private static long findBufferedBlock(List<WriteBuffer> buffers, long minimumNumber) {
    long lowestNumber = NO_BLOCK;
    for (WriteBuffer buffer : buffers) {
      Long number = buffer.records.getBlockNumbers().ceiling(minimumNumber);
      lowestNumber = number == null ? lowestNumber : Math.min(lowestNumber, number);
    }
    return lowestNumber;
  }

  private static boolean visitBlock(
      long blockNumber, byte[][] recordsBySlot, long firstSequence, RecordVisitor visitor) {
    for (int slot = 0; slot < recordsBySlot.length; slot++) {
      long sequence = blockNumber << RecordBlock.SLOT_BITS | slot;
      byte[] record = recordsBySlot[slot];
      if (record != null && sequence >= firstSequence && !visitor.visitRecord(sequence, record)) {
        return false;
      }
    }
    return true;
  }

  /** Yields rows in scan order, deletions included, and then null. */
  private interface Cursor {
    Map.@Nullable Entry<byte[], Optional<byte[]>> readRow();
  }

  private static final class StoredCursor implements Cursor {
    private final Database database;
    private final RocksIterator iterator;
    private final Runnable step;

    StoredCursor(Database database, RocksIterator iterator, boolean isReversed) {
      this.database = database;
      this.iterator = iterator;
      this.step = isReversed ? iterator::prev : iterator::next;
      if (isReversed) {
        iterator.seekToLast();
      } else {
        iterator.seekToFirst();
      }
    }

    @Override
    public Map.@Nullable Entry<byte[], Optional<byte[]>> readRow() {
      if (!database.hasRow(iterator)) {
        return null;
      }
      var row = Map.entry(iterator.key(), Optional.of(iterator.value()));
      step.run();
      return row;
    }
  }

  /** Merges buffered rows into older ones, which they replace. */
  private static final class OverlayCursor implements Cursor {
    private final NavigableMap<byte[], Optional<byte[]>> newerRows;
    private final Cursor olderRows;
    private Map.@Nullable Entry<byte[], Optional<byte[]>> newer;
    private Map.@Nullable Entry<byte[], Optional<byte[]>> older;

    OverlayCursor(NavigableMap<byte[], Optional<byte[]>> newerRows, Cursor olderRows) {
      this.newerRows = newerRows;
      this.olderRows = olderRows;
      this.newer = newerRows.firstEntry();
      this.older = olderRows.readRow();
    }

    @Override
    public Map.@Nullable Entry<byte[], Optional<byte[]>> readRow() {
      var newerRow = newer;
      var olderRow = older;
      if (newerRow == null && olderRow == null) {
        return null;
      }
      int order =
          newerRow == null
              ? 1
              : olderRow == null
                  ? -1
                  : newerRows.comparator().compare(newerRow.getKey(), olderRow.getKey());
      if (order >= 0) {
        older = olderRows.readRow();
      }
      if (newerRow == null || order > 0) {
        return olderRow;
      }
      newer = newerRows.higherEntry(newerRow.getKey());
      return newerRow;
    }
  }
}
