package dev.lantern.gateway.http;

import dev.lantern.common.transport.DirectSslHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs TLS handshakes on a loop of their own, and then moves each connection to the loop of its
 * {@link ConnectionGroup}. A handshake costs as much CPU as ten payments, and a takeover brings
 * thousands a second, which must not delay the requests on established connections.
 */
final class Handshaker {
  /** Faster than a core can finish them, so that only the queue's burst limits an iteration. */
  private static final Duration START_INTERVAL = Duration.ofNanos(100_000);

  /** An SDK's request waits 80 s on the connection that it opened, and fails if that is closed. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(60);

  /** A handshake's timeout is counted in ticks, so that a stall of this loop counts as one. */
  private static final int TIMEOUT_TICK_COUNT = 10;

  private static final AttributeKey<ConnectionGroup> GROUP = AttributeKey.valueOf("group");

  private final EventLoop loop;
  private final MerchantTls tls;
  private final BufferLimiter buffers;
  private final HandshakeQueue queue;

  Handshaker(EventLoop loop, MerchantTls tls, long maxBufferedBytes) {
    this.loop = loop;
    this.tls = tls;
    this.buffers = new BufferLimiter(maxBufferedBytes);
    this.queue = new HandshakeQueue(loop, START_INTERVAL, QUEUE_TIMEOUT, this::startHandshake);
  }

  EvictableConnections getWaitingConnections() {
    return queue;
  }

  /** Takes ownership of an accepted, unregistered {@code channel}, on any thread. */
  void adoptChannel(Channel channel, ConnectionGroup group) {
    group.prepareChannel(channel);
    channel.attr(GROUP).set(group);
    loop.register(channel)
        .addListener(registration -> {
          if (registration.isSuccess()) {
            queue.addChannel(channel);
          }
        });
  }

  private void startHandshake(Channel channel) {
    ConnectionMeter meter = new ConnectionMeter(channel);
    meter.attachLimiter(buffers);
    channel.pipeline().addLast(meter, new Handover(meter, channel.attr(GROUP).get()));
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
