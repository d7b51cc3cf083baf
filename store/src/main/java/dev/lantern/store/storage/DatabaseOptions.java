package dev.lantern.store.storage;

import com.sun.management.OperatingSystemMXBean;
import dev.lantern.store.storage.index.FilterBudget;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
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

  /** The block cache has this share of the memory, and the key filters have the rest. */
  private static final int BLOCK_CACHE_DIVISOR = 8;

  /** For each shard. Without a limit, a start would open every table and read its index. */
  private static final int MAX_OPEN_TABLE_COUNT = 1_024;

  /** One flush and one compaction for the whole store. Compactions need 2.5 µs for each payment. */
  private static final int BACKGROUND_JOB_COUNT = 2;

  private static final int FILTER_BITS_PER_KEY = 12;
  private static final int RECORD_FLUSH_COUNT = 16;
  private static final int ENTRY_FLUSH_COUNT = 8;
  private static final double INDEX_MERGE_RATIO = 2.5;
  private static final long SMALL_FILE_BYTES = 16 * MIB;

  private final Cache blockCache;
  private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
  private final StringAppendOperator concatenation = new StringAppendOperator("");

  final DBOptions forExistingDatabase = createDatabaseOptions();
  final DBOptions forNewDatabase =
      createDatabaseOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
  final WriteOptions forWrites = new WriteOptions().setDisableWAL(true);
  final FilterBudget filterBudget;

  /** Takes a quarter of the machine's memory, as the heap does. */
  DatabaseOptions() {
    this(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 4);
  }

  DatabaseOptions(long memoryBytes) {
    long cacheBytes = memoryBytes / BLOCK_CACHE_DIVISOR;
    this.blockCache = new LRUCache(cacheBytes);
    this.filterBudget = new FilterBudget(memoryBytes - cacheBytes);
  }

  /**
   * Returns the column families of one database, in the order of {@link Table}. The caller closes
   * their options.
   */
  List<ColumnFamilyDescriptor> createFamilies() {
    return Stream.of(Table.values())
        .map(table ->
            new ColumnFamilyDescriptor(table.encodeFamilyName(), createFamilyOptions(table)))
        .toList();
  }

  /** Returns the ratio at which one database's key index merges its runs. */
  static double drawMergeRatio() {
    return drawThreshold(INDEX_MERGE_RATIO);
  }

  /**
   * Returns between 0.5 and 1.5 times {@code mean}. All replicas grow at the same rate, so with
   * equal thresholds they would all compact and merge at once.
   */
  private static double drawThreshold(double mean) {
    return mean * ThreadLocalRandom.current().nextDouble(0.5, 1.5);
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
        .setMaxOpenFiles(MAX_OPEN_TABLE_COUNT)
        .setMaxManifestFileSize(4 * MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setKeepLogFileNum(2);
  }

  private ColumnFamilyOptions createFamilyOptions(Table table) {
    BlockBasedTableConfig format =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            // Outside the cache, they would grow with the ledger.
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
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

  /**
   * Starts a compaction at about {@code fileCount} files, and stalls writes only far above that.
   */
  private static ColumnFamilyOptions setLevel0FileCount(
      ColumnFamilyOptions options, int fileCount) {
    return options
        .setLevel0FileNumCompactionTrigger((int) Math.round(drawThreshold(fileCount)))
        .setLevel0SlowdownWritesTrigger(4 * fileCount)
        .setLevel0StopWritesTrigger(6 * fileCount);
  }
}
