package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.journal.EncodedEntries;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds committed entries to the state machine, in order and once. */
final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  private final ShardLog log;
  private final StateMachine stateMachine;
  private long appliedIndex;
  private long targetIndex;
  private boolean isReading;
  private boolean isInApplyLoop;
  private boolean isSuspended;
  private boolean isWaitingForSegment;

  /**
   * The entry whose read of missing history has caused a reload, and every segment that it read.
   */
  private long blockedIndex;

  private final Set<Long> blockingEnds = new TreeSet<>();
  private boolean needsAllHistory;
  private List<ByteString> waitingEntries = List.of();
  private Runnable onReloading = () -> {};
  private Runnable onApplied = () -> {};

  Applier(ShardLog log, StateMachine stateMachine) {
    this.log = log;
    this.stateMachine = stateMachine;
    adoptCheckpoint();
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether the entries that follow the state machine's position were trimmed. */
  boolean needsSnapshot() {
    return appliedIndex < log.getStart().getIndex();
  }

  /** Returns whether the state has wrong records, so that it must neither lead nor be copied. */
  boolean hasDiverged() {
    return findHistory().filter(History::hasDiverged).isPresent();
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /** Returns the segments of the state, unless that is being replaced. */
  Optional<History> findHistory() {
    return isSuspended ? Optional.empty() : stateMachine.findHistory();
  }

  /** Returns whether the state is loaded, can follow the log, and lacks no segment (R8). */
  boolean hasAllHistory() {
    return !isSuspended
        && !needsSnapshot()
        && !hasDiverged()
        && findHistory().filter(History::hasMissingSegments).isEmpty();
  }

  /** Returns the index files that the loaded state lacks, if it or its checkpoint lacks any. */
  Optional<Backlog> findBacklog() {
    return findHistory().map(History::getBacklog).filter(backlog -> !backlog.isComplete());
  }

  boolean isWaitingForSegment() {
    return isWaitingForSegment;
  }

  /** Sets the callback that runs before the applied state falls back to its checkpoint. */
  void setReloadListener(Runnable listener) {
    onReloading = listener;
  }

  /**
   * Called on each tick. Requests what the waiting entries read, so that their round trips overlap.
   */
  void prefetchHistory() {
    if (isWaitingForSegment && findHistory().orElse(null) instanceof History history) {
      for (ByteString entry : waitingEntries) {
        var _ = history.canApply(EncodedEntries.decodeEntry(entry).getCommandsList());
      }
    }
    waitingEntries = List.of();
    resumeAfterSegment();
  }

  void resumeAfterSegment() {
    if (isWaitingForSegment) {
      isWaitingForSegment = false;
      applyThrough(targetIndex);
    }
  }

  /** Sets the callback that runs after each batch of applied entries. */
  void setAppliedListener(Runnable listener) {
    onApplied = listener;
  }

  /** Applies nothing during {@link StateMachine#replaceState}, then continues from its result. */
  void replaceState(Consumer<Runnable> replacement, Runnable onReplaced) {
    suspend();
    stateMachine.replaceState(
        replacement,
        () -> {
          adoptCheckpoint();
          onReplaced.run();
        });
  }

  /** Stops applying, because the state machine is being replaced or closed. */
  void suspend() {
    isSuspended = true;
  }

  /** Continues from the checkpoint of a state machine that was just opened or installed. */
  private void adoptCheckpoint() {
    LogPosition checkpoint = stateMachine.getCheckpointPosition();
    appliedIndex = checkpoint.getIndex();
    isWaitingForSegment = false;
    isSuspended = false;
    if (!needsSnapshot() && !log.containsPosition(checkpoint)) {
      // Every committed entry of such a log precedes the checkpoint, so none is lost.
      log.markRebuiltStart(checkpoint.getIndex());
      log.resumeFromCheckpoint(checkpoint);
    }
  }

  void applyThrough(long commitIndex) {
    targetIndex = Math.max(targetIndex, commitIndex);
    if (isInApplyLoop) {
      return;
    }
    isInApplyLoop = true;
    while (appliedIndex < targetIndex
        && !isReading
        && !isSuspended
        && !isWaitingForSegment
        && !needsSnapshot()) {
      isReading = true;
      long fromIndex = appliedIndex + 1;
      log.readEntries(fromIndex, targetIndex, entries -> applyEntries(fromIndex, entries));
    }
    isInApplyLoop = false;
  }

  private void applyEntries(long fromIndex, List<ByteString> entries) {
    isReading = false;
    if (!isSuspended && fromIndex == appliedIndex + 1) {
      for (int index = 0; index < entries.size(); index++) {
        Entry entry = EncodedEntries.decodeEntry(entries.get(index));
        if (!findHistory().map(history -> canApply(history, entry)).orElse(true)) {
          isWaitingForSegment = true;
          waitingEntries = entries.subList(index, entries.size());
          break;
        }
        LogPosition position =
            LogPosition.newBuilder().setIndex(++appliedIndex).setTerm(entry.getTerm()).build();
        try {
          stateMachine.applyEntry(position, entry.getEpoch(), entry.getCommandsList());
        } catch (MissingSegmentException e) {
          reloadCheckpoint(e);
          return;
        }
      }
      onApplied.run();
    }
    applyThrough(targetIndex);
  }

  private boolean canApply(History history, Entry entry) {
    boolean isReadable = history.canApply(entry.getCommandsList());
    if (appliedIndex + 1 == blockedIndex) {
      isReadable &= !needsAllHistory || !history.hasMissingSegments();
      for (long endSequence : blockingEnds) {
        isReadable &= history.getSegmentCopies().requestSegment(endSequence);
      }
    }
    return isReadable;
  }

  /**
   * Applying cannot stop halfway. After a read that {@link History#canApply} did not foresee, the
   * state returns to its checkpoint, and the entry is applied again once that history is local.
   */
  private void reloadCheckpoint(MissingSegmentException cause) {
    LOG.warn("Reloading the checkpoint, because index={} needs history", appliedIndex, cause);
    if (blockedIndex != appliedIndex) {
      blockedIndex = appliedIndex;
      blockingEnds.clear();
      needsAllHistory = false;
    }
    cause.findEndSequence().ifPresentOrElse(blockingEnds::add, () -> needsAllHistory = true);
    appliedIndex--;
    onReloading.run();
    replaceState(stateMachine.getSnapshotFiles()::discardChanges, () -> applyThrough(targetIndex));
  }
}
