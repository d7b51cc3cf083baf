package dev.lantern.replication.journal;

import java.nio.ByteBuffer;

/** One change to the journal. Rewinds and promises have no payload. */
record JournalRecord(Type type, int shard, long index, long term, ByteBuffer payload) {
  static final int HEADER_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES + Integer.BYTES;

  private static final Type[] TYPES = Type.values();

  /** The ordinal is the stored type code. */
  enum Type {
    /** The entry at (index, term). */
    ENTRY,
    /**
     * The log now ends at (index, term); if it did not hold that position, it also starts there.
     */
    REWIND,
    /** The promised term, with the accepted configuration version in place of the index. */
    PROMISE,
    /** No change: a write that measures an idle disk, or the padding of a compacted block. */
    PROBE,
    /** The node's {@code ClusterRecord}, which replaces any earlier one. From format 3. */
    CLUSTER;
  }

  @SuppressWarnings("EnumOrdinal")
  static void writeHeader(
      ByteBuffer target, Type type, int shard, long index, long term, int payloadLength) {
    target.put((byte) type.ordinal()).putInt(shard).putLong(index).putLong(term);
    target.putInt(payloadLength);
  }

  /** Consumes one record of a frame whose checksum has been verified. */
  static JournalRecord read(ByteBuffer source) {
    Type type = TYPES[source.get()];
    int shard = source.getInt();
    long index = source.getLong();
    long term = source.getLong();
    int payloadLength = source.getInt();
    ByteBuffer payload = source.slice(source.position(), payloadLength);
    source.position(source.position() + payloadLength);
    return new JournalRecord(type, shard, index, term, payload);
  }
}
