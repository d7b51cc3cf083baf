package dev.lantern.replication.shard;

import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.EntryRange;
import java.util.function.Consumer;

/** Read access to what one store replica knows to be committed. Used on the shard's loop. */
public final class BackupSource {
  private final ShardContext context;
  private final StateMachine stateMachine;
  private final boolean isServingLeader;

  BackupSource(ShardContext context, StateMachine stateMachine, boolean isServingLeader) {
    this.isServingLeader = isServingLeader;
    this.context = context;
    this.stateMachine = stateMachine;
  }

  /** Any other replica, such as one that has restarted, knows only a part of what is committed. */
  public boolean isServingLeader() {
    return isServingLeader;
  }

  public SnapshotReader openSnapshot() {
    return stateMachine.openSnapshot();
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
