package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The segments of a {@link MemoryShardStorage}, which are kept in its durable checkpoint. */
record MemorySegmentFiles(MemoryShardStorage storage, MemoryDisk disk) implements SegmentFiles {
  private static final long TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  @Override
  public int getMaxSequenceCount() {
    return disk.getSegmentSequenceCount();
  }

  @Override
  public OptionalLong findSize(String name) {
    return disk.getCheckpoint().getSegmentsMap().get(name) instanceof ByteString file
        ? OptionalLong.of(file.size())
        : OptionalLong.empty();
  }

  @Override
  public byte @Nullable [] readRange(String name, int offset, int byteCount) {
    ByteString file = getFile(name);
    return byteCount > file.size() - offset
        ? null
        : file.substring(offset, offset + byteCount).toByteArray();
  }

  @Override
  public void readInBackground(String name, int offset, int byteCount, Consumer<byte[]> onRead) {
    computeInBackground(
        () -> Objects.requireNonNullElse(readRange(name, offset, byteCount), new byte[0]), onRead);
  }

  @Override
  public void readFile(String name, Consumer<byte[]> onRead) {
    computeInBackground(() -> getFile(name).toByteArray(), onRead);
  }

  @Override
  public void writeFile(String name, byte[] content, Runnable onDurable) {
    storage.scheduleTask(
        TASK_NANOS,
        () -> {
          disk.putSegment(name, ByteString.copyFrom(content));
          onDurable.run();
        });
  }

  @Override
  public void deleteFile(String name) {
    disk.deleteSegment(name);
    storage.scheduleTask(0, () -> disk.deleteSegment(name));
  }

  @Override
  public void quarantineFile(String name) {
    deleteFile(name);
  }

  @Override
  public void quarantineIfDamaged(String name, Predicate<byte[]> verifier) {
    storage.scheduleTask(
        TASK_NANOS,
        () -> {
          if (findSize(name).isPresent() && !verifier.test(getFile(name).toByteArray())) {
            disk.deleteSegment(name);
            disk.quarantinedNames.add(name);
          }
        });
  }

  @Override
  public List<String> takeQuarantinedNames() {
    List<String> names = List.copyOf(disk.quarantinedNames);
    disk.quarantinedNames.clear();
    return names;
  }

  @Override
  public boolean isDiskNearlyFull() {
    return false;
  }

  @Override
  public <T> void computeInBackground(Supplier<T> task, Consumer<T> onResult) {
    storage.scheduleTask(TASK_NANOS, () -> onResult.accept(task.get()));
  }

  @Override
  public ColdStorage getColdStorage() {
    return new MemoryColdStorage(storage, disk);
  }

  private ByteString getFile(String name) {
    return disk.getCheckpoint().getSegmentsOrDefault(name, ByteString.EMPTY);
  }
}
