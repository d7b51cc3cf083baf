package dev.lantern.store.storage;

import dev.lantern.payments.operation.TableKeys;
import dev.lantern.replication.segment.SegmentedStorage;
import java.io.IOException;
import java.util.List;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Rewrites the rows of one database that can hold erased data. A deleted or replaced row stays in
 * its table file until a compaction happens to reach it, which in a quiet range is never.
 */
final class ErasureCompactor {
  /** The prefixes of the general table's rows that hold an operation. */
  static final List<Byte> OPERATION_PREFIXES =
      List.of(
          TableKeys.CUSTOMER_OBJECT.createKey(0)[0],
          TableKeys.SAVED_CARD.createKey(0)[0],
          SegmentedStorage.LATE_RECORD_PREFIX);

  private final Database database;
  private boolean isClosed;

  ErasureCompactor(Database database) {
    this.database = database;
  }

  synchronized void compactRows() throws IOException {
    if (isClosed) {
      return;
    }
    try (CompactRangeOptions options =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      RocksDB rocks = database.getRocks();
      rocks.compactRange(database.getFamily(Table.RECORDS), null, null, options);
      rocks.compactRange(database.getFamily(Table.CHECKPOINT), null, null, options);
      for (byte prefix : OPERATION_PREFIXES) {
        byte[] endKey = {(byte) (prefix + 1)};
        rocks.compactRange(database.getFamily(Table.ENTRIES), new byte[] {prefix}, endKey, options);
      }
    } catch (RocksDBException e) {
      throw new IOException("Cannot compact " + database.getDirectory(), e);
    }
  }

  /** Waits for a compaction, which must have been canceled, to stop using the native handles. */
  synchronized void close() {
    isClosed = true;
  }
}
