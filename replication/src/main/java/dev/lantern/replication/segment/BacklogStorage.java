package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.KeyAnswer;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.shard.Backlog;
import dev.lantern.replication.shard.DeltaFormat;
import dev.lantern.replication.shard.IndexFiles;
import dev.lantern.replication.shard.MissingSegmentException;
import dev.lantern.replication.storage.ForwardingShardStorage;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The hot storage of a replica that may have skipped index files. A key or an entry that may be in
 * one of them is never reported as absent.
 *
 * <p>The files are rows of the general table, so a checkpoint has either a file's row or its
 * content. Those rows differ between replicas, and no delta or snapshot has them.
 */
final class BacklogStorage extends ForwardingShardStorage implements Backlog {
  private static final byte KEY_PREFIX = 0x3D;
  private static final byte FILE_ROW = 0;

  /** Marks a deferrable entry that was deleted before its file was imported. */
  private static final byte DELETION_ROW = 1;

  private static final int MAX_ANSWER_COUNT = 1 << 16;
  private static final int MAX_DEMANDED_HASH_COUNT = 1 << 12;

  private final ShardStorage storage;

  /** Oldest first. */
  private final SequencedMap<Long, IndexFile> filesById = new LinkedHashMap<>();

  /** The first bytes of the files' entries. */
  private final BitSet entryPrefixes = new BitSet();

  private final SequencedMap<Long, List<Long>> candidateIdsByHash = new LinkedHashMap<>();
  private final Set<Long> demandedHashes = new LinkedHashSet<>();
  private final Set<IndexFile> demandedFiles = new LinkedHashSet<>();
  private Runnable demandListener = () -> {};
  private Consumer<Predicate<MissingSegmentException>> readResumer = _ -> {};
  private long lastSequence;
  private boolean hasDeletions;
  private boolean isComplete;
  private boolean isStopped;

  BacklogStorage(ShardStorage storage) {
    super(storage);
    this.storage = storage;
    scanRows(
        FILE_ROW,
        (_, value) -> {
          registerFile(
              MessageTypes.parseMessage(
                  IndexFile.getDefaultInstance(), UnsafeByteOperations.unsafeWrap(value)));
          return true;
        });
    scanRows(
        DELETION_ROW,
        (_, _) -> {
          hasDeletions = true;
          return false;
        });
    isComplete = filesById.isEmpty();
  }

  @Override
  public long findIndexEntry(long hash) {
    return findIndexEntryAfter(hash, NO_SEQUENCE);
  }

  @Override
  public long findIndexEntryAfter(long hash, long earlierSequence) {
    long sequence = storage.findIndexEntry(hash);
    if (sequence == NO_SEQUENCE && earlierSequence < lastSequence) {
      requireAbsence(hash);
    }
    return sequence;
  }

  /** Throws unless a log replica has answered that no missing file has {@code hash}. */
  private void requireAbsence(long hash) {
    List<Long> candidateIds = candidateIdsByHash.get(hash);
    if (candidateIds == null) {
      if (demandedHashes.size() < MAX_DEMANDED_HASH_COUNT && demandedHashes.add(hash)) {
        demandListener.run();
      }
      throw MissingSegmentException.createForHash(hash);
    }
    for (long id : candidateIds) {
      if (filesById.get(id) instanceof IndexFile file) {
        throw demandFile(file);
      }
    }
  }

  @Override
  public byte @Nullable [] findEntry(byte[] key) {
    byte[] value = storage.findEntry(key);
    if (value == null && mayBeMissing(key)) {
      requireAbsence(IndexFiles.hashEntryKey(UnsafeByteOperations.unsafeWrap(key)));
    }
    return value;
  }

  @Override
  public void scanEntries(byte[] fromKey, byte[] toKey, boolean isReversed, EntryVisitor visitor) {
    if (!filesById.isEmpty() && findOverlappingFile(fromKey, toKey) instanceof IndexFile file) {
      throw demandFile(file);
    }
    storage.scanEntries(fromKey, toKey, isReversed, visitor);
  }

  @Override
  public void deleteEntry(byte[] key) {
    storage.deleteEntry(key);
    if (entryPrefixes.get(Byte.toUnsignedInt(key[0]))) {
      hasDeletions = true;
      storage.putEntry(createDeletionKey(key), new byte[0]);
    }
  }

  @Override
  public boolean isComplete() {
    return isComplete;
  }

  @Override
  public Collection<IndexFile> getFiles() {
    return filesById.sequencedValues().reversed();
  }

  @Override
  public Collection<IndexFile> getDemandedFiles() {
    return demandedFiles;
  }

  @Override
  public List<Long> takeDemandedHashes() {
    List<Long> hashes = List.copyOf(demandedHashes);
    demandedHashes.clear();
    return hashes;
  }

  @Override
  public void setDemandListener(Runnable listener) {
    demandListener = listener;
  }

  @Override
  public void recordAnswer(KeyAnswer answer) {
    Map<Long, List<Long>> candidates = new HashMap<>();
    for (int index = 0; index < answer.getCandidateHashesCount(); index++) {
      candidates
          .computeIfAbsent(answer.getCandidateHashes(index), _ -> new ArrayList<>())
          .add(answer.getCandidateFileIds(index));
    }
    Set<Long> answeredHashes = new HashSet<>();
    for (long hash : answer.getHashesList()) {
      if (candidateIdsByHash.putIfAbsent(hash, candidates.getOrDefault(hash, List.of())) == null) {
        answeredHashes.add(hash);
      }
    }
    while (candidateIdsByHash.size() > MAX_ANSWER_COUNT) {
      candidateIdsByHash.pollFirstEntry();
    }
    if (!answeredHashes.isEmpty()) {
      readResumer.accept(cause -> cause.awaitsAnyHash(answeredHashes));
    }
  }

  @Override
  public void resumeReads() {
    readResumer.accept(cause -> cause.findEndSequence().isEmpty());
  }

  @Override
  public void importFile(IndexFile file, ByteString content, Consumer<Boolean> onImported) {
    getSegmentFiles()
        .computeInBackground(
            () ->
                Optional.of(content)
                    .filter(bytes -> IndexFiles.computeId(bytes) == file.getId())
                    .map(bytes -> DeltaFormat.decodeFile(TableChanges.getDefaultInstance(), bytes)),
            changes -> {
              if (!isStopped) {
                changes.ifPresent(verified -> completeFile(file, verified));
                onImported.accept(changes.isPresent());
              }
            });
  }

  @Override
  public void markComplete() {
    isComplete = true;
  }

  /** Sets the callback that repeats the reads whose exception satisfies its argument. */
  void setReadResumer(Consumer<Predicate<MissingSegmentException>> resumer) {
    readResumer = resumer;
  }

  /** Ends the imports, before the state is replaced or closed. */
  void stop() {
    isStopped = true;
  }

  /** Adds a file of a delta that is being installed. No part of its range has been applied. */
  void addFile(IndexFile file) {
    storage.putEntry(createFileKey(file), file.toByteArray());
    registerFile(file);
  }

  /** Returns whether no value of {@code key} is here or in a missing file, as far as is known. */
  boolean isKnownAbsent(byte[] key) {
    return storage.findEntry(key) == null && !mayBeMissing(key);
  }

  /** {@code isPartlyApplied} tells that the storage may have some of the keys already. */
  void writeKeys(TableChanges changes, boolean isPartlyApplied) {
    for (int index = 0; index < changes.getIndexHashesCount(); index++) {
      long hash = changes.getIndexHashes(index);
      if (!isPartlyApplied || storage.findIndexEntry(hash) == NO_SEQUENCE) {
        storage.putIndexEntry(hash, changes.getIndexSequences(index));
      }
    }
  }

  private void registerFile(IndexFile file) {
    filesById.put(file.getId(), file);
    lastSequence = Math.max(lastSequence, file.getLastSequence());
    file.getFirstKeysList().forEach(key -> entryPrefixes.set(Byte.toUnsignedInt(key.byteAt(0))));
  }

  private void completeFile(IndexFile file, TableChanges changes) {
    if (filesById.remove(file.getId()) == null) {
      return;
    }
    demandedFiles.remove(file);
    writeKeys(changes, false);
    for (int index = 0; index < changes.getKeysCount(); index++) {
      // A file has only the first value of an entry, so a stored one is newer.
      byte[] key = changes.getKeys(index).toByteArray();
      if (storage.findEntry(key) == null
          && (!hasDeletions || storage.findEntry(createDeletionKey(key)) == null)) {
        storage.putEntry(key, changes.getValues(index).toByteArray());
      }
    }
    storage.deleteEntry(createFileKey(file));
    lastSequence =
        filesById.values().stream().mapToLong(IndexFile::getLastSequence).max().orElse(0);
    if (filesById.isEmpty()) {
      entryPrefixes.clear();
      candidateIdsByHash.clear();
      List<byte[]> deletionKeys = new ArrayList<>();
      scanRows(DELETION_ROW, (key, _) -> deletionKeys.add(key));
      deletionKeys.forEach(storage::deleteEntry);
    }
    resumeReads();
  }

  private boolean mayBeMissing(byte[] key) {
    return entryPrefixes.get(Byte.toUnsignedInt(key[0]))
        && findOverlappingFile(key, Arrays.copyOf(key, key.length + 1)) != null;
  }

  /** Returns the newest file that may have an entry with {@code fromKey <= key < toKey}. */
  private @Nullable IndexFile findOverlappingFile(byte[] fromKey, byte[] toKey) {
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    ByteString from = UnsafeByteOperations.unsafeWrap(fromKey);
    ByteString to = UnsafeByteOperations.unsafeWrap(toKey);
    for (IndexFile file : getFiles()) {
      for (int index = 0; index < file.getFirstKeysCount(); index++) {
        if (order.compare(from, file.getLastKeys(index)) <= 0
            && order.compare(file.getFirstKeys(index), to) < 0) {
          return file;
        }
      }
    }
    return null;
  }

  private MissingSegmentException demandFile(IndexFile file) {
    demandedFiles.add(file);
    return new MissingSegmentException(
        "The index file with endIndex=" + file.getEndIndex() + " is not imported");
  }

  private void scanRows(byte kind, EntryVisitor visitor) {
    storage.scanEntries(
        new byte[] {KEY_PREFIX, kind}, new byte[] {KEY_PREFIX, (byte) (kind + 1)}, false, visitor);
  }

  private static byte[] createFileKey(IndexFile file) {
    return ByteBuffer.allocate(2 + Long.BYTES)
        .put(KEY_PREFIX)
        .put(FILE_ROW)
        .putLong(file.getEndIndex())
        .array();
  }

  private static byte[] createDeletionKey(byte[] key) {
    return ByteBuffer.allocate(2 + key.length).put(KEY_PREFIX).put(DELETION_ROW).put(key).array();
  }
}
