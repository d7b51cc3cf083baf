package dev.lantern.gateway.http;

import dev.lantern.common.OperationException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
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
  private static final int ACCEPTOR_NICE_VALUE = System.getenv("OLD_EDGE") != null ? 0 : 5;
  private static final int HANDSHAKE_NICE_VALUE = System.getenv("OLD_EDGE") != null ? 0 : 10;

  /** A worker loop serves more requests than this many threads can open connections for. */
  private static final int MAX_HANDSHAKE_THREADS_PER_GROUP = 4;

  /**
   * Evictable connections count as free slots, up to this part of the limit. That bounds the excess
   * while evictions are pending, within the open files that the limit leaves.
   */
  private static final int EVICTABLE_SLOT_DIVISOR = 16;

  /**
   * Connections that wait for a handshake displace idle ones until they fill this part of the
   * limit. Each displaced one costs a later handshake, and a longer queue finishes no more of them.
   */
  private static final int WAITING_SLOT_DIVISOR = 4;

  private static final AttributeKey<AddressLimiter.Slot> ADDRESS_SLOT =
      AttributeKey.valueOf("addressSlot");

  private final List<ConnectionGroup> groups;
  private final List<Handshaker> handshakers;
  private final EventLoopGroup handshakeLoops;
  private final EventLoopGroup acceptorLoop =
      new MultiThreadIoEventLoopGroup(
          1,
          new LowPriorityThreadFactory("merchant-acceptor", ACCEPTOR_NICE_VALUE),
          EpollIoHandler.newFactory());
  private final Channel serverChannel;

  /** Starts to listen on {@code address}. */
  public MerchantListener(
      InetSocketAddress address, MerchantTls tls, List<ConnectionGroup> groups) {
    this.groups = groups;
    // The cores that the worker loops leave.
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() - (long) groups.size(),
            groups.size(),
            MAX_HANDSHAKE_THREADS_PER_GROUP * groups.size());
    long bytesPerThread =
        groups.getFirst().getLimits().maxBufferedBytesPerLoop() * groups.size() / threadCount;
    handshakeLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new LowPriorityThreadFactory("handshake", HANDSHAKE_NICE_VALUE),
            EpollIoHandler.newFactory());
    handshakers =
        Stream.generate(() -> new Handshaker(handshakeLoops.next(), tls, bytesPerThread))
            .limit(threadCount)
            .toList();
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

  /** Exempts {@code channel} from eviction, on its loop. */
  static void markAuthenticated(Channel channel) {
    channel.attr(ADDRESS_SLOT).get().markAuthenticated();
  }

  /** Closes {@code channel} on the loop that owns it, which changes after its handshake. */
  private static void abortChannel(Channel channel) {
    EventLoop loop = channel.eventLoop();
    loop.execute(() -> {
      if (channel.eventLoop().equals(loop) && channel.isRegistered()) {
        channel.unsafe().close(channel.voidPromise());
      } else if (channel.isOpen()) {
        abortChannel(channel);
      }
    });
  }

  private void stopLoops() {
    acceptorLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    handshakeLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private final AddressLimiter addresses = new AddressLimiter();
    private final List<EvictableConnections> idle =
        groups.stream().<EvictableConnections>map(ConnectionGroup::getIdleConnections).toList();
    private final List<EvictableConnections> waiting =
        handshakers.stream().map(Handshaker::getWaitingConnections).toList();
    private int acceptedCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel channel = (Channel) accepted;
      acceptedCount++;
      ConnectionGroup selected = groups.get(Math.floorMod(acceptedCount, groups.size()));
      int maxCount = selected.getLimits().maxConnectionCount();
      int freeCount = maxCount;
      for (ConnectionGroup group : groups) {
        int count = group.getConnectionCount();
        freeCount -= count;
        if (count < selected.getConnectionCount()) {
          selected = group;
        }
      }
      InetAddress address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
      int evictableSlotCount =
          Math.min(
              sumCounts(idle, EvictableConnections::getCount)
                  + sumCounts(waiting, EvictableConnections::getCount),
              Math.ceilDiv(maxCount, EVICTABLE_SLOT_DIVISOR));
      if (addresses.tryAddConnection(
              address, freeCount + evictableSlotCount, () -> abortChannel(channel))
          instanceof AddressLimiter.Slot slot) {
        evictConnections(1 - freeCount, maxCount);
        channel.attr(ADDRESS_SLOT).set(slot);
        channel.closeFuture().addListener(_ -> slot.release());
        handshakers
            .get(Math.floorMod(acceptedCount, handshakers.size()))
            .adoptChannel(channel, selected);
      } else {
        channel.unsafe().closeForcibly();
      }
    }

    private void evictConnections(int excessCount, int maxCount) {
      int pendingCount =
          sumCounts(idle, EvictableConnections::getPendingEvictionCount)
              + sumCounts(waiting, EvictableConnections::getPendingEvictionCount);
      for (int count = pendingCount; count < excessCount; count++) {
        boolean isQueueLong =
            sumCounts(waiting, EvictableConnections::getEvictableCount)
                > maxCount / WAITING_SLOT_DIVISOR;
        if (isQueueLong || !tryRequestEviction(idle)) {
          var _ = tryRequestEviction(waiting);
        }
      }
    }

    private static boolean tryRequestEviction(List<EvictableConnections> candidates) {
      EvictableConnections largest =
          Collections.max(
              candidates, Comparator.comparingInt(EvictableConnections::getEvictableCount));
      boolean hasConnection = largest.getEvictableCount() > 0;
      if (hasConnection) {
        largest.requestEviction();
      }
      return hasConnection;
    }

    private static int sumCounts(
        List<EvictableConnections> sets, ToIntFunction<EvictableConnections> getter) {
      return sets.stream().mapToInt(getter).sum();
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
