package dev.lantern.replication.journal;

import java.util.Comparator;

/** Consecutive whole frames of one segment: the unit in which the journal is indexed and read. */
final class Block {
  static final int COUNT_PER_SEGMENT = 16;
  static final Comparator<Block> JOURNAL_ORDER =
      Comparator.comparingLong((Block block) -> block.segment.sequence())
          .thenComparingLong(Block::getOffset);

  private final SegmentHeader segment;
  private final long offset;

  /** The end of the last durable frame. It grows until the next block starts. */
  private volatile long endOffset;

  Block(SegmentHeader segment, long offset) {
    this.segment = segment;
    this.offset = offset;
    this.endOffset = offset;
  }

  SegmentHeader getSegment() {
    return segment;
  }

  long getOffset() {
    return offset;
  }

  long getEndOffset() {
    return endOffset;
  }

  void setEndOffset(long endOffset) {
    this.endOffset = endOffset;
  }

  /** Returns this block or, if it is full, a new one for the frame at {@code frameOffset}. */
  Block selectBlockFor(long frameOffset, long segmentBytes) {
    return frameOffset - offset < segmentBytes / COUNT_PER_SEGMENT
        ? this
        : new Block(segment, frameOffset);
  }
}
