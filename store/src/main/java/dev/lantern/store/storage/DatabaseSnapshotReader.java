package dev.lantern.store.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.store.proto.CheckpointHeader;
import dev.lantern.store.proto.TableChunk;
import dev.lantern.store.storage.index.IndexCursor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * Streams a checkpoint as rows, without its segments, for backups and for a cluster whose format is
 * not current. Every block's checksum is verified on the way out, and the reader may run another
 * version of RocksDB. The rows have format version 1, so it may also run release 0.1.0.
 */
final class DatabaseSnapshotReader implements SnapshotReader {
  private static final int CHUNK_BYTES = 768 * 1024;
  private static final int ROW_OVERHEAD_BYTES = 4;

  private record Row(ByteString key, ByteString value) {
    static Row wrapBytes(byte[] key, byte[] value) {
      return new Row(UnsafeByteOperations.unsafeWrap(key), UnsafeByteOperations.unsafeWrap(value));
    }
  }

  private final Database database;
  private final StorageThread thread;
  private final Executor loop;
  private final Snapshot snapshot;
  private final ReadOptions readOptions;
  private final CheckpointHeader header;
  private final IndexCursor indexCursor;
  private boolean isClosed;

  // Used on the storage thread.
  private final Queue<Table> remainingTables = new ArrayDeque<>(List.of(Table.values()));
  private @Nullable RocksIterator iterator;

  DatabaseSnapshotReader(Database database, StorageThread thread, Executor loop) {
    this.database = database;
    this.thread = thread;
    this.loop = loop;
    this.snapshot = database.getRocks().getSnapshot();
    this.readOptions = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    // A checkpoint is one batch, so the snapshot holds all or none of one that is in progress.
    this.header = database.readHeader(readOptions);
    this.indexCursor = database.openIndexCursor(header);
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public LogPosition getPosition() {
    return header.getPosition();
  }

  @Override
  public void readChunk(Consumer<ByteString> onChunk) {
    if (isClosed) {
      return;
    }
    thread.executeTask(() -> {
      ByteString chunk = readNextChunk();
      loop.execute(() -> {
        if (!isClosed) {
          onChunk.accept(chunk);
        }
      });
    });
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    thread.executeTask(() -> {
      closeIterator();
      indexCursor.close();
      readOptions.close();
      database.getRocks().releaseSnapshot(snapshot);
    });
  }

  private ByteString readNextChunk() {
    Table table = remainingTables.peek();
    if (table == null) {
      return ByteString.EMPTY;
    }
    TableChunk.Builder chunk = TableChunk.newBuilder().setTable(table.getFamilyName());
    for (int byteCount = 0; byteCount < CHUNK_BYTES; ) {
      Row row = table == Table.INDEX ? readIndexRow() : readTableRow(table);
      if (row == null) {
        remainingTables.remove();
        break;
      }
      chunk.addKeys(row.key()).addValues(row.value());
      byteCount += ROW_OVERHEAD_BYTES + row.key().size() + row.value().size();
    }
    return chunk.build().toByteString();
  }

  private @Nullable Row readIndexRow() {
    try {
      return indexCursor.readEntry()
          ? Row.wrapBytes(
              Numbers.encodeKey(indexCursor.getHash()),
              Numbers.encodeValue(indexCursor.getSequence()))
          : null;
    } catch (IOException e) {
      throw database.recordFailure(e);
    }
  }

  private @Nullable Row readTableRow(Table table) {
    if (iterator == null) {
      iterator = database.openIterator(table, readOptions);
      iterator.seekToFirst();
    } else {
      iterator.next();
    }
    if (!database.hasRow(iterator)) {
      closeIterator();
      return null;
    }
    byte[] key = iterator.key();
    if (table == Table.CHECKPOINT && Numbers.decodeNumber(key) == 0) {
      CheckpointHeader.Builder rowHeader =
          header.toBuilder().setFormatVersion(Database.ROW_FORMAT_VERSION).clearIndexBatchCount();
      return Row.wrapBytes(key, rowHeader.build().toByteArray());
    }
    return Row.wrapBytes(key, iterator.value());
  }

  private void closeIterator() {
    if (iterator != null) {
      iterator.close();
      iterator = null;
    }
  }
}
