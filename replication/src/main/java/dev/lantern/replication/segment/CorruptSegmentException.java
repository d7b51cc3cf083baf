package dev.lantern.replication.segment;

/** The bytes of a segment fail a checksum or lie outside its format. */
public final class CorruptSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptSegmentException(String message) {
    super(message);
  }
}
