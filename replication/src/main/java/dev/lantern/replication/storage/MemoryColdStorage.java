package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The cold storage of a {@link MemoryShardStorage}. */
record MemoryColdStorage(MemoryShardStorage storage, MemoryDisk disk) implements ColdStorage {
  @Override
  public long getHotWindowBytes() {
    return disk.getHotWindowBytes();
  }

  @Override
  public void readObject(String name, Predicate<byte[]> verifier, Consumer<ReadResult> onRead) {
    storage.scheduleConcurrentTask(
        disk.getColdObjects().getLatencyNanos(), () -> onRead.accept(read(name, verifier)));
  }

  @Override
  public void findUnlistedObjects(Consumer<List<String>> onListed) {
    MemoryObjects objects = disk.getColdObjects();
    storage.scheduleConcurrentTask(
        objects.getLatencyNanos(),
        () ->
            onListed.accept(
                disk.verifiedRevisions.keySet().stream()
                    .filter(
                        name -> objects.isAvailable() && !objects.getObjects().containsKey(name))
                    .toList()));
  }

  @Override
  public void writeObject(String name, byte[] content, Consumer<Boolean> onWritten) {
    changeObjects(objects -> objects.put(name, ByteString.copyFrom(content)), onWritten);
  }

  @Override
  public void deleteObject(String name, Consumer<Boolean> onDeleted) {
    changeObjects(objects -> objects.remove(name), onDeleted);
  }

  @Override
  public OptionalLong findVerifiedRevision(String name) {
    return disk.verifiedRevisions.get(name) instanceof Long revision
        ? OptionalLong.of(revision)
        : OptionalLong.empty();
  }

  @Override
  public void recordVerification(String name, long revision, Consumer<Boolean> onRecorded) {
    storage.scheduleTask(
        0,
        () -> {
          disk.verifiedRevisions.put(name, revision);
          onRecorded.accept(true);
        });
  }

  @Override
  public void removeVerification(String name) {
    disk.verifiedRevisions.remove(name);
  }

  private ReadResult read(String name, Predicate<byte[]> verifier) {
    if (!disk.getColdObjects().isAvailable()) {
      return ReadFailure.UNAVAILABLE;
    }
    ByteString object = disk.getColdObjects().getObjects().get(name);
    if (object == null) {
      return ReadFailure.ABSENT;
    }
    if (object.equals(MemoryObjects.UNREADABLE)) {
      return ReadFailure.UNAVAILABLE;
    }
    byte[] file = object.toByteArray();
    return verifier.test(file) ? new Content(file) : ReadFailure.CORRUPT;
  }

  private void changeObjects(Consumer<Map<String, ByteString>> change, Consumer<Boolean> onEnded) {
    MemoryObjects objects = disk.getColdObjects();
    storage.scheduleConcurrentTask(
        objects.getLatencyNanos(),
        () -> {
          if (objects.isAvailable()) {
            change.accept(objects.getObjects());
          }
          onEnded.accept(objects.isAvailable());
        });
  }
}
