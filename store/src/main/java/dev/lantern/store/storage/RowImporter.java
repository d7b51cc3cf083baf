package dev.lantern.store.storage;

import dev.lantern.store.proto.TableChunk;
import dev.lantern.store.storage.index.IndexBatch;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Converts rows of format version 1, in which the key index is a table, to the current format. They
 * come from a snapshot, or from a database that release 0.1.0 wrote.
 */
final class RowImporter {
  private static final int INDEX_BATCH_SIZE = 500_000;

  private final Database database;
  private IndexBatch indexBatch = new IndexBatch();

  RowImporter(Database database) {
    this.database = database;
  }

  /** Converts {@code database} in place. An interrupted conversion leaves it at version 1. */
  static void upgradeDatabase(Database database) throws RocksDBException {
    RowImporter importer = new RowImporter(database);
    try (ReadOptions options = new ReadOptions().setFillCache(false);
        RocksIterator rows = database.openIterator(Table.INDEX, options)) {
      for (rows.seekToFirst(); database.hasRow(rows); rows.next()) {
        importer.addIndexRow(rows.key(), rows.value());
      }
    }
    try (WriteBatch batch = new WriteBatch()) {
      byte[] endKey = {-1, -1, -1, -1, -1, -1, -1, -1, -1};
      batch.deleteRange(database.getFamily(Table.INDEX), new byte[0], endKey);
      importer.commitRows(batch);
    }
    database.getRocks().compactRange(database.getFamily(Table.INDEX));
  }

  Database getDatabase() {
    return database;
  }

  void importChunk(TableChunk chunk) throws RocksDBException {
    Table table = Table.parseFamilyName(chunk.getTable());
    try (WriteBatch batch = new WriteBatch()) {
      for (int index = 0; index < chunk.getKeysCount(); index++) {
        byte[] key = chunk.getKeys(index).toByteArray();
        byte[] value = chunk.getValues(index).toByteArray();
        if (table == Table.INDEX) {
          addIndexRow(key, value);
        } else {
          batch.put(database.getFamily(table), key, value);
        }
      }
      database.writeBatch(batch);
    }
  }

  /** Makes the imported rows durable. */
  void finishImport() throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      commitRows(batch);
    }
  }

  private void addIndexRow(byte[] key, byte[] value) {
    indexBatch.addEntry(Numbers.decodeNumber(key), Numbers.decodeNumber(value));
    if (indexBatch.getEntryCount() == INDEX_BATCH_SIZE) {
      database.addIndexBatch(indexBatch);
      indexBatch = indexBatch.createSuccessor();
      // Until the header is written, a restart discards every batch, merged or not.
      database.startIndexMerges();
    }
  }

  private void commitRows(WriteBatch batch) throws RocksDBException {
    database.addIndexBatch(indexBatch);
    database.commitHeader(batch, database.readHeader().toBuilder());
  }
}
