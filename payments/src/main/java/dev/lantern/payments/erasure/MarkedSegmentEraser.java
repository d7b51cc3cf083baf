package dev.lantern.payments.erasure;

import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentEraser;
import dev.lantern.replication.segment.SegmentFormat;
import java.util.function.UnaryOperator;

/** Applies a shard's erasures to the files of its segments. */
public record MarkedSegmentEraser(ErasureTable table) implements SegmentEraser {
  @Override
  public long getRevision(SealedSegment segment) {
    return table.getRevision(segment.getFirstSequence(), segment.getEndSequence());
  }

  @Override
  public long readRevision(byte[] file) {
    return SegmentFormat.readErasureRevision(file);
  }

  @Override
  public UnaryOperator<byte[]> createFilter(SealedSegment segment) {
    long revision = getRevision(segment);
    UnaryOperator<byte[]> recordFilter =
        table.captureFilter(segment.getFirstSequence(), segment.getEndSequence());
    return file -> SegmentFormat.eraseFile(file, recordFilter, revision);
  }
}
