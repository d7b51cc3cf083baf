package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.function.BiConsumer;

/** Reads a journal's files beside the journal, including the entries that it has trimmed. */
public final class JournalFiles {
  private JournalFiles() {}

  /** Passes the shard and the encoded entry of each valid frame's entries to {@code visitor}. */
  public static void visitEntries(
      Disk disk, String fileName, BiConsumer<Integer, ByteString> visitor) throws IOException {
    SegmentReader reader =
        new SegmentReader(disk, SegmentHeader.read(disk, fileName), Long.MAX_VALUE);
    long offset = SegmentHeader.BYTES;
    while (offset > 0) {
      offset =
          reader.visitFrame(
              offset,
              record -> {
                if (record.type() == JournalRecord.Type.ENTRY) {
                  visitor.accept(record.shard(), ByteString.copyFrom(record.payload()));
                }
              });
    }
  }
}
