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
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

  /** A sixth of a worker loop's share, and ten times the compiler's (journal/retry-storm.md). */
  private static final int NICE_VALUE = 8;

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

  /** An SDK's request waits 80 s on the connection that it opened, and fails if that is closed. */
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The newest handshake starts first, so one that waits this long exceeded the capacity. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long QUEUE_SWEEP_PERIOD_MILLIS = 100;

  private final HandshakeQueue<AcceptedConnection> queue = new HandshakeQueue<>();
  private final HandshakeMetrics metrics = new HandshakeMetrics();
  private final List<ConnectionGroup> groups;
  private final List<Handshaker> handshakers;
  private final EventLoopGroup handshakeLoops;
  private final EventLoopGroup acceptorLoop =
      new MultiThreadIoEventLoopGroup(
          1,
          new LowPriorityThreadFactory("merchant-acceptor", NICE_VALUE),
          EpollIoHandler.newFactory());
  private final Channel serverChannel;
  private volatile int handshakeDeficit;

  /** Waiting connections that lost their slots since the last sweep. On the acceptor's loop. */
  private int displacedCount;

  /** Starts to listen on {@code address}. */
  public MerchantListener(
      InetSocketAddress address, MerchantTls tls, List<ConnectionGroup> groups) {
    this.groups = groups;
    // One for each core, since a thread gets only the spare time of the core that it waits on.
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors(),
            groups.size(),
            MAX_HANDSHAKE_THREADS_PER_GROUP * groups.size());
    long bytesPerThread =
        groups.getFirst().getLimits().maxBufferedBytesPerLoop() * groups.size() / threadCount;
    handshakeLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new LowPriorityThreadFactory("handshake", NICE_VALUE),
            EpollIoHandler.newFactory());
    handshakers =
        Stream.generate(
                () -> new Handshaker(handshakeLoops.next(), tls, bytesPerThread, queue, metrics))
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
    acceptorLoop.scheduleWithFixedDelay(
        () -> sweepQueue(System.nanoTime()), 0, QUEUE_SWEEP_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns how many recent connections exceeded the capacity for handshakes. An older backlog does
   * not count. Never blocks.
   */
  public int getHandshakeDeficit() {
    return handshakeDeficit;
  }

  /** {@code prefix} starts the name of each metric. */
  public void registerMetrics(PrometheusRegistry registry, String prefix) {
    metrics.register(registry, prefix, this::getWaitingCount);
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  int getHandshakeThreadCount() {
    return handshakers.size();
  }

  int getWaitingCount() {
    return queue.getSize();
  }

  /** Stops accepting. Accepted connections finish their handshakes, and stay open. */
  public void stopAccepting() {
    serverChannel.close().awaitUninterruptibly();
  }

  /** Stops accepting, and closes the connections that are still in their handshake. */
  @Override
  public void close() {
    stopAccepting();
    discardWaitingConnections(System.nanoTime());
    stopLoops();
  }

  /** Exempts {@code channel} from eviction, on its loop. */
  static void markAuthenticated(Channel channel) {
    AcceptedConnection.of(channel).markAuthenticated();
  }

  void sweepQueue(long nowNanos) {
    discardWaitingConnections(nowNanos - QUEUE_TIMEOUT_NANOS);
    // At the connection limit, the queue can be too short to contain an overdue connection.
    handshakeDeficit =
        Math.max(
            displacedCount,
            queue.countAcceptedBetween(nowNanos - 2 * OVERDUE_NANOS, nowNanos - OVERDUE_NANOS));
    displacedCount = 0;
  }

  private void discardWaitingConnections(long latestAcceptNanos) {
    while (queue.pollOldest(latestAcceptNanos) instanceof AcceptedConnection connection) {
      connection.discard();
      metrics.droppedCount.increment();
    }
  }

  private void stopLoops() {
    acceptorLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    handshakeLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private final AddressLimiter addresses = new AddressLimiter();
    private int acceptedCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      acceptedCount++;
      ConnectionGroup selected = groups.get(Math.floorMod(acceptedCount, groups.size()));
      int maxCount = selected.getLimits().maxConnectionCount();
      int freeCount = maxCount;
      int evictableCount = queue.getSize();
      int pendingEvictionCount = 0;
      for (ConnectionGroup group : groups) {
        int count = group.getConnectionCount();
        freeCount -= count;
        evictableCount += group.getIdleConnections().getCount();
        pendingEvictionCount += group.getIdleConnections().getPendingEvictionCount();
        if (count < selected.getConnectionCount()) {
          selected = group;
        }
      }
      int evictableSlotCount =
          Math.min(evictableCount, Math.ceilDiv(maxCount, EVICTABLE_SLOT_DIVISOR));
      AcceptedConnection connection = new AcceptedConnection((Channel) accepted, selected, queue);
      if (connection.tryEnqueue(addresses, freeCount + evictableSlotCount)) {
        for (int count = pendingEvictionCount; count < 1 - freeCount; count++) {
          evictConnection(maxCount, connection.getAcceptNanos() - 1);
        }
        handshakers.get(Math.floorMod(acceptedCount, handshakers.size())).drainQueue();
      } else {
        metrics.droppedCount.increment();
      }
    }

    private void evictConnection(int maxCount, long latestAcceptNanos) {
      IdleConnections idle = groups.getFirst().getIdleConnections();
      for (ConnectionGroup group : groups) {
        if (group.getIdleConnections().getEvictableCount() > idle.getEvictableCount()) {
          idle = group.getIdleConnections();
        }
      }
      // The queue's size includes the newcomer.
      if (idle.getEvictableCount() > 0 && queue.getSize() - 1 <= maxCount / WAITING_SLOT_DIVISOR) {
        idle.requestEviction();
      } else if (queue.pollOldest(latestAcceptNanos) instanceof AcceptedConnection oldest) {
        oldest.discard();
        metrics.droppedCount.increment();
        displacedCount++;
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
