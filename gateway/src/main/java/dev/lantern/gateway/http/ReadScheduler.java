package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time that one iteration of an event loop spends on the input of HTTP/2 connections, so
 * that payments in flight, timers and probes keep their latency when the loop is saturated.
 *
 * <p>Input beyond the time slice is deferred, one read for each connection, and the rest stays in
 * the sockets. Connections whose last read caused a refusal are served after all others, so the
 * heaviest merchants get the backpressure however many connections they open.
 */
final class ReadScheduler {
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** About a dozen requests. A connection of normal priority is never deferred for so few. */
  static final int MAX_SMALL_READ_BYTES = 4 * 1024;

  private record DeferredRead(
      ConnectionReader reader, ChannelHandlerContext context, ByteBuf input) {}

  private final EventExecutor loop;
  private final OverloadControl control;
  private final Queue<DeferredRead> normalReads = new ArrayDeque<>();
  private final Queue<DeferredRead> lowPriorityReads = new ArrayDeque<>();
  private final Runnable iterationTask = this::finishIteration;
  private boolean isIterationTaskScheduled;
  private boolean hasBacklog;
  private long backlogStartNanos;
  private long spentNanos;

  ReadScheduler(EventExecutor loop, OverloadControl control) {
    this.loop = loop;
    this.control = control;
  }

  /** Returns a handler for the head of one connection's pipeline. */
  ConnectionReader createReader() {
    return new ConnectionReader();
  }

  private void finishIteration() {
    long nowNanos = getNowNanos();
    if (!isSaturated() || !hasBacklog) {
      backlogStartNanos = nowNanos;
    }
    hasBacklog = isSaturated();
    control.recordReadBacklog(nowNanos - backlogStartNanos);
    resumeReads(normalReads);
    resumeReads(lowPriorityReads);
    spentNanos = 0;
    isIterationTaskScheduled = hasBacklog;
    if (hasBacklog) {
      // Unlike execute(), a timer lets the loop poll its sockets first.
      loop.schedule(iterationTask, 1, TimeUnit.NANOSECONDS);
    }
  }

  /** Processes one read even if the time slice is spent, so that neither queue can starve. */
  private void resumeReads(Queue<DeferredRead> reads) {
    while (!reads.isEmpty()) {
      DeferredRead read = reads.remove();
      read.reader().resumeRead(read.context(), read.input());
      if (spentNanos >= TIME_SLICE_NANOS) {
        return;
      }
    }
  }

  private boolean isSaturated() {
    return spentNanos >= TIME_SLICE_NANOS || !normalReads.isEmpty() || !lowPriorityReads.isEmpty();
  }

  private long getNowNanos() {
    return loop.ticker().nanoTime();
  }

  /** Passes on or defers the input of one connection. */
  final class ConnectionReader extends ChannelInboundHandlerAdapter {
    /** Exceeds 1 only after the client's FIN, when Netty reads the socket to its end. */
    private int deferredReadCount;

    private boolean hasLowPriority;

    /** Returns whether the connection has low priority while the loop is saturated. */
    boolean isThrottled() {
      return hasLowPriority && hasBacklog;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      if (!isIterationTaskScheduled) {
        isIterationTaskScheduled = true;
        loop.execute(iterationTask);
      }
      boolean isSmall = input.readableBytes() <= MAX_SMALL_READ_BYTES;
      if (!isSaturated() || (isSmall && !hasLowPriority && deferredReadCount == 0)) {
        processInput(context, input);
      } else {
        deferredReadCount++;
        (hasLowPriority ? lowPriorityReads : normalReads)
            .add(new DeferredRead(this, context, input));
        context.channel().config().setAutoRead(false);
      }
    }

    /** The TLS and HTTP/2 handlers would react to this event by requesting another read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (deferredReadCount == 0) {
        context.fireChannelReadComplete();
      }
    }

    private void processInput(ChannelHandlerContext context, ByteBuf input) {
      long startNanos = getNowNanos();
      long requestCount = control.getRequestCount();
      long refusalCount = control.getRefusalCount();
      context.fireChannelRead(input);
      spentNanos += getNowNanos() - startNanos;
      // Changing queues with reads still deferred would reorder the connection's bytes.
      if (deferredReadCount == 0 && control.getRequestCount() != requestCount) {
        hasLowPriority = control.getRefusalCount() != refusalCount;
      }
    }

    private void resumeRead(ChannelHandlerContext context, ByteBuf input) {
      deferredReadCount--;
      if (!context.channel().isActive()) {
        input.release();
        return;
      }
      processInput(context, input);
      if (deferredReadCount == 0) {
        context.channel().config().setAutoRead(true);
        context.fireChannelReadComplete();
      }
    }
  }
}
