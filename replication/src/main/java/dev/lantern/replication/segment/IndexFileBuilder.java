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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Collects the keys and the deferrable entries that consecutive deltas create, until they fill one
 * index file. Until then each delta carries its own part as a recent file.
 */
final class IndexFileBuilder {
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  private final long startIndex;
  private final int maxKeyCount;

  // These three are used on the loop.
  private final Set<ByteString> createdKeys = new HashSet<>();
  private int keyCount;
  private long entryBytes;

  // These two are used on the storage's thread.
  private final TableChanges.Builder collected = TableChanges.newBuilder();
  private final Map<ByteString, ByteString> valuesByKey = new LinkedHashMap<>();

  IndexFileBuilder(long startIndex, int maxKeyCount) {
    this.startIndex = startIndex;
    this.maxKeyCount = maxKeyCount;
  }

  void recordKey() {
    keyCount++;
  }

  void recordEntry(ByteString key, int valueBytes) {
    createdKeys.add(key);
    entryBytes += key.size() + valueBytes;
  }

  /**
   * Returns whether the entry was created within this file, which then takes its new values too.
   */
  boolean containsEntry(ByteString key) {
    return createdKeys.contains(key);
  }

  boolean isFull() {
    return keyCount >= maxKeyCount || entryBytes >= MAX_ENTRY_BYTES;
  }

  /**
   * Adds {@code changes} to {@code delta}, and the content of the new file to {@code files}. Called
   * on the storage's thread. {@code isLast} completes the index file.
   */
  void addChanges(
      TableChanges changes, boolean isLast, Delta.Builder delta, Map<String, ByteString> files) {
    collected
        .addAllIndexHashes(changes.getIndexHashesList())
        .addAllIndexSequences(changes.getIndexSequencesList());
    for (int index = 0; index < changes.getKeysCount(); index++) {
      valuesByKey.put(changes.getKeys(index), changes.getValues(index));
    }
    if (isLast) {
      collected.addAllKeys(valuesByKey.keySet()).addAllValues(valuesByKey.values());
      ByteString content = DeltaFormat.encodeFile(collected.build());
      IndexFile file = describeFile(content, delta.getEnd().getIndex());
      delta.addIndexFiles(file).addSegments(IndexFiles.describeFile(file));
      files.put(IndexFiles.describeFile(file).getName(), content);
    } else if (changes.getSerializedSize() > 0) {
      ByteString content = DeltaFormat.encodeFile(changes);
      DeltaFile.Builder recent =
          DeltaFormat.describeFile("recent", delta.getStart().getIndex(), delta, content);
      delta.addRecentFiles(recent);
      files.put(recent.getFile().getName(), content);
    }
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
