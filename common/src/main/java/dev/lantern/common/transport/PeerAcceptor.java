package dev.lantern.common.transport;

import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.NodeNames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves each accepted connection to its destination loop, and authenticates it there. */
final class PeerAcceptor extends ChannelInitializer<Channel> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAcceptor.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A buffer that shrank to the usual batch would leave a larger one for the next iteration. */
  private static final int MIN_READ_BYTES = 16 * 1024;

  private static final int MAX_READ_BYTES = 64 * 1024;

  private final PeerTransport transport;
  private final PeerDirectory peers;
  private final SslContext tlsContext;
  private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
  private final Map<String, String> rejectionsByNode = new ConcurrentHashMap<>();
  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());

  PeerAcceptor(PeerTransport transport, PeerDirectory peers, SslContext tlsContext) {
    this.transport = transport;
    this.peers = peers;
    this.tlsContext = tlsContext;
  }

  @Override
  protected void initChannel(Channel channel) {
    if (unauthenticated.tryAdd(channel)) {
      channel
          .config()
          .setRecvByteBufAllocator(
              new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
      channel.pipeline().addLast(new PreambleHandler(channel));
    } else {
      Dialer.abortConnection(channel);
    }
  }

  Optional<String> findRejection(String node) {
    return Optional.ofNullable(rejectionsByNode.get(node));
  }

  /** A gateway with another shard count would send a retry to a shard that never saw its key. */
  private void checkShardCount(String node, Preamble preamble) {
    int shardCount = peers.getTopology().getPaymentShardCount();
    if (preamble.paymentShardCount() != shardCount) {
      String cause =
          "has payment_shard_count=%d instead of %d"
              .formatted(preamble.paymentShardCount(), shardCount);
      rejectionsByNode.put(node, cause);
      throw new CorruptedFrameException(node + " " + cause);
    }
    rejectionsByNode.remove(node);
  }

  private Preamble checkPreamble(Preamble preamble) {
    if (preamble.destinationLoopIndex() >= transport.getLoopCount()) {
      throw new CorruptedFrameException("This node has no loop " + preamble.destinationLoopIndex());
    }
    // Each source gets a permanent link. The peer's own worker_count can differ during a change.
    if (preamble.sourceLoopIndex() > NodeConfiguration.MAX_WORKER_COUNT) {
      throw new CorruptedFrameException("No node has a loop " + preamble.sourceLoopIndex());
    }
    return preamble;
  }

  /**
   * Reads a gateway's or an edge's connection once in each loop iteration, at most 64 KiB, and not
   * 16 times. An overload then queues in that socket, and not ahead of replication, responses or
   * the loop's timers. The witnesses would take their delay for a stalled disk or a lost link.
   */
  private void limitReadsFromClient(Channel channel, String peer) {
    if (peers
        .getTopology()
        .findNode(peer)
        .filter(node -> node.role() == Role.GATEWAY || node.role() == Role.EDGE)
        .isPresent()) {
      channel
          .config()
          .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
          .maxMessagesPerRead(1);
    }
  }

  private void closeConnection(Channel channel, Throwable cause) {
    long nowNanos = System.nanoTime();
    if (cause instanceof DecoderException && nowNanos - nextLogNanos.get() >= 0) {
      nextLogNanos.set(nowNanos + LOG_INTERVAL_NANOS);
      LOG.warn(
          "Rejected a peer connection: client={} cause={}",
          channel.remoteAddress(),
          cause.getMessage());
    }
    Dialer.abortConnection(channel);
  }

  /** Runs on the control loop until the first bytes of TLS arrive. */
  private final class PreambleHandler extends ChannelInboundHandlerAdapter {
    private final ByteBuf received = Unpooled.buffer();
    private final Future<?> timeout;
    private @Nullable Preamble acknowledged;

    PreambleHandler(Channel channel) {
      timeout =
          channel
              .eventLoop()
              .schedule(
                  () -> Dialer.abortConnection(channel),
                  Dialer.HANDSHAKE_TIMEOUT_MILLIS,
                  TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      received.writeBytes(bytes);
      bytes.release();
      if (acknowledged == null && received.readableBytes() >= Preamble.BYTES) {
        acknowledged = checkPreamble(Preamble.decodePreamble(received));
        context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {FormatVersions.CURRENT}));
      }
      // A connection that was only a probe ends here, having cost no cryptography.
      if (acknowledged != null && received.isReadable() && timeout.cancel(false)) {
        moveChannel(context.channel(), acknowledged);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeConnection(context.channel(), cause);
    }

    private void moveChannel(Channel channel, Preamble preamble) {
      LoopNetwork network = transport.getLoopNetwork(preamble.destinationLoopIndex());
      channel.config().setAutoRead(false);
      channel
          .deregister()
          .addListener(_ -> {
            if (channel.isActive()) {
              network
                  .getEventLoop()
                  .register(channel)
                  .addListener(_ -> startTls(channel, preamble, network));
            }
          });
    }

    private void startTls(Channel channel, Preamble preamble, LoopNetwork network) {
      if (!channel.isActive()) {
        return;
      }
      SslHandler tls = tlsContext.newHandler(channel.alloc());
      tls.setHandshakeTimeoutMillis(Dialer.HANDSHAKE_TIMEOUT_MILLIS);
      ChannelPipeline pipeline = channel.pipeline();
      pipeline.remove(this).addLast(tls, new FrameHandler(preamble, network, tls));
      channel.config().setAutoRead(true);
      pipeline.fireChannelRead(received).fireChannelReadComplete();
    }
  }

  /** Runs on the destination loop, behind TLS. */
  private final class FrameHandler extends Frames.Decoder {
    private final Preamble preamble;
    private final LoopNetwork network;
    private final SslHandler tls;
    private final FrameRelay relay;
    private @Nullable Address source;
    private @Nullable PeerTraffic traffic;

    FrameHandler(Preamble preamble, LoopNetwork network, SslHandler tls) {
      this.preamble = preamble;
      this.network = network;
      this.tls = tls;
      this.relay = new FrameRelay(transport, network);
    }

    @Override
    void handleFrame(ChannelHandlerContext context, int loopIndex, int typeId, byte[] payload)
        throws IOException {
      if (source == null) {
        source = authenticateSource(typeId, payload);
        traffic = transport.getTraffic(source.node());
        unauthenticated.remove(context.channel());
        // Responses take the link in the other direction, so open it before the first request.
        network.getLink(source);
        limitReadsFromClient(context.channel(), source.node());
      } else if (typeId != Frames.PING_TYPE_ID) {
        relay.receiveFrame(source, loopIndex, typeId, payload);
      } else if (context.channel().isWritable()) {
        context.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
      if (traffic != null) {
        traffic.recordReceived();
      }
      relay.flushFrames();
      super.channelReadComplete(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeConnection(context.channel(), cause);
    }

    private Address authenticateSource(int typeId, byte[] payload)
        throws SSLPeerUnverifiedException {
      String node = NodeNames.getPeerName(tls.engine().getSession());
      if (!peers.containsNode(node)) {
        throw new SSLPeerUnverifiedException("node=" + node + " is not in the configuration");
      }
      if (typeId != Frames.HELLO_TYPE_ID
          || !Preamble.decodePreamble(Unpooled.wrappedBuffer(payload)).equals(preamble)) {
        throw new CorruptedFrameException("The first frame does not repeat the preamble");
      }
      checkShardCount(node, preamble);
      return new Address(node, preamble.sourceLoopIndex());
    }
  }
}
