package dev.lantern.common.transport;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The outbound connection from one loop to the loop of a peer that reads it. Confined to the source
 * loop.
 */
final class Link implements Dialer.Listener {
  /** How long messages wait for a connection. Senders retransmit whatever still matters. */
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int INITIAL_BATCH_BYTES = 4 * 1024;
  private static final int MAX_BATCH_BYTES = 64 * 1024;

  /** With a probe every 100 ms, each gets over a second. */
  private static final int MAX_PROBE_COUNT = 12;

  /** Keeps a starved peer from receiving handshakes faster than it can finish them. */
  private static final long HANDSHAKE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Batch(ByteBuf frames, long createdNanos) {}

  private final LoopNetwork network;
  private final Address destination;
  private final PeerTraffic traffic;
  private final Deque<Batch> batches = new ArrayDeque<>();

  /** Connection attempts that have not started TLS, and those that have. */
  private final Deque<Channel> probes = new ArrayDeque<>();

  private final Deque<Channel> handshakes = new ArrayDeque<>();
  private long nextHandshakeNanos = System.nanoTime();
  private @Nullable Channel channel;
  private @Nullable Throwable lastFailure;
  private int queuedBytes;
  private int peerFormatVersion;
  private boolean isStale;
  private long connectionCount;
  private long pongCount;

  Link(LoopNetwork network, Address destination, PeerTraffic traffic) {
    this.traffic = traffic;
    this.network = network;
    this.destination = destination;
  }

  Address getDestination() {
    return destination;
  }

  boolean isConnected() {
    return channel != null && channel.isActive();
  }

  /** Returns how many connections have been established. */
  long getConnectionCount() {
    return connectionCount;
  }

  long getPongCount() {
    return pongCount;
  }

  @Nullable Throwable getLastFailure() {
    return lastFailure;
  }

  boolean hasQueuedFrames() {
    return !batches.isEmpty();
  }

  /** Queues a frame for the next {@link #flushFrames}, or returns false if the link is full. */
  boolean queueFrame(int loopIndex, int typeId, Message message) {
    if (queuedBytes >= Dialer.MAX_BUFFERED_BYTES
        || (channel != null && channel.isActive() && !channel.isWritable())) {
      return false;
    }
    int frameBytes = Frames.HEADER_BYTES + message.getSerializedSize();
    if (batches.isEmpty()
        || batches.getLast().frames().readableBytes() + frameBytes > MAX_BATCH_BYTES) {
      int capacity =
          Math.max(frameBytes, batches.isEmpty() ? INITIAL_BATCH_BYTES : MAX_BATCH_BYTES);
      batches.add(new Batch(ByteBufAllocator.DEFAULT.directBuffer(capacity), System.nanoTime()));
    }
    network.getEncoder().writeFrame(batches.getLast().frames(), loopIndex, typeId, message);
    queuedBytes += frameBytes;
    return true;
  }

  void flushFrames() {
    traffic.recordSent();
    if (channel == null || !channel.isActive() || isStale || batches.isEmpty()) {
      return;
    }
    boolean isPeerOutdated = peerFormatVersion < network.getRequiredPeerFormat();
    while (!batches.isEmpty()) {
      ByteBuf frames = batches.remove().frames();
      if (isPeerOutdated) {
        frames.release();
      } else {
        channel.write(frames);
      }
    }
    queuedBytes = 0;
    channel.flush();
  }

  void discardExpiredFrames(long nowNanos) {
    while (!batches.isEmpty()
        && nowNanos - batches.getFirst().createdNanos() > QUEUE_TIMEOUT_NANOS) {
      ByteBuf frames = batches.remove().frames();
      queuedBytes -= frames.readableBytes();
      frames.release();
    }
  }

  void sendPing() {
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(Frames.encodePing());
    }
  }

  /** Gives up the current connection and attempts, which may have been cut silently. */
  void reconnect() {
    cancelAttempts();
    isStale = true;
    startAttempt();
  }

  void connectIfNeeded() {
    if ((isStale || !isConnected())
        && probes.isEmpty()
        && handshakes.isEmpty()
        && isHandshakeDue()) {
      startAttempt();
    }
  }

  /** Starts one more attempt, unless a handshake began recently. */
  void probePeer() {
    if (!isHandshakeDue()) {
      return;
    }
    if (probes.size() == MAX_PROBE_COUNT) {
      // The oldest probe is spared, so that a peer that is merely slow can acknowledge one.
      Channel oldest = probes.remove();
      Dialer.abortConnection(probes.remove());
      probes.addFirst(oldest);
    }
    startAttempt();
  }

  /**
   * A control link dials peers that may be down or overloaded, so it spends a handshake only on the
   * first probe that is acknowledged. Other links dial a peer that answers, and save a round trip.
   */
  @Override
  public boolean shouldStartHandshake(Channel attempt, boolean isAcknowledged) {
    if ((network.isControlLink(this) && !isAcknowledged) || !probes.remove(attempt)) {
      return false;
    }
    abortAll(probes);
    handshakes.add(attempt);
    nextHandshakeNanos = System.nanoTime() + HANDSHAKE_INTERVAL_NANOS;
    return true;
  }

  @Override
  public void handleReady(Channel readyChannel, int formatVersion) {
    if (!handshakes.remove(readyChannel)) {
      return;
    }
    cancelAttempts();
    if (channel != null) {
      Dialer.abortConnection(channel);
    }
    channel = readyChannel;
    peerFormatVersion = formatVersion;
    isStale = false;
    connectionCount++;
    flushFrames();
    network.handleLinkConnected(this);
  }

  @Override
  public void handlePong(Channel pongChannel) {
    if (pongChannel.equals(channel)) {
      pongCount++;
      lastFailure = null;
      // The peer was only slow. A replacement would cost it a handshake on every link.
      cancelAttempts();
    }
  }

  @Override
  public void handleFailure(Throwable cause) {
    lastFailure = cause;
  }

  private boolean isHandshakeDue() {
    return System.nanoTime() - nextHandshakeNanos >= 0;
  }

  /** The first attempt to complete its handshake replaces the current connection. */
  private void startAttempt() {
    network
        .openConnection(destination, this)
        .ifPresent(attempt -> {
          probes.add(attempt);
          attempt
              .closeFuture()
              .addListener(_ -> {
                probes.remove(attempt);
                handshakes.remove(attempt);
              });
        });
  }

  private void cancelAttempts() {
    abortAll(probes);
    abortAll(handshakes);
  }

  private static void abortAll(Deque<Channel> attempts) {
    while (!attempts.isEmpty()) {
      Dialer.abortConnection(attempts.remove());
    }
  }
}
