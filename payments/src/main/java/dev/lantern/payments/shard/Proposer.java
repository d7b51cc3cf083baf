package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stamps and proposes one term's commands, and pairs each with its callback when it commits. */
final class Proposer {
  /** Runs right after a command is applied. */
  @FunctionalInterface
  interface Callback {
    /** Receives the operation that the command created or concerned, if any. */
    void handleApplied(@Nullable Operation operation);
  }

  record Proposal(ShardCommand command, Callback callback) {}

  private final Scheduler scheduler;
  private final Leadership leadership;
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private @Nullable Consumer<ShardCommand> observer;
  private long proposedCount;
  private long baseTimeMs;
  private long baseNanos;

  Proposer(Scheduler scheduler, Leadership leadership, long journalTimeMs) {
    this.scheduler = scheduler;
    this.leadership = leadership;
    this.baseTimeMs = journalTimeMs;
    this.baseNanos = scheduler.getMonotonicNanos();
  }

  void proposeCommand(ShardCommand.Builder builder, Callback callback) {
    ShardCommand command =
        builder
            .setTimeMs(readJournalClock())
            .setFormatVersion(leadership.getClusterView().getFormatVersion())
            .build();
    if (observer != null) {
      observer.accept(command);
    }
    proposedCount++;
    proposals.add(new Proposal(command, callback));
    leadership.proposeCommand(command.toByteString());
  }

  /** Passes each later proposal to {@code newObserver}, in place of the previous observer. */
  void setObserver(@Nullable Consumer<ShardCommand> newObserver) {
    observer = newObserver;
  }

  long getProposedCount() {
    return proposedCount;
  }

  long getAppliedCount() {
    return proposedCount - proposals.size();
  }

  /** Moves the journal clock forward to {@code timeMs}, unless it is already later. */
  void advanceJournalClock(long timeMs) {
    if (readJournalClock() < timeMs) {
      baseTimeMs = timeMs;
      baseNanos = scheduler.getMonotonicNanos();
    }
  }

  /** Returns the commands of the {@code commandCount} oldest proposals. */
  List<ShardCommand> peekCommands(int commandCount) {
    List<ShardCommand> commands = new ArrayList<>(commandCount);
    Iterator<Proposal> iterator = proposals.iterator();
    while (commands.size() < commandCount) {
      commands.add(iterator.next().command());
    }
    return commands;
  }

  /** Returns the oldest proposal, which is the next command that the journal applies. */
  Proposal takeProposal() {
    return proposals.remove();
  }

  /**
   * Returns the wall clock, unless that is behind the journal. Journal time then runs 10% slow
   * until the wall clock has caught up. It never goes back, and stays close to real time for a
   * while, which matters because acquirers decline requests that look old.
   */
  long readJournalClock() {
    long nowNanos = scheduler.getMonotonicNanos();
    long slewedTimeMs = baseTimeMs + TimeUnit.NANOSECONDS.toMillis(nowNanos - baseNanos) * 9 / 10;
    long wallClockMs = scheduler.getWallClockMillis();
    if (wallClockMs <= slewedTimeMs) {
      return slewedTimeMs;
    }
    baseTimeMs = wallClockMs;
    baseNanos = nowNanos;
    return wallClockMs;
  }
}
