package dev.lantern.gateway.http;

import dev.lantern.common.fairness.FairQueue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the time that one iteration of an event loop spends on the input of HTTP/2 connections, so
 * that payments in flight, timers and probes keep their latency when the loop is saturated.
 *
 * <p>Input beyond the time slice is deferred, one read for each connection, and the rest stays in
 * the sockets. Deferred reads share the loop's time fairly by merchant, so the heaviest merchants
 * get the backpressure however many connections they open. Unread bytes cost less than any refusal.
 */
final class ReadScheduler {
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** About a dozen requests. A merchant within its share is never deferred for so few. */
  static final int MAX_SMALL_READ_BYTES = 4 * 1024;

  /** Only a backlog that has lasted this long delays responses and moves connections. */
  static final long THROTTLING_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Without a backlog, the merchants' use of the loop is forgotten after this time. */
  private static final long USAGE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record DeferredRead(
      ConnectionReader reader, ChannelHandlerContext context, ByteBuf input) {}

  private final EventExecutor loop;
  private final FairQueue<DeferredRead> deferredReads = new FairQueue<>(2 * TIME_SLICE_NANOS);
  private final Runnable iterationTask = this::finishIteration;
  private boolean isIterationTaskScheduled;
  private boolean hasBacklog;
  private long backlogStartNanos;
  private long usageStartNanos;
  private long spentNanos;
  private long readerCount;

  ReadScheduler(EventExecutor loop) {
    this.loop = loop;
    this.usageStartNanos = getNowNanos();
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
    if (!hasBacklog && nowNanos - usageStartNanos >= USAGE_MEMORY_NANOS) {
      usageStartNanos = nowNanos;
      deferredReads.forgetUsage();
    }
    resumeReads();
    spentNanos = 0;
    isIterationTaskScheduled = hasBacklog;
    if (hasBacklog) {
      // Unlike execute(), a timer lets the loop poll its sockets first.
      loop.schedule(iterationTask, 1, TimeUnit.NANOSECONDS);
    }
  }

  /** Processes one read even if the time slice is spent, so that small reads cannot starve it. */
  private void resumeReads() {
    while (!deferredReads.isEmpty()) {
      DeferredRead read = deferredReads.removeFirst();
      read.reader().resumeRead(read.context(), read.input());
      if (spentNanos >= TIME_SLICE_NANOS) {
        return;
      }
    }
  }

  private boolean isSaturated() {
    return spentNanos >= TIME_SLICE_NANOS || !deferredReads.isEmpty();
  }

  private long getNowNanos() {
    return loop.ticker().nanoTime();
  }

  /** Passes on or defers the input of one connection. */
  final class ConnectionReader extends ChannelInboundHandlerAdapter {
    /** Exceeds 1 only after the client's FIN, when Netty reads the socket to its end. */
    private int deferredReadCount;

    /** Outside the range of the hashes of API keys. */
    private final long connectionKey = Long.MAX_VALUE - readerCount++;

    private long shareKey = connectionKey;
    private int authorizationHash;
    private @Nullable String latestAuthorization;

    /** Reports the Authorization header of a request that the current read contains. */
    void recordAuthorization(@Nullable String authorization) {
      latestAuthorization = authorization;
    }

    /** Returns whether the connection exceeds its share of a loop that stays saturated. */
    boolean isThrottled() {
      return hasBacklog
          && getNowNanos() - backlogStartNanos >= THROTTLING_BACKLOG_NANOS
          && deferredReads.getExcess(shareKey) > 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      if (!isIterationTaskScheduled) {
        isIterationTaskScheduled = true;
        loop.execute(iterationTask);
      }
      boolean isSmall = input.readableBytes() <= MAX_SMALL_READ_BYTES;
      if (!isSaturated()
          || (isSmall && deferredReadCount == 0 && deferredReads.getExcess(shareKey) < 0)) {
        processInput(context, input);
      } else {
        deferredReadCount++;
        deferredReads.addItem(shareKey, 0, new DeferredRead(this, context, input));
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
      context.fireChannelRead(input);
      long durationNanos = getNowNanos() - startNanos;
      spentNanos += durationNanos;
      // Changing the key with reads still deferred would reorder the connection's bytes.
      if (deferredReadCount == 0 && latestAuthorization != null) {
        // A connection that mixes or invents API keys has one share of its own.
        int hash = latestAuthorization.hashCode();
        shareKey = hash == authorizationHash ? hash : connectionKey;
        authorizationHash = hash;
      }
      latestAuthorization = null;
      // A pause of the process is not the merchant's cost.
      deferredReads.chargeKey(shareKey, Math.min(durationNanos, TIME_SLICE_NANOS));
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
