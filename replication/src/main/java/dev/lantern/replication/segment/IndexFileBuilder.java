package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaFile;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.shard.DeltaFormat;
import dev.lantern.replication.shard.IndexFiles;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Collects the keys and immutable entries of consecutive deltas until they fill an index file.
 * Until then each delta carries its own part as a recent file. Used on the storage's background
 * thread.
 */
final class IndexFileBuilder {
  private static final int MAX_FILE_BYTES = 1 << 20;

  private final int maxKeyCount;
  private TableChanges.Builder collected = TableChanges.newBuilder();
  private long collectedBytes;
  private long startIndex;

  IndexFileBuilder(long startIndex, int maxKeyCount) {
    this.startIndex = startIndex;
    this.maxKeyCount = maxKeyCount;
  }

  /** Adds {@code changes} to {@code delta}, and the content of the new file to {@code files}. */
  void addChanges(TableChanges changes, Delta.Builder delta, Map<String, ByteString> files) {
    if (changes.getSerializedSize() == 0) {
      return;
    }
    collected.mergeFrom(changes);
    collectedBytes += changes.getSerializedSize();
    if (collected.getIndexHashesCount() < maxKeyCount && collectedBytes < MAX_FILE_BYTES) {
      ByteString content = DeltaFormat.encodeFile(changes);
      DeltaFile.Builder recent =
          DeltaFormat.describeFile("recent", delta.getStart().getIndex(), delta, content);
      delta.addRecentFiles(recent);
      files.put(recent.getFile().getName(), content);
      return;
    }
    ByteString content = DeltaFormat.encodeFile(collected.build());
    IndexFile file = describeFile(content, delta.getEnd().getIndex());
    delta.addIndexFiles(file).addSegments(IndexFiles.describeFile(file));
    files.put(IndexFiles.describeFile(file).getName(), content);
    collected = TableChanges.newBuilder();
    collectedBytes = 0;
    startIndex = file.getEndIndex();
  }

  private IndexFile describeFile(ByteString content, long endIndex) {
    IndexFile.Builder file =
        IndexFile.newBuilder()
            .setId(IndexFiles.computeId(content))
            .setByteCount(content.size())
            .setStartIndex(startIndex)
            .setEndIndex(endIndex)
            .setLastSequence(
                collected.getIndexSequencesList().stream().max(Long::compare).orElse(0L));
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    Map<Byte, List<ByteString>> keysByPrefix =
        collected.getKeysList().stream()
            .collect(
                Collectors.groupingBy(key -> key.byteAt(0), TreeMap::new, Collectors.toList()));
    for (List<ByteString> keys : keysByPrefix.values()) {
      file.addFirstKeys(Collections.min(keys, order)).addLastKeys(Collections.max(keys, order));
    }
    return file.build();
  }
}
