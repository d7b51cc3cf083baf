package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.proto.CheckpointHeader;
import dev.lantern.store.proto.TableChunk;
import dev.lantern.store.storage.index.IndexBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/** Opens a database of format version 1. {@code StoredDataIT} opens those of real releases. */
final class FormatUpgradeTest {
  private static final int KEY_COUNT = 1_000;
  private static final LogPosition POSITION = LogPosition.newBuilder().setIndex(7).build();

  private record RowKey(Table table, ByteString key) {}

  private final TestLoop loop = new TestLoop();
  private final Map<RowKey, ByteString> oldRows = new HashMap<>();
  @TempDir private Path directory;
  private Path databaseDirectory;
  private StorageEngine engine;

  @BeforeEach
  void writeOldDatabase() throws IOException, RocksDBException {
    engine = new StorageEngine(directory);
    databaseDirectory = Files.createDirectories(directory.resolve("shard-1/1"));
    CheckpointHeader header =
        CheckpointHeader.newBuilder().setFormatVersion(1).setPosition(POSITION).build();
    try (Database database = Database.createDatabase(databaseDirectory, new DatabaseOptions());
        WriteBatch batch = new WriteBatch();
        FlushOptions flush = new FlushOptions()) {
      addRow(Table.CHECKPOINT, Numbers.encodeKey(0), header.toByteArray());
      for (long sequence = 1; sequence <= KEY_COUNT; sequence++) {
        addRow(
            Table.INDEX, Numbers.encodeKey(computeHash(sequence)), Numbers.encodeValue(sequence));
      }
      for (var row : oldRows.entrySet()) {
        batch.put(
            database.getFamily(row.getKey().table()),
            row.getKey().key().toByteArray(),
            row.getValue().toByteArray());
      }
      database.writeBatch(batch);
      for (Table table : Table.values()) {
        database.getRocks().flush(flush, database.getFamily(table));
      }
    }
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void movesKeyIndexOutOfItsTable() throws IOException, RocksDBException {
    assertOpensWithAllKeys();
    assertOpensWithAllKeys();

    engine.close();
    try (Database database = Database.openDatabase(databaseDirectory, new DatabaseOptions());
        ReadOptions options = new ReadOptions();
        RocksIterator rows = database.openIterator(Table.INDEX, options)) {
      rows.seekToFirst();
      assertThat(database.hasRow(rows)).isFalse();
      assertThat(database.readHeader().getFormatVersion()).isEqualTo(2);
    }
  }

  @Test
  void repeatsInterruptedUpgrade() throws IOException, RocksDBException {
    IndexBatch firstBatch = new IndexBatch();
    firstBatch.addEntry(computeHash(1), 1);
    try (Database database = Database.openDatabase(databaseDirectory, new DatabaseOptions())) {
      database.addIndexBatch(firstBatch);
    }

    assertOpensWithAllKeys();

    assertThat(readSnapshotRows()).isEqualTo(oldRows);
  }

  @Test
  void sendsSnapshotThatPreviousReleaseCanInstall() throws IOException {
    assertThat(readSnapshotRows()).isEqualTo(oldRows);
  }

  private void assertOpensWithAllKeys() {
    ShardStorage storage = engine.openShard(1, loop);
    assertThat(storage.getCheckpointPosition()).isEqualTo(POSITION);
    for (long sequence = 1; sequence <= KEY_COUNT; sequence++) {
      assertThat(storage.findIndexEntry(computeHash(sequence))).isEqualTo(sequence);
    }
    storage.close(false);
  }

  private Map<RowKey, ByteString> readSnapshotRows() throws IOException {
    ShardStorage storage = engine.openShard(1, loop);
    SnapshotReader reader = storage.openSnapshot();
    Map<RowKey, ByteString> rows = new HashMap<>();
    for (ByteString bytes = loop.awaitResult(reader::readChunk);
        !bytes.isEmpty();
        bytes = loop.awaitResult(reader::readChunk)) {
      TableChunk chunk = TableChunk.parseFrom(bytes);
      for (int index = 0; index < chunk.getKeysCount(); index++) {
        RowKey key = new RowKey(Table.parseFamilyName(chunk.getTable()), chunk.getKeys(index));
        assertThat(rows.put(key, chunk.getValues(index))).isNull();
      }
    }
    storage.close(false);
    return rows;
  }

  private void addRow(Table table, byte[] key, byte[] value) {
    oldRows.put(new RowKey(table, ByteString.copyFrom(key)), ByteString.copyFrom(value));
  }

  private static long computeHash(long sequence) {
    return sequence * 0x9E37_79B9_7F4A_7C15L;
  }
}
