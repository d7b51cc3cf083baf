package dev.lantern.store.storage;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB settings, and the block cache, that all shards of a store share for the life of the
 * process. journal/storage-engine.md has the measurements behind them.
 */
final class DatabaseOptions {
  private static final long MIB = 1 << 20;
  private static final long BLOCK_CACHE_BYTES = 256 * MIB;
  private static final int BACKGROUND_JOB_COUNT = 6;
  private static final int FILTER_BITS_PER_KEY = 12;
  private static final int RECORD_FLUSH_COUNT = 16;
  private static final int ENTRY_FLUSH_COUNT = 8;
  private static final long SMALL_FILE_BYTES = 16 * MIB;

  private final Cache blockCache = new LRUCache(BLOCK_CACHE_BYTES);
  private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
  private final StringAppendOperator concatenation = new StringAppendOperator("");
  private final List<ColumnFamilyDescriptor> families = new ArrayList<>();

  final DBOptions forExistingDatabase = createDatabaseOptions();
  final DBOptions forNewDatabase =
      createDatabaseOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
  final WriteOptions forWrites = new WriteOptions().setDisableWAL(true);

  DatabaseOptions() {
    for (Table table : Table.values()) {
      families.add(
          new ColumnFamilyDescriptor(table.encodeFamilyName(), createFamilyOptions(table)));
    }
  }

  /** Returns the column families in the order of {@link Table}. */
  List<ColumnFamilyDescriptor> getFamilies() {
    return families;
  }

  private static DBOptions createDatabaseOptions() {
    return new DBOptions()
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        // Otherwise the shard's loop deletes obsolete files when it closes an iterator.
        .setAvoidUnnecessaryBlockingIO(true)
        // Small writebacks keep the journal's fsync from queueing behind a whole table file.
        .setBytesPerSync(MIB)
        .setAllowFAllocate(false)
        .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
        .setMaxManifestFileSize(4 * MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setKeepLogFileNum(2);
  }

  private ColumnFamilyOptions createFamilyOptions(Table table) {
    BlockBasedTableConfig format = new BlockBasedTableConfig().setBlockCache(blockCache);
    ColumnFamilyOptions options =
        new ColumnFamilyOptions()
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTargetFileSizeBase(128 * MIB)
            // Old records never change, so rewriting them on a schedule would gain nothing.
            .setTtl(0)
            .setPeriodicCompactionSeconds(0);
    switch (table) {
      case CHECKPOINT -> options.setLevel0FileNumCompactionTrigger(2);
      case RECORDS -> {
        // Late records make each flush overlap the newest file, which every compaction therefore
        // rewrites. Small files and infrequent compactions bound that cost.
        setLevel0FileCount(options, RECORD_FLUSH_COUNT)
            .setTargetFileSizeBase(SMALL_FILE_BYTES)
            .setMergeOperator(concatenation);
      }
      // Release 0.1.0 wrote it with this style.
      case INDEX -> options.setCompactionStyle(CompactionStyle.UNIVERSAL);
      case ENTRIES -> {
        format.setFilterPolicy(filter);
        // Each checkpoint changes the accounts. Small files keep them apart from the listing pages,
        // which never change.
        setLevel0FileCount(options, ENTRY_FLUSH_COUNT)
            .setTargetFileSizeBase(SMALL_FILE_BYTES)
            .setMaxBytesForLevelBase(16 * MIB);
      }
    }
    return options.setTableFormatConfig(format);
  }

  /** Starts a compaction at {@code fileCount} files, and stalls writes only far above that. */
  private static ColumnFamilyOptions setLevel0FileCount(
      ColumnFamilyOptions options, int fileCount) {
    return options
        .setLevel0FileNumCompactionTrigger(fileCount)
        .setLevel0SlowdownWritesTrigger(4 * fileCount)
        .setLevel0StopWritesTrigger(6 * fileCount);
  }
}
