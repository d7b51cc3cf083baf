package dev.lantern.store.storage;

import dev.lantern.store.storage.index.IndexBatch;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The writes between two checkpoints. It holds no object for an individual payment, which keeps
 * garbage collection short. Once a checkpoint starts, it is only read, by two threads.
 */
final class WriteBuffer {
  private static final int INDEX_ENTRY_BYTES = 48;
  private static final int TREE_ENTRY_BYTES = 96;

  final BufferedRecords records = new BufferedRecords();
  final IndexBatch indexBatch;

  /** An empty value is a deletion. */
  final NavigableMap<byte[], Optional<byte[]>> entries = new TreeMap<>(Arrays::compareUnsigned);

  private long byteCount;
  private long firstDeletedBlock;
  private long endDeletedBlock;

  WriteBuffer() {
    this(new IndexBatch());
  }

  WriteBuffer(IndexBatch indexBatch) {
    this.indexBatch = indexBatch;
  }

  long getByteCount() {
    return byteCount;
  }

  void putRecord(long sequence, byte[] record) {
    records.addRecord(sequence, record);
    byteCount += record.length;
  }

  /** Each range starts at the end of the previous one. */
  void deleteRecords(long firstSequence, long endSequence) {
    if (endDeletedBlock == 0) {
      firstDeletedBlock = RecordBlock.getBlockNumber(firstSequence);
    }
    endDeletedBlock = RecordBlock.getBlockNumber(endSequence);
  }

  void putIndexEntry(long hash, long sequence) {
    indexBatch.addEntry(hash, sequence);
    byteCount += INDEX_ENTRY_BYTES;
  }

  void putEntry(byte[] key, Optional<byte[]> value) {
    entries.put(key, value);
    byteCount += TREE_ENTRY_BYTES + key.length + (value.isPresent() ? value.get().length : 0);
  }

  /** Adds the records and entries in key order, in which RocksDB inserts them fastest. */
  void addRowsTo(WriteBatch batch, Database database) throws RocksDBException {
    if (endDeletedBlock > 0) {
      batch.deleteRange(
          database.getFamily(Table.RECORDS),
          Numbers.encodeKey(firstDeletedBlock),
          Numbers.encodeKey(endDeletedBlock));
    }
    for (long blockNumber : records.getBlockNumbers().tailSet(endDeletedBlock)) {
      batch.merge(
          database.getFamily(Table.RECORDS),
          Numbers.encodeKey(blockNumber),
          records.encodeBlock(blockNumber));
    }
    for (var entry : entries.entrySet()) {
      if (entry.getValue().isPresent()) {
        batch.put(database.getFamily(Table.ENTRIES), entry.getKey(), entry.getValue().get());
      } else {
        batch.delete(database.getFamily(Table.ENTRIES), entry.getKey());
      }
    }
  }
}
