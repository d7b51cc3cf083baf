package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.segment.SegmentedHistory;
import dev.lantern.replication.shard.History;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.simulation.check.InvariantViolation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Stands in for the system shard with a steady stream of commands, each of which names the digest
 * of all commands before it. A replica with a lost, repeated or reordered command, or with a wrong
 * snapshot, fails on its next one. Unlike payments, it needs no lease to make progress.
 */
final class HashChainState implements CheckpointedStateMachine.State {

  private static final int COMMAND_BYTES = 2 * Long.BYTES;

  private final Scheduler scheduler;
  private final long proposalPeriodNanos;
  private final SegmentedHistory history;
  private Cancellable proposalTimer = () -> {};
  private long appliedDigest;
  private long proposedDigest;

  HashChainState(
      Scheduler scheduler,
      ShardStorage storage,
      SimulatedCluster.Purpose purpose,
      ByteString image) {
    this.history = SegmentedHistory.createWithoutRecords(scheduler, storage, this::captureImage);
    this.proposalPeriodNanos =
        TimeUnit.MILLISECONDS.toNanos(purpose == SimulatedCluster.Purpose.REPLICATION ? 35 : 2_000);
    this.scheduler = scheduler;
    this.appliedDigest = image.isEmpty() ? 0 : image.asReadOnlyByteBuffer().getLong();
  }

  @Override
  public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
    for (ByteString command : commands) {
      ByteBuffer digests = command.asReadOnlyByteBuffer();
      if (digests.getLong() != appliedDigest) {
        throw new InvariantViolation("replicas have equal state", "index=" + position.getIndex());
      }
      appliedDigest = digests.getLong();
    }
  }

  @Override
  public void startLeading(Leadership leadership) {
    proposedDigest = appliedDigest;
    proposalTimer =
        scheduler.schedulePeriodically(proposalPeriodNanos, () -> proposeCommand(leadership));
  }

  @Override
  public Optional<History> findHistory() {
    return Optional.of(history);
  }

  @Override
  public void close() {
    history.getStorage().stop();
  }

  @Override
  public void stopLeading() {
    proposalTimer.cancel();
  }

  @Override
  public Supplier<ByteString> captureImage() {
    ByteString image =
        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(appliedDigest).flip());
    return () -> image;
  }

  private void proposeCommand(Leadership leadership) {
    ByteBuffer command = ByteBuffer.allocate(COMMAND_BYTES).putLong(proposedDigest);
    proposedDigest = scheduler.getRandom().nextLong();
    leadership.proposeCommand(ByteString.copyFrom(command.putLong(proposedDigest).flip()));
  }
}
