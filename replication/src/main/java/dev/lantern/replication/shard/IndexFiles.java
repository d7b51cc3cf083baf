package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.security.Sha256;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.SnapshotFile;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Names an index file by its content, so that every replica's copy is interchangeable. */
public final class IndexFiles {
  private static final String NAME_SUFFIX = ".index";
  private static final int ID_DIGIT_COUNT = 16;

  private static final long FNV_OFFSET_BASIS = 0xCBF2_9CE4_8422_2325L;
  private static final long FNV_PRIME = 0x100_0000_01B3L;

  private IndexFiles() {}

  /** Returns the hash under which a filter has an entry. A collision only costs a download. */
  public static long hashEntryKey(ByteString key) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < key.size(); index++) {
      hash = (hash ^ Byte.toUnsignedInt(key.byteAt(index))) * FNV_PRIME;
    }
    return hash;
  }

  public static long computeId(ByteString content) {
    MessageDigest digest = Sha256.createDigest();
    content.asReadOnlyByteBufferList().forEach(digest::update);
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  public static SnapshotFile describeFile(IndexFile file) {
    return SnapshotFile.newBuilder()
        .setName(HexFormat.of().toHexDigits(file.getId()) + "-" + file.getEndIndex() + NAME_SUFFIX)
        .setByteCount(file.getByteCount())
        .build();
  }

  public static boolean isIndexFile(String name) {
    return name.endsWith(NAME_SUFFIX);
  }

  static long parseId(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, ID_DIGIT_COUNT);
  }

  static long parseEndIndex(String name) {
    return Long.parseLong(name, ID_DIGIT_COUNT + 1, name.length() - NAME_SUFFIX.length(), 10);
  }
}
