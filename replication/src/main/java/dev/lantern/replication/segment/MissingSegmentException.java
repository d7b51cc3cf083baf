package dev.lantern.replication.segment;

/** A record exists, in a segment that this replica has not received yet. Nothing was changed. */
public final class MissingSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MissingSegmentException(long sequence, long endSequence) {
    super("sequence=" + sequence + " is in a missing segment with endSequence=" + endSequence);
  }
}
