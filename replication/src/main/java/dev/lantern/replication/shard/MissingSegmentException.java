package dev.lantern.replication.shard;

import java.util.OptionalLong;

/** A read needs history that is not on this replica's disk. That history has been requested. */
public final class MissingSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long endSequence;

  /** Creates the exception for the segment that ends at {@code endSequence}. */
  public MissingSegmentException(long endSequence) {
    super("The segment with endSequence=" + endSequence + " has no local file");
    this.endSequence = endSequence;
  }

  /** Creates the exception for history that is not in a segment. It has no stack trace. */
  public MissingSegmentException(String message) {
    super(message, null, false, false);
    this.endSequence = 0;
  }

  /** Returns the end sequence of the needed segment, if the read needs one. */
  public OptionalLong findEndSequence() {
    return endSequence == 0 ? OptionalLong.empty() : OptionalLong.of(endSequence);
  }
}
