package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the index of every shard from the segment files. */
final class JournalRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(JournalRecovery.class);

  /** An invalid segment, which keeps the journal corrupt if the quarantine is interrupted. */
  private static final String QUARANTINE_MARKER = "quarantine" + SegmentHeader.FILE_SUFFIX;

  final SortedMap<Integer, LogIndex> indexesByShard = new TreeMap<>();
  final List<SegmentHeader> segments = new ArrayList<>();
  long lastSegmentLength;
  ByteString clusterRecord = ByteString.EMPTY;

  private final long segmentBytes;

  private JournalRecovery(long segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /**
   * Replays the segments, dropping a torn last frame. A journal with any other damage, or an
   * unreadable sector, is renamed for an operator to inspect and the result is empty, so the node
   * rejoins with a new disk id.
   */
  static JournalRecovery recover(Disk disk, long segmentBytes, long quarantineId)
      throws IOException {
    List<String> fileNames =
        disk.listFiles().stream()
            .filter(name -> name.endsWith(SegmentHeader.FILE_SUFFIX))
            .sorted()
            .toList();
    try {
      JournalRecovery recovery = new JournalRecovery(segmentBytes);
      recovery.replaySegments(disk, fileNames);
      return recovery;
    } catch (CorruptJournalException e) {
      String suffix = ".corrupt-" + Long.toHexString(quarantineId);
      LOG.error("{}; renaming the journal to *{} and starting empty", e.getMessage(), suffix);
      disk.writeBytes(QUARANTINE_MARKER, 0, ByteBuffer.allocate(1));
      disk.syncFile(QUARANTINE_MARKER);
      for (String name : fileNames) {
        if (!name.equals(QUARANTINE_MARKER)) {
          disk.renameFile(name, name + suffix);
        }
      }
      disk.deleteFile(QUARANTINE_MARKER);
      return new JournalRecovery(segmentBytes);
    }
  }

  private void replaySegments(Disk disk, List<String> fileNames) throws IOException {
    for (String name : fileNames) {
      SegmentHeader header = SegmentHeader.read(disk, name);
      if (!header.getFileName().equals(name) || !followsLastSegment(header)) {
        throw new CorruptJournalException("Segment " + name + " is out of sequence");
      }
      segments.add(header);
    }
    for (int i = 0; i + 1 < segments.size(); i++) {
      long expectedLength = segments.get(i + 1).previousLength();
      long length = replayFrames(disk, segments.get(i), expectedLength);
      if (length != expectedLength) {
        throw CorruptJournalException.forOffset(segments.get(i), length);
      }
    }
    if (!segments.isEmpty()) {
      SegmentHeader last = segments.getLast();
      // After a crash without power loss, the last frame may be readable but not yet durable.
      disk.syncFile(last.getFileName());
      lastSegmentLength = replayFrames(disk, last, Long.MAX_VALUE);
      if (lastSegmentLength == SegmentHeader.BYTES
          || new SegmentReader(disk, last, Long.MAX_VALUE).hasFrameAfter(lastSegmentLength)) {
        throw CorruptJournalException.forOffset(last, lastSegmentLength);
      }
    }
  }

  private boolean followsLastSegment(SegmentHeader header) {
    return segments.isEmpty()
        || (header.diskId() == segments.getLast().diskId()
            && header.sequence() == segments.getLast().sequence() + 1);
  }

  /** Returns the offset at which the valid frames end. */
  private long replayFrames(Disk disk, SegmentHeader segment, long endOffset) throws IOException {
    SegmentReader reader = new SegmentReader(disk, segment, endOffset);
    long offset = SegmentHeader.BYTES;
    Block block = new Block(segment, offset);
    while (offset < endOffset) {
      Block frameBlock = block;
      long nextOffset = reader.visitFrame(offset, record -> replayRecord(record, frameBlock));
      if (nextOffset < 0) {
        break;
      }
      offset = nextOffset;
      block.setEndOffset(offset);
      block = block.selectBlockFor(offset, segmentBytes);
    }
    return offset;
  }

  private void replayRecord(JournalRecord record, Block block) {
    switch (record.type()) {
      case ENTRY -> getIndex(record).addEntry(record.term(), record.payload().remaining(), block);
      case REWIND -> getIndex(record).rewindTo(record.index(), record.term());
      case PROMISE -> getIndex(record).setPromise(record.term(), record.index());
      case PROBE -> {}
      case CLUSTER -> clusterRecord = ByteString.copyFrom(record.payload());
    }
  }

  private LogIndex getIndex(JournalRecord record) {
    return indexesByShard.computeIfAbsent(record.shard(), unusedShard -> new LogIndex());
  }
}
