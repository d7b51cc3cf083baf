package dev.lantern.store.storage;

import dev.lantern.store.proto.TableChunk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.StringAppendOperator;

/** Reads the operations in rows and table files, whether or not a database still uses them. */
public final class StoredRecords {
  private StoredRecords() {}

  /** Returns whether the table file at {@code path} holds images, whose parts are not visited. */
  public static boolean visitTableFile(Path path, Consumer<byte[]> visitor) throws IOException {
    try (StringAppendOperator concatenation = new StringAppendOperator("");
        Options options = new Options().setMergeOperator(concatenation);
        ReadOptions readOptions = new ReadOptions();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(path.toString());
      String table =
          new String(reader.getTableProperties().getColumnFamilyName(), StandardCharsets.UTF_8);
      try (SstFileReaderIterator rows = reader.newIterator(readOptions)) {
        for (rows.seekToFirst(); rows.isValid(); rows.next()) {
          visitRow(table, rows.key(), rows.value(), visitor);
        }
        rows.status();
      }
      return hasName(Table.CHECKPOINT, table);
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Visits the operations in one chunk of a snapshot. */
  public static void visitChunk(TableChunk chunk, Consumer<byte[]> visitor) {
    for (int index = 0; index < chunk.getKeysCount(); index++) {
      visitRow(
          chunk.getTable(),
          chunk.getKeys(index).toByteArray(),
          chunk.getValues(index).toByteArray(),
          visitor);
    }
  }

  private static void visitRow(String table, byte[] key, byte[] value, Consumer<byte[]> visitor) {
    if (hasName(Table.RECORDS, table)) {
      byte[][] records = new byte[RecordBlock.SLOT_COUNT][];
      new RecordBlock(value).copyRecordsTo(records);
      Stream.of(records).filter(Objects::nonNull).forEach(visitor);
    } else if (hasName(Table.ENTRIES, table)
        && ErasureCompactor.OPERATION_PREFIXES.contains(key[0])) {
      visitor.accept(value);
    }
  }

  private static boolean hasName(Table table, String name) {
    return Arrays.equals(table.encodeFamilyName(), name.getBytes(StandardCharsets.UTF_8));
  }
}
