package dev.lantern.store.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.lantern.common.OperationException;
import dev.lantern.replication.journal.EncodedEntries;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SegmentRevision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backup files of one shard, named {@code CHAIN-INDEX.KIND}.
 *
 * <p>A chain is an unbroken run of entries, named by the index that precedes it. A new one starts
 * when the stores have trimmed entries that the archive lacks, or the archive has lost some. A
 * journal file holds the entries after its index, and a snapshot the state at its index.
 */
public final class ShardArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ShardArchive.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("(\\d{19})-(\\d{19})\\.(journal|snapshot)");

  /** What a restore yields. {@code highestEpoch} is that of the replayed entries, or 0. */
  public record Contents(LogPosition snapshot, LogPosition last, long highestEpoch) {}

  /** Receives a snapshot, and then the entries that follow it. */
  interface Visitor {
    default void startSnapshot(LogPosition position) {}

    /** The last chunk is empty. */
    default void visitChunk(ByteString chunk) {}

    /** Receives the snapshot's verified segments after its last chunk, newest first. */
    default void visitSegment(SegmentRevision segment, byte[] file) {}

    default void visitEntry(Entry entry) {}
  }

  record File(Path path, long chain, long index, boolean isSnapshot) {}

  private final int shard;
  private final Path directory;

  public ShardArchive(Path archiveDirectory, int shard) {
    this.shard = shard;
    this.directory = archiveDirectory.resolve("shard-" + shard);
  }

  /** Reads and checks everything that a restore would use. */
  public Contents verifyContents() throws IOException {
    return visitContents(new Visitor() {});
  }

  /** Returns when the archive could last restore every entry that the leader had committed. */
  public Optional<Instant> findLastSyncTime() throws IOException {
    return Files.exists(getSyncMarker())
        ? Optional.of(Files.getLastModifiedTime(getSyncMarker()).toInstant())
        : Optional.empty();
  }

  int getShard() {
    return shard;
  }

  Path getDirectory() {
    return directory;
  }

  Path getSyncMarker() {
    return directory.resolve("last-sync");
  }

  Path getPath(long chain, long index, boolean isSnapshot) {
    return directory.resolve(
        "%019d-%019d.%s".formatted(chain, index, isSnapshot ? "snapshot" : "journal"));
  }

  /** Returns the snapshots or the journal files, oldest first. */
  List<File> listFiles(boolean isSnapshot) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> FILE_NAME.matcher(path.getFileName().toString()))
          .filter(matcher -> matcher.matches())
          .map(this::parseName)
          .filter(file -> file.isSnapshot() == isSnapshot)
          .sorted(Comparator.comparing(File::path))
          .toList();
    }
  }

  /** Returns the journal files that can hold an entry after {@code index}, oldest first. */
  List<File> listJournalsAfter(long index) throws IOException {
    List<File> journals = listFiles(false);
    return IntStream.range(0, journals.size())
        .filter(i -> i + 1 == journals.size() || journals.get(i + 1).index() > index)
        .mapToObj(journals::get)
        .toList();
  }

  /** Visits the newest snapshot and every later entry, or throws if any of that is missing. */
  Contents visitContents(Visitor visitor) throws IOException {
    // Read first, because a running archiver advances it.
    long syncedIndex = readSyncedIndex();
    List<File> snapshots = listFiles(true);
    if (snapshots.isEmpty()) {
      throw new OperationException(directory + " has no complete snapshot");
    }
    LogPosition snapshot = visitSnapshot(snapshots.getLast().path(), visitor);
    Replay replay = new Replay(snapshot, visitor);
    for (File journal : listJournalsAfter(snapshot.getIndex())) {
      replay.visitJournal(journal);
    }
    if (replay.last.getIndex() < syncedIndex) {
      throw new OperationException(
          "Entries %d to %d were archived, but are missing or damaged. To give them up, delete %s"
              .formatted(replay.last.getIndex() + 1, syncedIndex, getSyncMarker()));
    }
    return new Contents(snapshot, replay.last, replay.highestEpoch);
  }

  /** Visits the ranges before any damage. A crash of the archiver can tear the end of a file. */
  static boolean visitRanges(File journal, Consumer<EntryRange> visitor) throws IOException {
    return RecordFile.visitRecords(journal.path(), record -> visitor.accept(record.getEntries()));
  }

  static LogPosition getLastPosition(EntryRange range) {
    return range.getEntriesCount() == 0
        ? range.getPrevious()
        : LogPosition.newBuilder()
            .setIndex(range.getPrevious().getIndex() + range.getEntriesCount())
            .setTerm(EncodedEntries.readTerm(range.getEntriesList().getLast()))
            .build();
  }

  /**
   * Returns an index that was durable in the archive, or 0. The marker is not written atomically.
   */
  private long readSyncedIndex() throws IOException {
    String text =
        Files.exists(getSyncMarker()) ? Files.readString(getSyncMarker(), ISO_8859_1) : "";
    return text.matches("\\d{1,18}\n") ? Long.parseLong(text.strip()) : 0;
  }

  private File parseName(MatchResult name) {
    return new File(
        directory.resolve(name.group()),
        Long.parseLong(name.group(1)),
        Long.parseLong(name.group(2)),
        name.group(3).equals("snapshot"));
  }

  /** Returns the segments that {@code snapshot} needs. It reads only the start of the file. */
  static List<SegmentRevision> listSegments(Path snapshot) throws IOException {
    List<SegmentRevision> segments = new ArrayList<>();
    AtomicBoolean isInList = new AtomicBoolean(true);
    RecordFile.visitRecords(
        snapshot,
        isInList::get,
        record ->
            isInList.set(
                record.hasSnapshotPosition()
                    || segments.addAll(ArchivedSegments.decodeList(record.getSnapshotChunk()))));
    return segments;
  }

  /** Reads all of {@code snapshot}, and passes the size of each record to {@code onRead}. */
  static boolean isSnapshotIntact(Path snapshot, LongConsumer onRead) throws IOException {
    AtomicBoolean hasLastChunk = new AtomicBoolean();
    RecordFile.visitRecords(
        snapshot,
        record -> {
          hasLastChunk.set(!record.hasSnapshotPosition() && record.getSnapshotChunk().isEmpty());
          onRead.accept(record.getSerializedSize());
        });
    return hasLastChunk.get();
  }

  private LogPosition visitSnapshot(Path file, Visitor visitor) throws IOException {
    List<SegmentRevision> segments = new ArrayList<>();
    AtomicReference<LogPosition> position = new AtomicReference<>();
    AtomicBoolean hasLastChunk = new AtomicBoolean();
    RecordFile.visitRecords(
        file,
        record -> {
          if (record.hasSnapshotPosition()) {
            position.set(record.getSnapshotPosition());
            visitor.startSnapshot(record.getSnapshotPosition());
          } else if (!segments.addAll(ArchivedSegments.decodeList(record.getSnapshotChunk()))) {
            hasLastChunk.set(record.getSnapshotChunk().isEmpty());
            visitor.visitChunk(record.getSnapshotChunk());
          }
        });
    LogPosition snapshotPosition = position.get();
    if (snapshotPosition == null || !hasLastChunk.get()) {
      throw new OperationException(
          file + " is damaged. Move it out of the archive to use the previous snapshot");
    }
    ArchivedSegments files = new ArchivedSegments(this);
    for (SegmentRevision segment : segments.reversed()) {
      visitor.visitSegment(segment, files.readSegment(segment));
    }
    return snapshotPosition;
  }

  private static final class Replay {
    private final Visitor visitor;
    private LogPosition last;
    private long highestEpoch;

    Replay(LogPosition snapshot, Visitor visitor) {
      this.last = snapshot;
      this.visitor = visitor;
    }

    void visitJournal(File journal) throws IOException {
      requireNoGap(journal, journal.index());
      if (!visitRanges(journal, range -> visitRange(journal, range))) {
        LOG.warn("{} is torn or damaged after index {}", journal.path(), last.getIndex());
      }
    }

    private void visitRange(File journal, EntryRange range) {
      long index = range.getPrevious().getIndex();
      requireNoGap(journal, index);
      requireSameHistory(journal, index, range.getPrevious().getTerm());
      for (ByteString encoded : range.getEntriesList()) {
        Entry entry = EncodedEntries.decodeEntry(encoded);
        highestEpoch = Math.max(highestEpoch, entry.getEpoch());
        requireSameHistory(journal, ++index, entry.getTerm());
        if (index > last.getIndex()) {
          last = LogPosition.newBuilder().setIndex(index).setTerm(entry.getTerm()).build();
          visitor.visitEntry(entry);
        }
      }
    }

    /** A snapshot from after an adoption of survivors can precede entries that the cluster lost. */
    private void requireSameHistory(File journal, long index, long term) {
      if (index == last.getIndex() && term != last.getTerm()) {
        throw new OperationException(
            ("Index %d has term %d in %s, but term %d in the snapshot. Move the newest snapshot out"
                    + " of the archive to use the previous one")
                .formatted(index, term, journal.path(), last.getTerm()));
      }
    }

    private void requireNoGap(File journal, long previousIndex) {
      if (previousIndex > last.getIndex()) {
        throw new OperationException(
            ("Entries %d to %d are missing or damaged before %s. To give up everything after them,"
                    + " move that file and the later journal files out of the archive")
                .formatted(last.getIndex() + 1, previousIndex, journal.path()));
      }
    }
  }
}
