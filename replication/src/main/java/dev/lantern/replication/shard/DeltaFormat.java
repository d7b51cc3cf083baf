package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.Checksums;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaFile;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.storage.SegmentFiles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The files of a delta: a message and its checksum. */
public final class DeltaFormat {
  private DeltaFormat() {}

  public static ByteString encodeFile(Message message) {
    byte[] content = message.toByteArray();
    byte[] file = Arrays.copyOf(content, content.length + Integer.BYTES);
    ByteBuffer.wrap(file).putInt(content.length, Checksums.computeCrc32c(content));
    return UnsafeByteOperations.unsafeWrap(file);
  }

  /** Decodes a file that {@link #isIntact} has accepted. */
  public static <M extends Message> M decodeFile(M prototype, ByteString file) {
    return MessageTypes.parseMessage(prototype, file.substring(0, file.size() - Integer.BYTES));
  }

  /** Names a file by its range. A journal index has one history on a log replica's disk. */
  public static DeltaFile.Builder describeFile(
      String kind, long startIndex, Delta.Builder delta, ByteString content) {
    String name =
        "%s-%d-%d-%d"
            .formatted(kind, startIndex, delta.getEnd().getIndex(), delta.getEnd().getTerm());
    return DeltaFile.newBuilder()
        .setStartIndex(startIndex)
        .setFile(SnapshotFile.newBuilder().setName(name).setByteCount(content.size()));
  }

  /** Verifies the checksums of a segment or of a delta's file, whichever {@code name} denotes. */
  static boolean isIntact(String name, ByteString file) {
    return name.endsWith(SegmentFiles.NAME_SUFFIX)
        ? SegmentFormat.isIntact(file.toByteArray())
        : isIntact(file);
  }

  static boolean isIntact(ByteString file) {
    int contentBytes = file.size() - Integer.BYTES;
    if (contentBytes < 0) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    file.substring(0, contentBytes).asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue()
        == file.substring(contentBytes).asReadOnlyByteBuffer().getInt();
  }

  /** Returns the files that every installation needs. */
  static List<SnapshotFile> listFiles(Delta delta) {
    return Stream.of(
            delta.getTableFilesList(), delta.getRecentFilesList(), delta.getRecordFilesList())
        .flatMap(List::stream)
        .map(DeltaFile::getFile)
        .toList();
  }

  static long countBytes(Delta delta) {
    return listFiles(delta).stream().mapToLong(SnapshotFile::getByteCount).sum();
  }

  /** Merges intact table files of consecutive ranges. A busy account then appears only once. */
  static ByteString mergeTableFiles(List<ByteString> files) {
    TableChanges.Builder merged = TableChanges.newBuilder();
    Map<ByteString, ByteString> valuesByKey = new LinkedHashMap<>();
    Set<ByteString> deletedKeys = new LinkedHashSet<>();
    for (ByteString file : files) {
      TableChanges changes = decodeFile(TableChanges.getDefaultInstance(), file);
      for (int index = 0; index < changes.getKeysCount(); index++) {
        valuesByKey.put(changes.getKeys(index), changes.getValues(index));
        deletedKeys.remove(changes.getKeys(index));
      }
      for (ByteString key : changes.getDeletedKeysList()) {
        valuesByKey.remove(key);
        deletedKeys.add(key);
      }
    }
    return encodeFile(
        merged
            .addAllKeys(valuesByKey.keySet())
            .addAllValues(valuesByKey.values())
            .addAllDeletedKeys(deletedKeys)
            .build());
  }
}
