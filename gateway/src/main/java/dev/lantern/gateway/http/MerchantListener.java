package dev.lantern.gateway.http;

import dev.lantern.common.OperationException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts merchant connections and gives each to the event loop that has the fewest. It has its own
 * thread, so a burst of connections never delays the renewal of the lease.
 */
public final class MerchantListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MerchantListener.class);
  private static final int ACCEPT_BACKLOG = 16_384;
  private static final long ACCEPT_RETRY_MILLIS = 1_000;

  private final List<Handshaker> handshakers;
  private final EventLoopGroup handshakeLoops;
  private final EventLoopGroup acceptorLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("merchant-acceptor", true), EpollIoHandler.newFactory());
  private final Channel serverChannel;

  /** Starts to listen on {@code address}. */
  public MerchantListener(
      InetSocketAddress address, MerchantTls tls, List<ConnectionGroup> groups) {
    handshakeLoops =
        new MultiThreadIoEventLoopGroup(
            groups.size(),
            new DefaultThreadFactory("handshake", true),
            EpollIoHandler.newFactory());
    handshakers =
        groups.stream().map(group -> new Handshaker(handshakeLoops.next(), tls, group)).toList();
    groups.forEach(group ->
        group.setMaxConnectionCount(
            Math.ceilDiv(group.getLimits().maxConnectionCount(), groups.size())));
    ChannelFuture binding =
        new Bootstrap()
            .group(acceptorLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new Acceptor())
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      stopLoops();
      throw new OperationException("Cannot listen for merchants on " + address, binding.cause());
    }
    serverChannel = binding.channel();
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  /** Stops accepting. Accepted connections finish their handshakes, and stay open. */
  public void stopAccepting() {
    serverChannel.close().awaitUninterruptibly();
  }

  /** Stops accepting, and closes the connections that are still in their handshake. */
  @Override
  public void close() {
    stopAccepting();
    stopLoops();
  }

  private void stopLoops() {
    acceptorLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    handshakeLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private int nextGroupIndex;

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel channel = (Channel) accepted;
      Handshaker selected = handshakers.get(nextGroupIndex);
      nextGroupIndex = (nextGroupIndex + 1) % handshakers.size();
      int totalCount = 0;
      for (Handshaker handshaker : handshakers) {
        int count = handshaker.getGroup().getConnectionCount();
        totalCount += count;
        if (count < selected.getGroup().getConnectionCount()) {
          selected = handshaker;
        }
      }
      if (totalCount >= selected.getGroup().getLimits().maxConnectionCount()) {
        channel.unsafe().closeForcibly();
      } else {
        selected.adoptChannel(channel);
      }
    }

    /** Pauses, because a failure such as EMFILE would otherwise repeat in a busy loop. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.warn("Cannot accept a merchant connection: {}", cause.toString());
      context.channel().config().setAutoRead(false);
      context
          .executor()
          .schedule(
              () -> context.channel().config().setAutoRead(true),
              ACCEPT_RETRY_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
