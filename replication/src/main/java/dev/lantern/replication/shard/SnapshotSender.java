package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotChunk;
import dev.lantern.replication.proto.SnapshotResult;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one snapshot as rows, with one chunk outstanding at a time. Release 0.1.0 knows no other
 * transfer, so a leader uses this one while the cluster's format is not current.
 *
 * <p>After each chunk it pauses in proportion to the time that the two stores spent on it. A
 * rebuild thus slows down when either is busy, and leaves both enough for live traffic.
 */
final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int FIRST_RETRANSMIT_TICKS = 20;
  private static final int MAX_RETRANSMIT_TICKS = 320;
  private static final int PAUSE_FACTOR = 3;
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ShardContext context;
  private final String node;
  private final SnapshotReader reader;
  private final long transferId;
  private long sequence;
  private @Nullable ByteString chunk;
  private int ticksUntilSend;

  /** Doubles with each send of one chunk, so that a slow link or disk gets few duplicates. */
  private int retransmitTicks;

  private boolean isClosed;
  private long sentNanos;
  private long pauseEndNanos;

  /** The shortest time from one chunk's send until the next was ready: about one round trip. */
  private long shortestCycleNanos = Long.MAX_VALUE;

  SnapshotSender(ShardContext context, String node, SnapshotReader reader) {
    this.context = context;
    this.node = node;
    this.reader = reader;
    this.transferId = context.loop().scheduler().getRandom().nextLong();
    LOG.info("Sending a snapshot: shard={} node={}", context.shard(), node);
    readChunk();
  }

  LogPosition getPosition() {
    return reader.getPosition();
  }

  long getSequence() {
    return sequence;
  }

  /** {@code isUrgent} skips the pauses, because commits wait for a new member. */
  void handleTick(boolean isUrgent) {
    boolean isPaused = !isUrgent && getNowNanos() - pauseEndNanos < 0;
    if (chunk != null && !isPaused && --ticksUntilSend <= 0) {
      sentNanos = getNowNanos();
      ticksUntilSend = retransmitTicks;
      retransmitTicks = Math.min(2 * retransmitTicks, MAX_RETRANSMIT_TICKS);
      SnapshotChunk.Builder message =
          SnapshotChunk.newBuilder()
              .setTransferId(transferId)
              .setSequence(sequence)
              .setPosition(getPosition())
              .setData(chunk);
      context.sendMessage(node, ShardMessage.newBuilder().setSnapshotChunk(message));
    }
  }

  /** Returns whether the transfer has ended, successfully or not. */
  boolean handleResult(SnapshotResult result) {
    if (result.getTransferId() != transferId || result.getSequence() != sequence) {
      return false;
    }
    if (!result.getIsFinished()) {
      sequence++;
      readChunk();
    }
    return result.getIsFinished();
  }

  void close() {
    isClosed = true;
    reader.close();
  }

  private void readChunk() {
    chunk = null;
    ticksUntilSend = 0;
    retransmitTicks = FIRST_RETRANSMIT_TICKS;
    reader.readChunk(data -> {
      chunk = isClosed ? null : data;
      pauseEndNanos = getNowNanos() + (sequence == 0 ? 0 : computePauseNanos());
    });
  }

  private long computePauseNanos() {
    long cycleNanos = getNowNanos() - sentNanos;
    shortestCycleNanos = Math.min(shortestCycleNanos, cycleNanos);
    return Math.min(PAUSE_FACTOR * (cycleNanos - shortestCycleNanos), MAX_PAUSE_NANOS);
  }

  private long getNowNanos() {
    return context.loop().scheduler().getMonotonicNanos();
  }
}
