package dev.lantern.store.storage;

import dev.lantern.replication.shard.SnapshotFiles.ImportRefusal;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Admits as many imports as a store's disk can hold beside the replicas that they replace. Each
 * frees its old replica when it ends, which admits the next. Thread-safe.
 */
final class DiskSpace {
  private static final long MAX_HEADROOM_BYTES = 4L << 30;
  private static final int HEADROOM_DIVISOR = 20;

  private final LongSupplier usableBytes;

  /** Kept free for the journal, checkpoints and compactions of the other replicas. */
  private final long headroomBytes;

  private final Map<Path, Long> reservedBytesByImport = new HashMap<>();

  DiskSpace(LongSupplier usableBytes, long headroomBytes) {
    this.usableBytes = usableBytes;
    this.headroomBytes = headroomBytes;
  }

  /** Describes the file system of {@code directory}, which exists. */
  static DiskSpace forDirectory(Path directory) {
    File file = directory.toFile();
    return new DiskSpace(
        file::getUsableSpace,
        Math.min(file.getTotalSpace() / HEADROOM_DIVISOR, MAX_HEADROOM_BYTES));
  }

  /**
   * Reserves {@code byteCount} for the import in {@code directory}, in place of what it had.
   *
   * @param stateBytes the size of the state that the import replaces
   * @return why there is no room, or nothing if the reservation was made
   */
  synchronized Optional<ImportRefusal> reserveBytes(
      Path directory, long byteCount, long stateBytes) {
    reservedBytesByImport.remove(directory);
    long reservedBytes = reservedBytesByImport.values().stream().mapToLong(Long::longValue).sum();
    long availableBytes = usableBytes.getAsLong() - headroomBytes - reservedBytes;
    if (byteCount <= availableBytes) {
      reservedBytesByImport.put(directory, byteCount);
      return Optional.empty();
    }
    boolean needsDiscard = !hasReservations() && byteCount <= availableBytes + stateBytes;
    return Optional.of(needsDiscard ? ImportRefusal.STATE_OCCUPIES_SPACE : ImportRefusal.NO_SPACE);
  }

  synchronized boolean hasReservations() {
    return !reservedBytesByImport.isEmpty();
  }

  synchronized void recordWrite(Path directory, long byteCount) {
    reservedBytesByImport.computeIfPresent(directory, (_, bytes) -> bytes - byteCount);
  }

  synchronized void releaseReservation(Path directory) {
    reservedBytesByImport.remove(directory);
  }

  /**
   * Returns whether imports must give their space back, since something else has filled the disk.
   */
  boolean isNearlyFull() {
    return usableBytes.getAsLong() < headroomBytes / 2;
  }
}
