package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of trimmed shards in segments that other shards still need. Confined to the
 * journal's background thread.
 *
 * <p>Each {@link Block} of the copy is one frame with the remaining records, and then a probe whose
 * payload of zeros is a hole in the file. Offsets and lengths do not change, so the index stays
 * valid. Recovery restarts a trimmed shard's log at the next segment, as after a removal.
 */
final class SegmentCompactor {
  /** Removes the entries of {@code trimmedShards} from the closed segment {@code sequence}. */
  record Task(long sequence, Set<Integer> trimmedShards) {}

  private static final Logger LOG = LoggerFactory.getLogger(SegmentCompactor.class);
  private static final String COPY_FILE = "compacted";

  private final Disk disk;
  private final SegmentFiles files;
  private final long segmentBytes;
  private final Queue<Task> tasks = new ArrayDeque<>();

  /** The offset of the first task's next block, or 0 if that task has not started. */
  private long offset;

  SegmentCompactor(Disk disk, SegmentFiles files, long segmentBytes) {
    this.disk = disk;
    this.files = files;
    this.segmentBytes = segmentBytes;
  }

  void addTasks(List<Task> newTasks) {
    tasks.addAll(newTasks);
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Copies one block, and after a segment's last block replaces the segment atomically. */
  void compactNextBlock() throws IOException {
    Task task = tasks.element();
    SegmentHeader segment = files.findSegment(task.sequence());
    SegmentHeader nextSegment = files.findSegment(task.sequence() + 1);
    if (segment == null || nextSegment == null) {
      abandonTask();
      return;
    }
    if (offset == 0) {
      // The remains of an interrupted copy would fill the holes.
      deleteCopy();
      disk.writeDurably(COPY_FILE, 0, segment.encode());
      offset = SegmentHeader.BYTES;
    }
    try {
      offset = copyBlock(segment, nextSegment.previousLength(), task.trimmedShards());
    } catch (CorruptJournalException e) {
      LOG.error("{}; the segment is not compacted", e.getMessage());
      abandonTask();
      return;
    }
    if (offset == nextSegment.previousLength()) {
      files.replaceSegment(segment, COPY_FILE, task.trimmedShards());
      tasks.remove();
      offset = 0;
    }
  }

  /** Returns the offset at which the block ends. */
  private long copyBlock(SegmentHeader segment, long segmentLength, Set<Integer> trimmedShards)
      throws IOException {
    SegmentReader reader = new SegmentReader(disk, segment, segmentLength);
    Block block = new Block(segment, offset);
    Frame frame = new Frame();
    long endOffset = offset;
    do {
      long frameOffset = endOffset;
      endOffset =
          reader.visitFrame(frameOffset, record -> copyRecord(record, trimmedShards, frame));
      if (endOffset < 0) {
        throw CorruptJournalException.forOffset(segment, frameOffset);
      }
    } while (endOffset < segmentLength && block.selectBlockFor(endOffset, segmentBytes) == block);

    int blockLength = Math.toIntExact(endOffset - offset);
    int dataLength = frame.getLength() + JournalRecord.HEADER_BYTES;
    if (dataLength >= blockLength) {
      ByteBuffer original = disk.readBytes(segment.getFileName(), offset, blockLength);
      disk.writeDurably(COPY_FILE, offset, original);
    } else {
      ByteString padding = ByteString.copyFrom(new byte[blockLength - dataLength]);
      frame.addRecord(JournalRecord.Type.PROBE, 0, 0, 0, padding);
      disk.writeDurably(COPY_FILE, offset, frame.encode(segment.salt(), offset).limit(dataLength));
      if (endOffset == segmentLength) {
        disk.writeZeros(COPY_FILE, endOffset - 1, 1);
      }
    }
    return endOffset;
  }

  private static void copyRecord(JournalRecord record, Set<Integer> trimmedShards, Frame frame) {
    boolean isTrimmed =
        record.type() == JournalRecord.Type.ENTRY && trimmedShards.contains(record.shard());
    if (!isTrimmed && record.type() != JournalRecord.Type.PROBE) {
      ByteString payload = ByteString.copyFrom(record.payload());
      frame.addRecord(record.type(), record.shard(), record.index(), record.term(), payload);
    }
  }

  private void abandonTask() throws IOException {
    if (offset != 0) {
      deleteCopy();
    }
    tasks.remove();
    offset = 0;
  }

  private void deleteCopy() throws IOException {
    if (disk.listFiles().contains(COPY_FILE)) {
      disk.deleteFile(COPY_FILE);
    }
  }
}
