package dev.lantern.store.backup;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.EntryRange;
import java.util.List;

/**
 * The last archived entry that has commands. Two clusters can have the same term at an index, but
 * their commands hold times and random values.
 */
record LastCommands(long index, List<ByteString> commands) {
  static final LastCommands NONE = new LastCommands(0, List.of());

  /** Returns the last such entry of {@code range}, or this one if it has none. */
  LastCommands advanceThrough(EntryRange range) {
    for (int offset = range.getEntriesCount() - 1; offset >= 0; offset--) {
      List<ByteString> rangeCommands = readCommands(range, offset);
      if (!rangeCommands.isEmpty()) {
        return new LastCommands(range.getPrevious().getIndex() + 1 + offset, rangeCommands);
      }
    }
    return this;
  }

  /** Returns whether {@code range} has other commands at {@code index}. */
  boolean differsFrom(EntryRange range) {
    long offset = index - range.getPrevious().getIndex() - 1;
    return offset >= 0
        && offset < range.getEntriesCount()
        && !readCommands(range, (int) offset).equals(commands);
  }

  private static List<ByteString> readCommands(EntryRange range, int offset) {
    return MessageTypes.parseMessage(Entry.getDefaultInstance(), range.getEntries(offset))
        .getCommandsList();
  }
}
