package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.journal.EncodedEntries;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Feeds committed entries to the state machine, in order and once. */
final class Applier {
  private final ShardLog log;
  private final StateMachine stateMachine;
  private long appliedIndex;
  private long targetIndex;
  private boolean isReading;
  private boolean isInApplyLoop;
  private boolean isSuspended;
  private boolean isWaitingForSegment;
  private boolean mayLackSegments;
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

  boolean isSuspended() {
    return isSuspended;
  }

  /** Returns the segments of the state, unless that is being replaced. */
  Optional<History> findHistory() {
    return isSuspended ? Optional.empty() : stateMachine.findHistory();
  }

  boolean hasMissingSegments() {
    return findHistory().filter(History::hasMissingSegments).isPresent();
  }

  boolean isWaitingForSegment() {
    return isWaitingForSegment;
  }

  /**
   * Lets this process apply the entries that read no missing segment. A restarted one waits for all
   * segments, so that a read which was not foreseen cannot halt it again and again.
   */
  void permitMissingSegments() {
    mayLackSegments = true;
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
      for (ByteString encoded : entries) {
        Entry entry = EncodedEntries.decodeEntry(encoded);
        if (hasMissingSegments()
            && !(mayLackSegments
                && findHistory().orElseThrow().canApply(entry.getCommandsList()))) {
          isWaitingForSegment = true;
          break;
        }
        LogPosition position =
            LogPosition.newBuilder().setIndex(++appliedIndex).setTerm(entry.getTerm()).build();
        stateMachine.applyEntry(position, entry.getEpoch(), entry.getCommandsList());
      }
      onApplied.run();
    }
    applyThrough(targetIndex);
  }
}
