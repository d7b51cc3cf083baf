package dev.lantern.store.storage;

import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.SegmentFiles;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The segments of a replica's current database. Their background work is the storage thread's. */
record RocksSegmentFiles(RocksShardStorage storage, ImportDirectory imports, ColdStorage cold)
    implements SegmentFiles {
  /** About 2 MB of ordinary payments. */
  private static final int MAX_SEQUENCE_COUNT = 1 << 14;

  @Override
  public int getMaxSequenceCount() {
    return MAX_SEQUENCE_COUNT;
  }

  @Override
  public OptionalLong findSize(String name) {
    return getSegments().findSize(name);
  }

  @Override
  public byte @Nullable [] readRange(String name, int offset, int byteCount) {
    try {
      return getSegments().readRange(name, offset, byteCount);
    } catch (IOException e) {
      if (Database.isCorruption(e)) {
        return null;
      }
      throw storage.getDatabase().recordFailure(e);
    }
  }

  @Override
  public void readInBackground(String name, int offset, int byteCount, Consumer<byte[]> onRead) {
    storage.submitTask(
        database -> {
          try {
            return DataFiles.readRange(database.getDirectory().resolve(name), offset, byteCount);
          } catch (IOException _) {
            // The file may also have been evicted or replaced meanwhile.
            database.getSegments().quarantineIfDamaged(name, SegmentFormat::isIntact);
            return new byte[0];
          }
        },
        onRead);
  }

  @Override
  public void readFile(String name, Consumer<byte[]> onRead) {
    storage.submitTask(database -> database.getSegments().readFileOrNothing(name), onRead);
  }

  @Override
  public void writeFile(String name, byte[] content, Runnable onDurable) {
    storage.submitTask(
        database -> {
          database.getSegments().writeFile(name, content);
          return database.getSegments();
        },
        segments -> {
          segments.closeChannel(name);
          onDurable.run();
        });
  }

  @Override
  public void deleteFile(String name) {
    withdrawFile(name);
    storage.submitTask(database -> database.getSegments().deleteFile(name), _ -> {});
  }

  @Override
  public void quarantineFile(String name) {
    withdrawFile(name);
    storage.submitTask(database -> database.getSegments().quarantineFile(name), _ -> {});
  }

  @Override
  public void quarantineIfDamaged(String name, Predicate<byte[]> verifier) {
    storage.submitTask(
        database -> database.getSegments().quarantineIfDamaged(name, verifier), _ -> {});
  }

  @Override
  public List<String> takeQuarantinedNames() {
    return getSegments().takeQuarantinedNames();
  }

  @Override
  public boolean isDiskNearlyFull() {
    return imports.isDiskNearlyFull();
  }

  @Override
  public <T> void computeInBackground(Supplier<T> task, Consumer<T> onResult) {
    storage.submitTask(_ -> task.get(), onResult);
  }

  @Override
  public ColdStorage getColdStorage() {
    return cold;
  }

  private void withdrawFile(String name) {
    getSegments().closeChannel(name);
    getSegments().unlistFile(name);
  }

  private SegmentDirectory getSegments() {
    return storage.getDatabase().getSegments();
  }
}
