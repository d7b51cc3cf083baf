package dev.lantern.replication.consensus;

import com.google.protobuf.ByteString;
import dev.lantern.common.Checksums;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.WitnessRecord;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The witness file: magic, format version, a {@link WitnessRecord}, and a CRC-32C of all three. */
public final class RecordFormat {
  private static final int MAGIC = 0x4C4E5753; // "LNWS"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private RecordFormat() {}

  /** Returns the file content for {@code record}. */
  public static ByteString encodeRecord(WitnessRecord record) {
    byte[] payload = record.toByteArray();
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
    buffer.putInt(MAGIC).putInt(VERSION).put(payload);
    buffer.putInt(Checksums.computeCrc32c(buffer.slice(0, buffer.position())));
    return ByteString.copyFrom(buffer.array());
  }

  /**
   * Returns the record in {@code content}, or nothing if it is corrupt.
   *
   * @throws IllegalStateException if an intact file has an unknown format version
   */
  public static Optional<WitnessRecord> decodeRecord(ByteString content) {
    ByteBuffer buffer = content.asReadOnlyByteBuffer().slice();
    int checksumOffset = content.size() - Integer.BYTES;
    if (checksumOffset < HEADER_BYTES
        || buffer.getInt(0) != MAGIC
        || buffer.getInt(checksumOffset)
            != Checksums.computeCrc32c(buffer.slice(0, checksumOffset))) {
      return Optional.empty();
    }
    int version = buffer.getInt(Integer.BYTES);
    if (version != VERSION) {
      throw new IllegalStateException(
          "Cannot read the witness file: version=" + version + ", supportedVersion=" + VERSION);
    }
    return Optional.of(
        MessageTypes.parseMessage(
            WitnessRecord.getDefaultInstance(), content.substring(HEADER_BYTES, checksumOffset)));
  }
}
