package dev.lantern.replication.segment;

import dev.lantern.replication.proto.SealedSegment;
import java.util.function.UnaryOperator;

/** Tells how much of a segment's erasable data must be gone from each copy. */
public interface SegmentEraser {
  /** Erases nothing. */
  SegmentEraser NONE = new SegmentEraser() {};

  /** Returns the erasure revision that every copy must reach. It only grows. */
  default long getRevision(SealedSegment segment) {
    return 0;
  }

  /** Returns the erasure revision of an intact file. */
  default long readRevision(byte[] file) {
    return 0;
  }

  /** Returns what brings an intact file up to {@link #getRevision}. That runs off the loop. */
  default UnaryOperator<byte[]> createFilter(SealedSegment segment) {
    return UnaryOperator.identity();
  }
}
