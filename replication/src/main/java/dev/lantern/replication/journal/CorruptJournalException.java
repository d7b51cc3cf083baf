package dev.lantern.replication.journal;

import java.io.IOException;

/** Journal bytes that were once fsynced are missing, changed or unreadable. */
public final class CorruptJournalException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptJournalException(String message) {
    super(message);
  }

  /** Reports that the device failed a read of {@code fileName}, as it does for a bad sector. */
  public CorruptJournalException(String fileName, long offset, int length, IOException cause) {
    super(
        "Segment %s is unreadable at offset=%d length=%d: %s"
            .formatted(fileName, offset, length, cause.getMessage()),
        cause);
  }

  static CorruptJournalException forOffset(SegmentHeader segment, long offset) {
    return new CorruptJournalException(
        "Segment " + segment.getFileName() + " is damaged at offset " + offset);
  }
}
