package dev.lantern.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the TLS handshakes of one {@link ConnectionGroup} on a loop of their own, and then moves
 * each connection to the group's loop. A handshake costs as much CPU as ten payments, and a
 * takeover brings thousands a second, which must not delay the requests on established connections.
 */
final class Handshaker {
  /** Faster than a core can finish them, so that only the queue's burst limits an iteration. */
  private static final Duration START_INTERVAL = Duration.ofNanos(100_000);

  private final EventLoop loop;
  private final SslContext sslContext;
  private final ConnectionGroup group;
  private final BufferLimiter buffers;
  private final HandshakeQueue queue;

  Handshaker(EventLoop loop, SslContext sslContext, ConnectionGroup group) {
    this.loop = loop;
    this.sslContext = sslContext;
    this.group = group;
    this.buffers = new BufferLimiter(group.getLimits().maxBufferedBytesPerLoop());
    this.queue =
        new HandshakeQueue(
            loop, START_INTERVAL, group.getLimits().receiveTimeout(), this::startHandshake);
  }

  ConnectionGroup getGroup() {
    return group;
  }

  /** Takes ownership of an accepted, unregistered {@code channel}, on any thread. */
  void adoptChannel(Channel channel) {
    group.prepareChannel(channel);
    loop.register(channel)
        .addListener(registration -> {
          if (registration.isSuccess()) {
            queue.addChannel(channel);
          }
        });
  }

  private void startHandshake(Channel channel) {
    SslHandler sslHandler = sslContext.newHandler(channel.alloc());
    sslHandler.setHandshakeTimeoutMillis(group.getLimits().receiveTimeout().toMillis());
    ConnectionMeter meter = new ConnectionMeter(channel);
    meter.attachLimiter(buffers);
    channel.pipeline().addLast(meter, sslHandler, new Handover(meter, sslHandler));
    channel.config().setAutoRead(true);
  }

  /** Keeps what the client sends with the end of its handshake until a codec can take it. */
  private final class Handover extends ChannelInboundHandlerAdapter {
    private final ConnectionMeter meter;
    private final SslHandler sslHandler;
    private final List<Object> earlyInput = new ArrayList<>();

    private Handover(ConnectionMeter meter, SslHandler sslHandler) {
      this.meter = meter;
      this.sslHandler = sslHandler;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      earlyInput.add(input);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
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
      }
    }

    private void moveChannel(ChannelHandlerContext context) {
      meter.detachLimiter();
      Channel channel = context.channel();
      if (channel.isActive()) {
        boolean isHttp2 = ApplicationProtocolNames.HTTP_2.equals(sslHandler.applicationProtocol());
        group.adoptConnection(channel, meter, isHttp2, () -> channel.pipeline().remove(this));
      }
    }
  }
}
