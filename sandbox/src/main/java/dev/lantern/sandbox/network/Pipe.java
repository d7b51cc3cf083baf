package dev.lantern.sandbox.network;

import dev.lantern.sandbox.network.Cut.Retention;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a proxied connection: a delay line that a cut can block. The end of the stream
 * travels through it like data, so a close is delayed too, and is invisible across a cut.
 *
 * <p>Used only on the connection's event loop.
 */
final class Pipe {
  /** Allows 500 MB/s at a 30 ms delay. Above it the sender meets TCP backpressure. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  private record Segment(long dueNanos, ByteBuf content) {}

  private final EventLoop loop;
  private final long delayNanos;
  private final Runnable onFinished;
  private final Queue<Segment> segments = new ArrayDeque<>();
  private @Nullable Channel sender;
  private @Nullable Channel receiver;
  private @Nullable Retention block;
  private long queuedBytes;
  private long endDueNanos;
  private boolean isEnding;
  private boolean isFinished;
  private boolean isTimerPending;

  /** Creates a pipe that runs {@code onFinished} once the end of the stream has been delivered. */
  Pipe(EventLoop loop, long delayNanos, Runnable onFinished) {
    this.loop = loop;
    this.delayNanos = delayNanos;
    this.onFinished = onFinished;
  }

  void setSender(Channel sender) {
    this.sender = sender;
  }

  void setReceiver(Channel receiver) {
    this.receiver = receiver;
    deliverDueSegments();
  }

  boolean isBlocked() {
    return block != null;
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean hasQueuedContent() {
    return !segments.isEmpty();
  }

  /** Blocks the pipe, or opens it if {@code block} is null. */
  void setBlock(@Nullable Retention block) {
    this.block = block;
    if (block == Retention.DISCARD && !segments.isEmpty()) {
      endStream();
    }
    deliverDueSegments();
  }

  /** Takes ownership of {@code content}. The caller then calls {@link #deliverDueSegments}. */
  void enqueueContent(ByteBuf content) {
    if (block == Retention.DISCARD) {
      endStream();
    }
    if (isEnding) {
      content.release();
      return;
    }
    queuedBytes += content.capacity();
    segments.add(new Segment(computeDueNanos(), content));
  }

  /** Appends the end of the stream. */
  void endStream() {
    if (block != null && block != Retention.DELIVER_ON_HEAL) {
      discardSegments();
    }
    if (!isEnding) {
      isEnding = true;
      endDueNanos = computeDueNanos();
    }
    deliverDueSegments();
  }

  /** Drops everything, and delivers nothing from now on. */
  void abort() {
    discardSegments();
    isEnding = true;
    isFinished = true;
  }

  /** Writes what has served its delay, and sets the timer for the rest. */
  void deliverDueSegments() {
    if (block == null && receiver != null && !isFinished) {
      writeDueSegments(receiver);
    }
    if (sender != null) {
      boolean isReceiverSaturated =
          receiver != null && receiver.isActive() && !receiver.isWritable();
      sender
          .config()
          .setAutoRead(isEnding || (queuedBytes < MAX_QUEUED_BYTES && !isReceiverSaturated));
    }
  }

  private void writeDueSegments(Channel channel) {
    long nowNanos = delayNanos == 0 ? 0 : System.nanoTime();
    Segment segment;
    while ((segment = segments.peek()) != null && segment.dueNanos() - nowNanos <= 0) {
      segments.remove();
      queuedBytes -= segment.content().capacity();
      if (channel.isActive()) {
        channel.write(segment.content(), channel.voidPromise());
      } else {
        segment.content().release();
      }
    }
    if (segment != null) {
      startTimer(segment.dueNanos() - nowNanos);
    } else if (isEnding && endDueNanos - nowNanos > 0) {
      startTimer(endDueNanos - nowNanos);
    } else if (isEnding) {
      finishStream(channel);
    }
    channel.flush();
  }

  /** Sends FIN and not RST, which would destroy bytes that the receiver has not yet read. */
  private void finishStream(Channel channel) {
    isFinished = true;
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(written ->
            ((DuplexChannel) channel).shutdownOutput().addListener(shut -> onFinished.run()));
  }

  private void startTimer(long timerDelayNanos) {
    if (!isTimerPending) {
      isTimerPending = true;
      loop.schedule(
          () -> {
            isTimerPending = false;
            deliverDueSegments();
          },
          timerDelayNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private long computeDueNanos() {
    return delayNanos == 0 ? 0 : System.nanoTime() + delayNanos;
  }

  private void discardSegments() {
    segments.forEach(segment -> segment.content().release());
    segments.clear();
    queuedBytes = 0;
  }
}
