package dev.lantern.replication.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Creates and removes segment files. An obsolete file is reused for the next segment, because an
 * fsync of overwritten blocks needs no file system metadata and is about three times faster. While
 * the journal grows, and no file is obsolete, one is filled with zeros instead.
 */
final class SegmentFiles {
  private static final String SPARE_FILE = "spare";
  private static final String NEW_FILE = "new";
  private static final String PREALLOCATED_FILE = "blank";

  /** Small enough that the journal's own fsyncs do not queue behind one write of zeros. */
  private static final int ZERO_CHUNK_BYTES = 256 * 1024;

  private final Disk disk;
  private final Deque<SegmentHeader> segments;

  /** Background thread: the newest segment from which each shard's entries were removed. */
  private final Map<Integer, Long> compactedSequencesByShard = new HashMap<>();

  /** Set by the background thread, cleared by the writer thread. */
  private volatile boolean hasSpareFile;

  private volatile long lastUnrecycledSequence;

  /** Background thread: the zeros written so far. */
  private long preallocatedBytes;

  SegmentFiles(Disk disk, Collection<SegmentHeader> segments) throws IOException {
    this.disk = disk;
    this.segments = new ConcurrentLinkedDeque<>(segments);
    this.hasSpareFile = disk.listFiles().contains(SPARE_FILE);
  }

  /** Writer thread: durably creates a segment, which never exists without its first frame. */
  void createSegment(SegmentHeader header, ByteBuffer firstFrame) throws IOException {
    boolean usesSpareFile = hasSpareFile;
    String fileName = usesSpareFile ? SPARE_FILE : NEW_FILE;
    disk.writeBytes(fileName, 0, header.encode());
    disk.writeBytes(fileName, SegmentHeader.BYTES, firstFrame);
    disk.syncFile(fileName);
    disk.renameFile(fileName, header.getFileName());
    segments.addLast(header);
    if (usesSpareFile) {
      hasSpareFile = false;
    }
  }

  /** A reused file keeps old bytes beyond its last frame, which only a deletion removes. */
  void stopRecyclingThrough(long sequence) {
    lastUnrecycledSequence = sequence;
  }

  /** Background thread: removes the segments before {@code sequence}, oldest first. */
  void removeSegmentsBefore(long sequence) throws IOException {
    while (segments.getFirst().sequence() < sequence) {
      SegmentHeader segment = segments.removeFirst();
      String fileName = segment.getFileName();
      if (hasSpareFile || segment.sequence() <= lastUnrecycledSequence) {
        disk.deleteFile(fileName);
      } else {
        disk.renameFile(fileName, SPARE_FILE);
        hasSpareFile = true;
      }
    }
  }

  /**
   * Background thread: takes one step toward a spare file of {@code segmentBytes}, and returns
   * whether there is one.
   */
  boolean prepareSpareFile(long segmentBytes) throws IOException {
    if (hasSpareFile) {
      if (preallocatedBytes > 0) {
        // An obsolete segment became the spare between two steps.
        disk.deleteFile(PREALLOCATED_FILE);
        preallocatedBytes = 0;
      }
      return true;
    }
    if (preallocatedBytes < segmentBytes) {
      int length = (int) Math.min(ZERO_CHUNK_BYTES, segmentBytes - preallocatedBytes);
      disk.writeZeros(PREALLOCATED_FILE, preallocatedBytes, length);
      preallocatedBytes += length;
      return false;
    }
    disk.renameFile(PREALLOCATED_FILE, SPARE_FILE);
    preallocatedBytes = 0;
    hasSpareFile = true;
    return true;
  }

  /** Background thread: replaces {@code segment} with a copy without {@code trimmedShards}. */
  void replaceSegment(SegmentHeader segment, String copyName, Set<Integer> trimmedShards)
      throws IOException {
    trimmedShards.forEach(
        shard -> compactedSequencesByShard.merge(shard, segment.sequence(), Math::max));
    disk.renameFile(copyName, segment.getFileName());
  }

  @Nullable SegmentHeader findSegment(long sequence) {
    return segments.stream()
        .filter(segment -> segment.sequence() == sequence)
        .findFirst()
        .orElse(null);
  }

  /** Background thread: returns whether {@code segment} still has its entries of {@code shard}. */
  boolean containsEntries(SegmentHeader segment, int shard) {
    return containsSegment(segment)
        && segment.sequence() > compactedSequencesByShard.getOrDefault(shard, 0L);
  }

  boolean containsSegment(SegmentHeader segment) {
    return segment.sequence() >= segments.getFirst().sequence();
  }
}
