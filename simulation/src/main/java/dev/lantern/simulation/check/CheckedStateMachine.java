package dev.lantern.simulation.check;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.History;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.StateMachine;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** Checks what replication promises to any {@link StateMachine}, and delegates to the real one. */
public final class CheckedStateMachine implements StateMachine {
  private static final long READ_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final StateMachine delegate;
  private final JournalChecker checker;
  private final Scheduler scheduler;
  private final Runnable onErased;
  private UnaryOperator<ByteString> commandRewriter = UnaryOperator.identity();
  private LongConsumer onApplied = _ -> {};
  private Cancellable readTimer = () -> {};
  private long appliedIndex;

  /** {@code onErased} runs when the replica is closed and its data is deleted. */
  public CheckedStateMachine(
      StateMachine delegate, JournalChecker checker, Scheduler scheduler, Runnable onErased) {
    this.delegate = delegate;
    this.checker = checker;
    this.scheduler = scheduler;
    this.onErased = onErased;
    this.appliedIndex = delegate.getCheckpointPosition().getIndex();
    checker.checkCheckpoint(delegate.getCheckpointPosition());
  }

  /** Applies each command as {@code rewriter} returns it, such as in an earlier format. */
  public CheckedStateMachine withCommandRewriter(UnaryOperator<ByteString> rewriter) {
    commandRewriter = rewriter;
    return this;
  }

  /** Passes the index of each applied entry to {@code listener}. */
  public CheckedStateMachine withAppliedListener(LongConsumer listener) {
    onApplied = listener;
    return this;
  }

  @Override
  public LogPosition getCheckpointPosition() {
    return delegate.getCheckpointPosition();
  }

  @Override
  public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
    if (position.getIndex() != ++appliedIndex) {
      throw new InvariantViolation(
          "entries are applied in order",
          "index=" + position.getIndex() + " expected=" + appliedIndex);
    }
    checker.checkAppliedEntry(position, epoch, commands);
    delegate.applyEntry(position, epoch, commands.stream().map(commandRewriter).toList());
    onApplied.accept(position.getIndex());
  }

  @Override
  public void requestCheckpoint(Runnable onDurable) {
    delegate.requestCheckpoint(onDurable);
  }

  @Override
  public void startLeading(Leadership leadership) {
    readTimer = scheduler.schedulePeriodically(READ_PERIOD_NANOS, () -> checkRead(leadership));
    delegate.startLeading(leadership);
  }

  @Override
  public void stopLeading() {
    readTimer.cancel();
    delegate.stopLeading();
  }

  @Override
  public Optional<History> findHistory() {
    return delegate.findHistory();
  }

  @Override
  public SnapshotFiles getSnapshotFiles() {
    return delegate.getSnapshotFiles();
  }

  @Override
  public void replaceState(Consumer<Runnable> replacement, Runnable onReplaced) {
    delegate.replaceState(
        replacement,
        () -> {
          checker.checkCheckpoint(delegate.getCheckpointPosition());
          appliedIndex = delegate.getCheckpointPosition().getIndex();
          onReplaced.run();
        });
  }

  @Override
  public SnapshotReader openSnapshot() {
    return delegate.openSnapshot();
  }

  @Override
  public void close(boolean deleteData) {
    delegate.close(deleteData);
    if (deleteData) {
      onErased.run();
    }
  }

  /** R7: a read that starts after a newer term has committed is never confirmed. */
  private void checkRead(Leadership leadership) {
    long committedTerm = checker.getCommittedTerm();
    leadership.confirmLeadership(() -> {
      if (committedTerm > leadership.getTerm()) {
        throw new InvariantViolation(
            "reads are current",
            "term=" + leadership.getTerm() + " committedTerm=" + committedTerm);
      }
    });
  }
}
