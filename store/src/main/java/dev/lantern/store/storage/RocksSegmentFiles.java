package dev.lantern.store.storage;

import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.store.storage.index.CorruptFileException;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The segments of a replica's current database. Their background work is the storage thread's. */
record RocksSegmentFiles(RocksShardStorage storage) implements SegmentFiles {
  /** About 2 MB of ordinary payments. */
  private static final int MAX_SEQUENCE_COUNT = 1 << 14;

  @Override
  public int getMaxSequenceCount() {
    return MAX_SEQUENCE_COUNT;
  }

  @Override
  public OptionalLong findSize(String name) {
    return storage.getDatabase().getSegments().findSize(name);
  }

  @Override
  public byte[] readRange(String name, int offset, int byteCount) {
    Database database = storage.getDatabase();
    try {
      return database.getSegments().readRange(name, offset, byteCount);
    } catch (IOException e) {
      throw database.recordFailure(e);
    }
  }

  @Override
  public void readInBackground(String name, int offset, int byteCount, Consumer<byte[]> onRead) {
    storage.submitTask(
        database -> {
          try {
            return DataFiles.readRange(database.getDirectory().resolve(name), offset, byteCount);
          } catch (IOException e) {
            // The requester tries another source, and this replica's own state does not depend on
            // it.
            var _ = database.recordFailure(e);
            return new byte[0];
          }
        },
        onRead);
  }

  @Override
  public void writeFile(String name, byte[] content, Runnable onDurable) {
    storage.submitTask(
        database -> {
          database.getSegments().writeFile(name, content);
          return name;
        },
        _ -> onDurable.run());
  }

  @Override
  public <T> void computeInBackground(Supplier<T> task, Consumer<T> onResult) {
    storage.submitTask(_ -> task.get(), onResult);
  }

  @Override
  public RuntimeException recordDamage(String name, RuntimeException cause) {
    return storage
        .getDatabase()
        .recordFailure(new CorruptFileException(name + " is damaged", cause));
  }
}
