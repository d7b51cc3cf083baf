package dev.lantern.common.transport;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.security.NodeNames;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Opens authenticated connections to peers. Shared by all loops of a node. */
final class Dialer {
  /** Covers 60 ms of a 2 Gbit/s stream. Further messages are dropped until the buffer drains. */
  static final int MAX_BUFFERED_BYTES = 16 << 20;

  static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** Lets the kernel end a connection whose path fails while the control connection's works. */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 5_000;

  /** Told about one connection, on its loop. */
  interface Listener {
    /** Returns whether to start TLS, before and again after the peer acknowledges the preamble. */
    boolean shouldStartHandshake(Channel channel, boolean isAcknowledged);

    /** The peer has proved its name, and frames may be written. */
    void handleReady(Channel channel, int peerFormatVersion);

    void handlePong(Channel channel);

    /** The connection failed for a reason that an operator may need to see. */
    void handleFailure(Throwable cause);
  }

  private final PeerDirectory peers;
  private final SslContext tlsContext;
  private final InetSocketAddress localAddress;

  Dialer(PeerDirectory peers, SslContext tlsContext, InetSocketAddress localAddress) {
    this.peers = peers;
    this.tlsContext = tlsContext;
    this.localAddress = localAddress;
  }

  /** Starts to connect, unless the destination has no known address. */
  Optional<Channel> openConnection(
      EventLoop eventLoop, Address source, Address destination, Listener listener) {
    Preamble preamble =
        new Preamble(
            peers.getTopology().getPaymentShardCount(),
            source.loopIndex(),
            destination.loopIndex());
    return peers
        .findAddress(destination.node())
        .map(remoteAddress ->
            new Bootstrap()
                .group(eventLoop)
                .channel(EpollSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS)
                .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
                .option(
                    ChannelOption.WRITE_BUFFER_WATER_MARK,
                    new WriteBufferWaterMark(MAX_BUFFERED_BYTES / 2, MAX_BUFFERED_BYTES))
                .handler(new PreambleHandler(preamble, destination.node(), listener))
                .connect(remoteAddress, localAddress)
                .channel());
  }

  /** Closes {@code channel} without waiting to send a TLS close_notify behind buffered data. */
  static void abortConnection(Channel channel) {
    ChannelHandlerContext firstContext = channel.pipeline().firstContext();
    if (firstContext != null) {
      firstContext.close();
    }
  }

  /** Exchanges the plaintext part, and stays in front of the TLS handler that it adds. */
  private final class PreambleHandler extends ChannelInboundHandlerAdapter {
    private final Preamble preamble;
    private final ClientHandler clientHandler;
    private final Listener listener;
    private boolean isAcknowledged;

    PreambleHandler(Preamble preamble, String expectedNode, Listener listener) {
      this.preamble = preamble;
      this.clientHandler = new ClientHandler(preamble, expectedNode, listener);
      this.listener = listener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.pipeline().addLast(clientHandler);
      context.writeAndFlush(preamble.encodePreamble());
      context
          .executor()
          .schedule(
              () -> abortIfUnacknowledged(context.channel()),
              HANDSHAKE_TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      startTlsIfAllowed(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (!isAcknowledged) {
        isAcknowledged = true;
        clientHandler.peerFormatVersion = bytes.readUnsignedByte();
        startTlsIfAllowed(context);
      }
      if (bytes.isReadable() && context.pipeline().get(SslHandler.class) != null) {
        context.fireChannelRead(bytes);
      } else {
        bytes.release();
      }
    }

    private void abortIfUnacknowledged(Channel channel) {
      if (!isAcknowledged) {
        abortConnection(channel);
      }
    }

    private void startTlsIfAllowed(ChannelHandlerContext context) {
      if (context.pipeline().get(SslHandler.class) == null
          && listener.shouldStartHandshake(context.channel(), isAcknowledged)) {
        SslHandler tls = tlsContext.newHandler(context.alloc());
        tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        context.pipeline().addAfter(context.name(), null, tls);
      }
    }
  }

  /** Runs behind TLS. */
  private static final class ClientHandler extends ChannelInboundHandlerAdapter {
    private final Preamble preamble;
    private final String expectedNode;
    private final Listener listener;
    private int peerFormatVersion;

    ClientHandler(Preamble preamble, String expectedNode, Listener listener) {
      this.preamble = preamble;
      this.expectedNode = expectedNode;
      this.listener = listener;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
        throws SSLPeerUnverifiedException {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        String node =
            NodeNames.getPeerName(context.pipeline().get(SslHandler.class).engine().getSession());
        if (!node.equals(expectedNode)) {
          throw new SSLPeerUnverifiedException("The address belongs to node " + node);
        }
        context.writeAndFlush(Frames.encodeHello(preamble));
        listener.handleReady(context.channel(), peerFormatVersion);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ReferenceCountUtil.release(bytes);
      listener.handlePong(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      listener.handleFailure(cause);
      abortConnection(context.channel());
    }
  }
}
