package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
  public byte[] readRange(String name, int offset, int byteCount) {
    ByteString file = disk.getCheckpoint().getSegmentsOrThrow(name);
    return file.substring(offset, offset + byteCount).toByteArray();
  }

  @Override
  public void readInBackground(String name, int offset, int byteCount, Consumer<byte[]> onRead) {
    byte[] data = readRange(name, offset, byteCount);
    computeInBackground(() -> data, onRead);
  }

  @Override
  public void writeFile(String name, byte[] content, Runnable onDurable) {
    storage.scheduleTask(
        TASK_NANOS,
        () -> {
          disk.setCheckpoint(
              disk.getCheckpoint().toBuilder()
                  .putSegments(name, ByteString.copyFrom(content))
                  .build());
          onDurable.run();
        });
  }

  @Override
  public <T> void computeInBackground(Supplier<T> task, Consumer<T> onResult) {
    storage.scheduleTask(TASK_NANOS, () -> onResult.accept(task.get()));
  }

  @Override
  public RuntimeException recordDamage(String name, RuntimeException cause) {
    return cause;
  }
}
