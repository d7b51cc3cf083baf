package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** The verified bytes of a {@link Block}, with the positions of each shard's entries in them. */
final class BlockContent {
  private final Block block;
  private final long endOffset;
  private final ByteBuffer bytes;
  private final Int2ObjectHashMap<IntArrayList> positionsByShard = new Int2ObjectHashMap<>();

  /** Reads the frames of {@code block} that are durable now. */
  BlockContent(Disk disk, Block block) throws IOException {
    this.block = block;
    this.endOffset = block.getEndOffset();
    SegmentHeader segment = block.getSegment();
    int length = Math.toIntExact(endOffset - block.getOffset());
    this.bytes = disk.readBytes(segment.getFileName(), block.getOffset(), length);
    for (int position = 0; position < length; ) {
      long frameOffset = block.getOffset() + position;
      ByteBuffer records = Frame.decode(bytes, position, segment.salt(), frameOffset);
      if (records == null) {
        throw CorruptJournalException.forOffset(segment, frameOffset);
      }
      position += Frame.HEADER_BYTES;
      indexEntries(records, position);
      position += records.limit();
    }
  }

  int getByteCount() {
    return bytes.capacity();
  }

  /** Returns whether the block has gained no frame since it was read. */
  boolean isCurrent() {
    return endOffset == block.getEndOffset();
  }

  /**
   * Adds the entries of {@code extent} from {@code fromIndex} on to {@code entries}, and returns
   * whether all of them were here.
   */
  boolean collectEntries(int shard, Extent extent, long fromIndex, List<ByteString> entries) {
    IntArrayList positions = positionsByShard.getOrDefault(shard, new IntArrayList());
    long nextIndex = fromIndex;
    for (int i = 0; i < positions.size() && nextIndex <= extent.lastIndex(); i++) {
      JournalRecord record = JournalRecord.read(bytes.position(positions.getInt(i)));
      // Truncated entries can lie in between, but (index, term) identifies an entry uniquely.
      if (record.term() == extent.term() && record.index() == nextIndex) {
        entries.add(ByteString.copyFrom(record.payload()));
        nextIndex++;
      }
    }
    return nextIndex > extent.lastIndex();
  }

  private void indexEntries(ByteBuffer records, int recordsPosition) {
    while (records.hasRemaining()) {
      int position = recordsPosition + records.position();
      JournalRecord record = JournalRecord.read(records);
      if (record.type() == JournalRecord.Type.ENTRY) {
        positionsByShard.computeIfAbsent(record.shard(), _ -> new IntArrayList()).addInt(position);
      }
    }
  }
}
