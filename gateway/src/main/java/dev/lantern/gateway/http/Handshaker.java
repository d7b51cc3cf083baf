package dev.lantern.gateway.http;

import dev.lantern.common.transport.DirectSslHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs TLS handshakes on a loop of their own, and then moves each connection to the loop of its
 * {@link ConnectionGroup}. A handshake costs as much CPU as ten payments, and a takeover brings
 * thousands a second, which must not delay the requests on established connections.
 */
final class Handshaker {
  /** The loop polls its sockets between batches, so it starts no more than it can finish. */
  private static final int BATCH_SIZE = 8;

  private static final long BATCH_INTERVAL_MICROS = 100;

  /** A handshake's timeout is counted in ticks, so that a stall of this loop counts as one. */
  private static final int TIMEOUT_TICK_COUNT = 10;

  private final EventLoop loop;
  private final MerchantTls tls;
  private final BufferLimiter buffers;
  private final HandshakeQueue<AcceptedConnection> queue;
  private final HandshakeMetrics metrics;
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();

  Handshaker(
      EventLoop loop,
      MerchantTls tls,
      long maxBufferedBytes,
      HandshakeQueue<AcceptedConnection> queue,
      HandshakeMetrics metrics) {
    this.loop = loop;
    this.tls = tls;
    this.buffers = new BufferLimiter(maxBufferedBytes);
    this.queue = queue;
    this.metrics = metrics;
  }

  /** Makes the loop take connections until the queue is empty. Callable from any thread. */
  void drainQueue() {
    if (!isBatchScheduled.getAndSet(true)) {
      loop.execute(this::startBatch);
    }
  }

  private void startBatch() {
    for (int count = 0;
        count < BATCH_SIZE && queue.pollNext() instanceof AcceptedConnection connection;
        count++) {
      ChannelFuture registration = connection.register(loop);
      if (registration.isSuccess()) {
        startHandshake(registration.channel(), connection.getGroup());
      }
    }
    isBatchScheduled.set(false);
    if (queue.getSize() > 0 && !isBatchScheduled.getAndSet(true)) {
      loop.schedule(this::startBatch, BATCH_INTERVAL_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void startHandshake(Channel channel, ConnectionGroup group) {
    metrics.startedCount.increment();
    ConnectionMeter meter = new ConnectionMeter(channel);
    meter.attachLimiter(buffers);
    channel.pipeline().addLast(meter, new Handover(meter, group));
    channel.config().setAutoRead(true);
  }

  /**
   * Starts TLS at the first record, and keeps what the client sends with the end of its handshake
   * until a codec can take it.
   */
  private final class Handover extends ChannelInboundHandlerAdapter {
    private final ConnectionMeter meter;
    private final ConnectionGroup group;
    private final List<Object> earlyInput = new ArrayList<>();
    private @Nullable ByteBuf firstRecord;
    private @Nullable SslHandler sslHandler;
    private @Nullable ScheduledFuture<?> timeout;
    private int tickCount;

    private Handover(ConnectionMeter meter, ConnectionGroup group) {
      this.meter = meter;
      this.group = group;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      if (sslHandler != null) {
        earlyInput.add(input);
        return;
      }
      ByteBuf received =
          firstRecord == null
              ? (ByteBuf) input
              : ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
                  context.alloc(), firstRecord, (ByteBuf) input);
      firstRecord = MerchantTls.isHelloIncomplete(received) ? received : null;
      if (firstRecord == null) {
        sslHandler = DirectSslHandler.create(tls.selectContext(received), context.alloc());
        sslHandler.setHandshakeTimeoutMillis(0);
        context.pipeline().addBefore(context.name(), null, sslHandler);
        context.pipeline().context(meter).fireChannelRead(received);
      }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      long tickNanos = group.getLimits().getHandshakeTimeout().toNanos() / TIMEOUT_TICK_COUNT;
      timeout =
          loop.scheduleWithFixedDelay(this::runTick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      Objects.requireNonNull(timeout).cancel(false);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        Objects.requireNonNull(timeout).cancel(false);
        metrics.finishedCount.increment();
        Channel channel = context.channel();
        channel.config().setAutoRead(false);
        channel.deregister().addListener(_ -> moveChannel(context));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ConnectionGroup.closeOnError(context, cause);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      if (context.channel().isActive()) {
        earlyInput.forEach(context::fireChannelRead);
        context.fireChannelReadComplete();
      } else {
        earlyInput.forEach(ReferenceCountUtil::release);
        ReferenceCountUtil.release(firstRecord);
      }
    }

    private void runTick() {
      if (++tickCount == TIMEOUT_TICK_COUNT) {
        meter.abortConnection();
      }
    }

    private void moveChannel(ChannelHandlerContext context) {
      meter.detachLimiter();
      Channel channel = context.channel();
      if (channel.isActive()) {
        boolean isHttp2 =
            ApplicationProtocolNames.HTTP_2.equals(
                Objects.requireNonNull(sslHandler).applicationProtocol());
        group.adoptConnection(channel, meter, isHttp2, () -> channel.pipeline().remove(this));
      }
    }
  }
}
