package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.MemoryCheckpoint;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What outlives the process of a {@link MemoryShardStorage}, and how fast and large its disk is.
 */
public final class MemoryDisk {
  /**
   * The time that snapshots take.
   *
   * @param transferNanosPerByte to read a snapshot at its source, or write it at its receiver
   */
  public record Times(long transferNanosPerByte, long installNanos, long installNanosPerByte) {
    public static final Times FAST = new Times(0, TimeUnit.MILLISECONDS.toNanos(5), 0);

    long getTransferNanos(long byteCount) {
      return transferNanosPerByte * byteCount;
    }

    long getInstallNanos(long byteCount) {
      return installNanos + installNanosPerByte * byteCount;
    }
  }

  final Map<SnapshotFile, ByteString> importedFiles = new HashMap<>();
  final Map<String, Long> verifiedRevisions = new HashMap<>();
  final List<String> quarantinedNames = new ArrayList<>();
  String importSource = "";
  private MemoryCheckpoint checkpoint = MemoryCheckpoint.getDefaultInstance();
  private Times times = Times.FAST;
  private long checkpointNanos = TimeUnit.MILLISECONDS.toNanos(5);
  private long capacityBytes = Long.MAX_VALUE;
  private MemoryObjects coldObjects = new MemoryObjects();
  private long hotWindowBytes = Long.MAX_VALUE;
  private int segmentSequenceCount = 1 << 14;

  public MemoryCheckpoint getCheckpoint() {
    return checkpoint;
  }

  public void setTimes(Times times) {
    this.times = times;
  }

  /** Sets how long it takes to write a checkpoint. */
  public void setCheckpointNanos(long checkpointNanos) {
    this.checkpointNanos = checkpointNanos;
  }

  /** Limits the size of the checkpoint and a received snapshot together. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Sets {@link SegmentFiles#getMaxSequenceCount}. */
  public void setSegmentSequenceCount(int sequenceCount) {
    segmentSequenceCount = sequenceCount;
  }

  /** Sets where segments beyond {@code hotWindowBytes} go. */
  public void setColdStorage(MemoryObjects objects, long hotWindowBytes) {
    this.coldObjects = objects;
    this.hotWindowBytes = hotWindowBytes;
  }

  /** Creates or replaces the file of a segment. */
  public void putSegment(String name, ByteString file) {
    checkpoint = checkpoint.toBuilder().putSegments(name, file).build();
  }

  /** Returns a disk with the same content. */
  public MemoryDisk createCopy() {
    MemoryDisk copy = new MemoryDisk();
    copy.checkpoint = checkpoint;
    copy.verifiedRevisions.putAll(verifiedRevisions);
    copy.importSource = importSource;
    copy.importedFiles.putAll(importedFiles);
    return copy;
  }

  void setCheckpoint(MemoryCheckpoint checkpoint) {
    this.checkpoint = checkpoint;
  }

  void deleteSegment(String name) {
    checkpoint = checkpoint.toBuilder().removeSegments(name).build();
  }

  MemoryObjects getColdObjects() {
    return coldObjects;
  }

  long getHotWindowBytes() {
    return hotWindowBytes;
  }

  int getSegmentSequenceCount() {
    return segmentSequenceCount;
  }

  Times getTimes() {
    return times;
  }

  long getCheckpointNanos() {
    return checkpointNanos;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  void deleteImport() {
    importedFiles.clear();
    importSource = "";
  }
}
