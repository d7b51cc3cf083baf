package dev.lantern.replication.shard;

import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.EntryRange;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Read access to what one store or log replica knows to be committed. Used on the shard's loop. */
public final class BackupSource {
  private final ShardContext context;
  private final @Nullable Applier applier;
  private final @Nullable Leader servingLeader;
  private final List<Adoption> adoptions;

  BackupSource(
      ShardContext context,
      @Nullable Applier applier,
      @Nullable Leader servingLeader,
      List<Adoption> adoptions) {
    this.adoptions = adoptions;
    this.servingLeader = servingLeader;
    this.context = context;
    this.applier = applier;
  }

  /** Any other replica, such as one that has restarted, knows only a part of what is committed. */
  public boolean isServingLeader() {
    return servingLeader != null;
  }

  /** Returns the shard's completed adoptions of survivors, each of which can have lost entries. */
  public List<Adoption> getAdoptions() {
    return adoptions;
  }

  /**
   * Answers the requests that wait until the archive has an entry through {@code index}. {@code
   * onWaiter} runs at most once, when a request waits for a later entry. A follower does nothing.
   */
  public void reportArchivedIndex(long index, Runnable onWaiter) {
    if (servingLeader != null) {
      servingLeader.getArchiveWaiters().recordArchivedIndex(index, onWaiter);
    }
  }

  /**
   * Returns nothing on a log replica, while the state is replaced or has diverged, and while its
   * checkpoint lacks an index file, which a restored store could never import.
   */
  public Optional<SnapshotReader> openSnapshot() {
    return Optional.ofNullable(applier)
        .filter(it -> !it.isSuspended() && !it.hasDiverged() && it.findBacklog().isEmpty())
        .map(it -> it.getStateMachine().openSnapshot());
  }

  /** Returns the segments that a snapshot leaves out, if a state is loaded. */
  public Optional<SegmentCopies> findSegments() {
    return Optional.ofNullable(applier)
        .flatMap(Applier::findHistory)
        .map(History::getSegmentCopies);
  }

  /**
   * Reads a bounded number of the committed entries after {@code afterIndex}. The range starts
   * later if those were trimmed, and earlier, with no entries, if this replica is behind.
   */
  public void readEntries(long afterIndex, Consumer<EntryRange> onRead) {
    ShardLog log = context.log();
    long commitIndex = context.replicatedLog().getCommitIndex();
    long previousIndex = Math.clamp(afterIndex, log.getStart().getIndex(), commitIndex);
    EntryRange.Builder range =
        EntryRange.newBuilder()
            .setPrevious(log.getPositionAt(previousIndex))
            .setCommitIndex(commitIndex);
    if (previousIndex == commitIndex) {
      onRead.accept(range.build());
    } else {
      log.readEntries(
          previousIndex + 1,
          commitIndex,
          entries -> onRead.accept(range.addAllEntries(entries).build()));
    }
  }
}
