package dev.lantern.store.storage;

import dev.lantern.replication.storage.ShardStorage;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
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
  final Long2LongHashMap sequencesByHash;

  /** An empty value is a deletion. */
  final NavigableMap<byte[], Optional<byte[]>> entries = new TreeMap<>(Arrays::compareUnsigned);

  private long byteCount;

  /** Sizes the index for {@code expectedHashCount}, since rehashing would stall the loop. */
  WriteBuffer(int expectedHashCount) {
    sequencesByHash =
        new Long2LongHashMap(
            2 * expectedHashCount, Hashing.DEFAULT_LOAD_FACTOR, ShardStorage.NO_SEQUENCE, false);
  }

  long getByteCount() {
    return byteCount;
  }

  void putRecord(long sequence, byte[] record) {
    records.addRecord(sequence, record);
    byteCount += record.length;
  }

  void putIndexEntry(long hash, long sequence) {
    if (sequencesByHash.put(hash, sequence) != ShardStorage.NO_SEQUENCE) {
      throw new IllegalStateException("hash=" + hash + " already has an index entry");
    }
    byteCount += INDEX_ENTRY_BYTES;
  }

  void putEntry(byte[] key, Optional<byte[]> value) {
    entries.put(key, value);
    byteCount += TREE_ENTRY_BYTES + key.length + (value.isPresent() ? value.get().length : 0);
  }

  /** Adds the records and entries in key order, in which RocksDB inserts them fastest. */
  void addRowsTo(WriteBatch batch, Database database) throws RocksDBException {
    for (long blockNumber : records.getBlockNumbers()) {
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
