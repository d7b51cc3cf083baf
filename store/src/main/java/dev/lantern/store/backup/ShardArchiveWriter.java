package dev.lantern.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SegmentRevision;
import dev.lantern.replication.shard.LogPositions;
import dev.lantern.store.proto.BackupRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Adds to a {@link ShardArchive}. One thread adds entries, and another may add snapshots. */
final class ShardArchiveWriter implements AutoCloseable {
  enum Progress {
    MORE_ENTRIES,
    UP_TO_DATE,
    /** The store has no more entries, but later ones may be committed. */
    NO_SERVING_LEADER
  }

  /** A store that states that it leads lacks archived entries: it is deposed, or has lost them. */
  static final class LeaderBehindException extends IOException {
    private static final long serialVersionUID = 1;

    LeaderBehindException(String message) {
      super(message);
    }
  }

  /** A node has none of the entries between the archive's last one and {@code startIndex}. */
  static final class GapException extends IOException {
    private static final long serialVersionUID = 1;

    final long startIndex;

    GapException(long startIndex) {
      super("The node's journal starts after index " + startIndex);
      this.startIndex = startIndex;
    }
  }

  /**
   * How a snapshot is stored.
   *
   * @param maxFileAge older files go even if they are among the two newest snapshots', because they
   *     can hold erased data
   */
  record SnapshotOptions(
      long bytesPerSecond, Duration maxFileAge, ArchivedSegments.Source segments) {}

  private static final long MAX_JOURNAL_FILE_BYTES = 64L << 20;
  private static final int RETAINED_SNAPSHOT_COUNT = 2;
  static final String LOST_ENTRIES_ADVICE =
      "The archive holds entries that the cluster has lost: keep it, and back up to a new directory";

  private final ShardArchive archive;
  private final SnapshotIntegrity integrity;
  private volatile long chain;
  private volatile boolean needsNewJournal;
  private long journalIndex;
  private LogPosition last = LogPosition.getDefaultInstance();
  private LastCommands lastCommands = LastCommands.NONE;
  private boolean hasLastReadSucceeded;
  private List<ShardArchive.File> knownJournals;
  private RecordFile.@Nullable Writer journal;

  /** Continues after the last intact entry. */
  ShardArchiveWriter(ShardArchive archive) throws IOException {
    this.archive = archive;
    this.integrity = new SnapshotIntegrity(archive);
    PrivateFiles.restrictDirectory(PrivateFiles.createDirectories(archive.getDirectory()));
    DurableFiles.syncPath(archive.getDirectory().resolve(".."));
    for (ShardArchive.File file : archive.listFiles(false).reversed()) {
      ShardArchive.visitRanges(file, range -> last = ShardArchive.getLastPosition(range));
      if (last.getIndex() > 0) {
        chain = file.chain();
        break;
      }
      Files.move(
          file.path(), Path.of(file.path() + ".damaged"), StandardCopyOption.REPLACE_EXISTING);
    }
    knownJournals = archive.listFiles(false);
    for (ShardArchive.File file : knownJournals.reversed()) {
      if (lastCommands.index() == 0) {
        ShardArchive.visitRanges(file, range -> lastCommands = lastCommands.advanceThrough(range));
      }
    }
    skipDamagedJournals();
  }

  int getShard() {
    return archive.getShard();
  }

  long getLastIndex() {
    return last.getIndex();
  }

  /**
   * Returns the index after which to read for {@link #appendEntries}. At first and after a failed
   * read, the store may belong to another cluster, so the read repeats an entry for a comparison.
   */
  long startRead() {
    boolean needsComparison = !hasLastReadSucceeded && lastCommands.index() > 0;
    hasLastReadSucceeded = false;
    return needsComparison ? lastCommands.index() - 1 : last.getIndex();
  }

  /**
   * Appends the ranges in {@code source} durably.
   *
   * @param isShardServing what the witnesses say, for a store that does not state whether it leads
   * @param maxStartIndex a gap up to this index starts a new chain, and any other throws
   */
  Progress appendEntries(InputStream source, boolean isShardServing, long maxStartIndex)
      throws IOException {
    Progress progress = Progress.MORE_ENTRIES;
    for (BackupRecord record; (record = BackupRecord.parseDelimitedFrom(source)) != null; ) {
      record.getAdoptionsList().forEach(this::requireNoAbandonedEntries);
      long startIndex = record.getEntries().getPrevious().getIndex();
      if (startIndex > Math.max(last.getIndex(), maxStartIndex)) {
        throw new GapException(startIndex);
      }
      appendRange(removeArchivedEntries(record));
      boolean isFromLeader = record.hasIsFromLeader() ? record.getIsFromLeader() : isShardServing;
      if (last.getIndex() < record.getEntries().getCommitIndex()) {
        progress = Progress.MORE_ENTRIES;
      } else {
        progress = isFromLeader ? Progress.UP_TO_DATE : Progress.NO_SERVING_LEADER;
      }
    }
    if (journal != null) {
      journal.syncRecords();
    }
    hasLastReadSucceeded = true;
    return progress;
  }

  /**
   * Records that the archive has caught up with the leader, unless a restore could not reach the
   * last entry because the current chain has no complete snapshot.
   */
  void recordSync() throws IOException {
    skipDeletedJournals();
    if (isRestorable()) {
      try (FileChannel marker = PrivateFiles.createFile(archive.getSyncMarker())) {
        marker.write(UTF_8.encode(last.getIndex() + "\n"));
      }
    }
  }

  /** Returns whether a snapshot, its segments and unbroken entries lead to the last entry. */
  boolean isRestorable() throws IOException {
    return findChainSnapshot().isPresent();
  }

  Optional<Instant> findLastSyncTime() throws IOException {
    return archive.findLastSyncTime();
  }

  /** Returns whether the current chain lacks a snapshot that is younger than {@code maxAge}. */
  boolean needsSnapshot(Duration maxAge) throws IOException {
    Optional<ShardArchive.File> snapshot = findChainSnapshot();
    if (snapshot.isEmpty()) {
      return true;
    }
    // A clock that was ahead leaves a time in the future, which must not postpone the renewal.
    Instant time = Files.getLastModifiedTime(snapshot.get().path()).toInstant();
    return Duration.between(time, Instant.now()).abs().compareTo(maxAge) >= 0;
  }

  /** Reads the files of the chain's snapshot, so that a damaged one makes a new snapshot due. */
  void verifySnapshot(long bytesPerSecond) throws IOException {
    if (findChainSnapshot().orElse(null) instanceof ShardArchive.File snapshot) {
      integrity.verifyFiles(
          snapshot.path(), byteCount -> pauseAfterCopy(byteCount, bytesPerSecond));
    }
  }

  /** Stores the snapshot in {@code source}, and deletes the files that it makes unnecessary. */
  LogPosition addSnapshot(InputStream source, SnapshotOptions options) throws IOException {
    long snapshotChain = chain;
    Path partialFile = archive.getDirectory().resolve("snapshot.partial");
    BackupRecord record = readRecord(source);
    LogPosition position = record.getSnapshotPosition();
    if (position.getIndex() < snapshotChain) {
      throw new IOException("The store's snapshot precedes the archived entries");
    }
    try (RecordFile.Writer file = new RecordFile.Writer(partialFile)) {
      file.appendRecord(record);
      do {
        record = readRecord(source);
        file.appendRecord(record);
        pauseAfterCopy(record.getSerializedSize(), options.bytesPerSecond());
      } while (!record.getSnapshotChunk().isEmpty());
    }
    ArchivedSegments segments = new ArchivedSegments(archive);
    for (SegmentRevision segment : ShardArchive.listSegments(partialFile)) {
      pauseAfterCopy(
          segments.copyIfOutdated(segment, options.segments()), options.bytesPerSecond());
    }
    DurableFiles.syncPath(archive.getDirectory());
    Files.move(
        partialFile,
        archive.getPath(snapshotChain, position.getIndex(), true),
        StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(archive.getDirectory());
    integrity.clearResults();
    needsNewJournal = true;
    deleteObsoleteFiles(Instant.now().minus(options.maxFileAge()));
    Set<String> names = new HashSet<>();
    for (ShardArchive.File snapshot : archive.listFiles(true)) {
      ShardArchive.listSegments(snapshot.path())
          .forEach(it -> names.add(ArchivedSegments.getName(it)));
    }
    segments.retainSegments(names);
    return position;
  }

  @Override
  public void close() throws IOException {
    RecordFile.Writer openJournal = journal;
    journal = null;
    if (openJournal != null) {
      openJournal.close();
    }
  }

  private Optional<ShardArchive.File> findChainSnapshot() throws IOException {
    Optional<ShardArchive.File> snapshot =
        archive.listFiles(true).reversed().stream().findFirst().filter(it -> it.index() >= chain);
    return snapshot.isPresent() && integrity.isComplete(snapshot.get().path())
        ? snapshot
        : Optional.empty();
  }

  /** Starts the chain after the last break in the entries that follow the newest snapshot. */
  private void skipDamagedJournals() throws IOException {
    List<ShardArchive.File> snapshots = archive.listFiles(true);
    if (snapshots.isEmpty()) {
      return;
    }
    long chainStart = Math.max(chain, snapshots.getLast().chain());
    AtomicLong endIndex = new AtomicLong(snapshots.getLast().index());
    for (ShardArchive.File file : archive.listJournalsAfter(endIndex.get())) {
      if (file.index() > endIndex.get()) {
        chainStart = Math.max(chainStart, file.index());
      }
      ShardArchive.visitRanges(
          file,
          range ->
              endIndex.accumulateAndGet(ShardArchive.getLastPosition(range).getIndex(), Math::max));
    }
    chain = chainStart;
  }

  /** Starts the chain after the last journal file that has disappeared since the previous call. */
  private void skipDeletedJournals() throws IOException {
    List<ShardArchive.File> journals = archive.listFiles(false);
    Set<ShardArchive.File> presentJournals = Set.copyOf(journals);
    for (int index = 0; index < knownJournals.size(); index++) {
      if (!presentJournals.contains(knownJournals.get(index))) {
        boolean isNewest = index + 1 == knownJournals.size();
        chain = Math.max(chain, isNewest ? last.getIndex() : knownJournals.get(index + 1).index());
        if (isNewest) {
          close();
        }
      }
    }
    knownJournals = journals;
  }

  /** A new chain would replace the entries, of which the archive can have the only copy. */
  private void requireNoAbandonedEntries(Adoption adoption) {
    if (LogPositions.isAbandoned(last, adoption)) {
      throw new OperationException(
          ("The cluster adopted a log that ends at index %d, but %s has index %d. "
                  + LOST_ENTRIES_ADVICE)
              .formatted(adoption.getEnd().getIndex(), archive.getDirectory(), last.getIndex()));
    }
  }

  private BackupRecord removeArchivedEntries(BackupRecord record) {
    EntryRange range = record.getEntries();
    if (lastCommands.differsFrom(range)) {
      throw new OperationException(
          ("Index %d has other commands in %s than in the cluster. The archive is another"
                  + " cluster's, or holds entries that this one has lost: keep it, and back up to a"
                  + " new directory")
              .formatted(lastCommands.index(), archive.getDirectory()));
    }
    int count =
        Math.clamp(last.getIndex() - range.getPrevious().getIndex(), 0, range.getEntriesCount());
    if (count == 0) {
      return record;
    }
    List<ByteString> entries = range.getEntriesList();
    EntryRange.Builder archived = range.toBuilder().clearEntries();
    archived.addAllEntries(entries.subList(0, count));
    return record.toBuilder()
        .setEntries(
            range.toBuilder()
                .setPrevious(ShardArchive.getLastPosition(archived.build()))
                .clearEntries()
                .addAllEntries(entries.subList(count, entries.size())))
        .build();
  }

  private void appendRange(BackupRecord record) throws IOException {
    EntryRange range = record.getEntries();
    LogPosition previous = range.getPrevious();
    if (previous.getIndex() < last.getIndex() && previous.getTerm() > last.getTerm()) {
      throw new OperationException(
          ("The cluster has committed term %d at index %d, but %s has term %d through index %d. "
                  + LOST_ENTRIES_ADVICE)
              .formatted(
                  previous.getTerm(),
                  previous.getIndex(),
                  archive.getDirectory(),
                  last.getTerm(),
                  last.getIndex()));
    }
    if (previous.getIndex() < last.getIndex() && range.getCommitIndex() >= last.getIndex()) {
      return;
    }
    if (previous.getIndex() < last.getIndex()) {
      String message =
          "The store has committed index %d, but the archive already has index %d"
              .formatted(range.getCommitIndex(), last.getIndex());
      throw record.getIsFromLeader()
          ? new LeaderBehindException(message)
          : new IOException(message);
    }
    if (previous.getIndex() == last.getIndex() && previous.getTerm() != last.getTerm()) {
      throw new OperationException(
          ("Index %d has term %d in %s, but term %d in the cluster. " + LOST_ENTRIES_ADVICE)
              .formatted(
                  last.getIndex(), last.getTerm(), archive.getDirectory(), previous.getTerm()));
    }
    boolean isNewChain = previous.getIndex() > last.getIndex();
    // A file can be deleted only once another follows it, also in an idle shard.
    boolean shouldRoll = needsNewJournal && last.getIndex() > journalIndex;
    needsNewJournal = false;
    if (!isNewChain && !shouldRoll && range.getEntriesCount() == 0) {
      return;
    }
    long rangeChain = isNewChain ? previous.getIndex() : chain;
    if (journal == null
        || isNewChain
        || shouldRoll
        || journal.getByteCount() > MAX_JOURNAL_FILE_BYTES) {
      close();
      journalIndex = previous.getIndex();
      journal = new RecordFile.Writer(archive.getPath(rangeChain, previous.getIndex(), false));
      DurableFiles.syncPath(archive.getDirectory());
    }
    try {
      journal.appendRecord(record);
    } catch (IOException e) {
      // Readers stop at a partial record, so the next attempt needs a new file.
      close();
      throw e;
    }
    chain = rangeChain;
    lastCommands = lastCommands.advanceThrough(range);
    last = ShardArchive.getLastPosition(range);
  }

  private void deleteObsoleteFiles(Instant expiryTime) throws IOException {
    List<ShardArchive.File> snapshots = archive.listFiles(true);
    int obsoleteCount = Math.max(0, snapshots.size() - RETAINED_SNAPSHOT_COUNT);
    if (obsoleteCount + 1 < snapshots.size()
        && precedesTime(snapshots.get(obsoleteCount), expiryTime)) {
      obsoleteCount++;
    }
    for (ShardArchive.File snapshot : snapshots.subList(0, obsoleteCount)) {
      Files.delete(snapshot.path());
    }
    long oldestIndex = snapshots.get(obsoleteCount).index();
    List<ShardArchive.File> journals = archive.listFiles(false);
    for (int index = 1; index < journals.size(); index++) {
      long endIndex = journals.get(index).index();
      if (endIndex < oldestIndex
          || (endIndex == oldestIndex && precedesTime(journals.get(index - 1), expiryTime))) {
        Files.delete(journals.get(index - 1).path());
      }
    }
  }

  private static boolean precedesTime(ShardArchive.File file, Instant time) throws IOException {
    return Files.getLastModifiedTime(file.path()).toInstant().isBefore(time);
  }

  private static void pauseAfterCopy(long byteCount, long bytesPerSecond) {
    LockSupport.parkNanos(byteCount * 1_000_000_000L / bytesPerSecond);
  }

  private static BackupRecord readRecord(InputStream source) throws IOException {
    BackupRecord record = BackupRecord.parseDelimitedFrom(source);
    if (record == null) {
      throw new IOException("The snapshot ended early");
    }
    return record;
  }
}
