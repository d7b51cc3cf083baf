package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.lantern.replication.proto.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Reads encoded {@link Entry} messages. The leader encodes an entry once, and the same bytes go to
 * its disk, to every follower and to their disks. Only a replica that applies it decodes it.
 */
public final class EncodedEntries {
  private EncodedEntries() {}

  /** Returns the term, which is the first field, without decoding the commands. */
  public static long readTerm(ByteString entry) {
    CodedInputStream input = entry.newCodedInput();
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Entry.TERM_FIELD_NUMBER) {
          return input.readUInt64();
        }
        input.skipField(tag);
      }
      return 0;
    } catch (IOException e) {
      throw createFailure(entry, e);
    }
  }

  /** Returns the message, whose commands share the bytes of {@code entry}. */
  public static Entry decodeEntry(ByteString entry) {
    CodedInputStream input = entry.newCodedInput();
    input.enableAliasing(true);
    try {
      return Entry.parseFrom(input);
    } catch (IOException e) {
      throw createFailure(entry, e);
    }
  }

  private static UncheckedIOException createFailure(ByteString entry, IOException cause) {
    return new UncheckedIOException("Cannot decode a journal entry of size=" + entry.size(), cause);
  }
}
