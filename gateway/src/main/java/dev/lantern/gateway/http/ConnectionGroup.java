package dev.lantern.gateway.http;

import dev.lantern.common.transport.PeriodicTimer;
import dev.lantern.common.transport.ReadBuffers;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The merchant connections of one event loop. Methods run on that loop unless they say so. */
public final class ConnectionGroup {
  /**
   * Most connections of a pool are idle, and visiting one misses the cache several times. So the
   * sweep's period is as long as the shortest timeout allows: 1.6 s by default.
   */
  private static final double SWEEP_PERIOD_PER_RECEIVE_TIMEOUT = 0.16;

  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionGroup.class);

  /** A sweep of all connections at once would stop the loop for milliseconds. */
  static final int SWEEP_SLICE_COUNT = 32;

  private static final long CLOSE_GRACE_MILLIS = 1_000;

  /** Lets the load balancer see that {@code GET /ready} fails before most clients reconnect. */
  private static final long EVICTION_GRACE_MILLIS = 250;

  private static final long REBALANCE_PERIOD_MILLIS = 1_000;

  /** A throttled connection has a backlog in transit, which is still served. */
  private static final long REBALANCE_GRACE_MILLIS = 30_000;

  /** One TLS record, and the unit in which {@link ReadScheduler} shares the loop. */
  private static final int MAX_READ_BYTES = 16 * 1024;

  private static final int MAX_READS_PER_ITERATION = 16;
  private static final ReadBuffers READ_BUFFERS = new ReadBuffers(MAX_READ_BYTES);

  /** Covers the largest request with its headers and its TLS framing. */
  private static final int MAX_PENDING_READ_COUNT = 2 * HttpLimits.MAX_BODY_BYTES / MAX_READ_BYTES;

  private final EventLoop loop;

  private final HttpLimits limits;
  private final MerchantHandler handler;
  private final BufferLimiter buffers;
  private final List<Map<MerchantConnection, ConnectionMeter>> slices =
      Stream.<Map<MerchantConnection, ConnectionMeter>>generate(HashMap::new)
          .limit(SWEEP_SLICE_COUNT)
          .toList();
  private final Set<MerchantConnection> http2Connections = new HashSet<>();
  private final AtomicInteger channelCount = new AtomicInteger();
  private final RecvByteBufAllocator readAllocator =
      READ_BUFFERS.createAllocator(MAX_READS_PER_ITERATION);
  private final Http1Responses http1Responses = new Http1Responses();
  private final ReadScheduler readScheduler;
  private final IdleConnections idleConnections;
  private final AtomicLong retiredRequestCount = new AtomicLong();
  private int nextSliceIndex;

  /** Creates a group that is served by {@code handler}. Callable from any thread. */
  public ConnectionGroup(EventLoop loop, HttpLimits limits, MerchantHandler handler) {
    this.loop = loop;

    this.limits = limits;
    this.handler = handler;
    this.buffers = new BufferLimiter(limits.maxBufferedBytesPerLoop());
    this.readScheduler = new ReadScheduler(loop);
    this.idleConnections = new IdleConnections(loop, limits.receiveTimeout());

    long slicePeriodNanos =
        Math.round(
            limits.receiveTimeout().toNanos()
                * SWEEP_PERIOD_PER_RECEIVE_TIMEOUT
                / SWEEP_SLICE_COUNT);
    PeriodicTimer.start(loop, slicePeriodNanos, this::sweepNextSlice);
    loop.scheduleWithFixedDelay(
        this::rebalanceConnection,
        REBALANCE_PERIOD_MILLIS,
        REBALANCE_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Returns the number of open connections, with or without a handshake, on any thread. */
  public int getConnectionCount() {
    return channelCount.get();
  }

  /** Returns how many requests have arrived on retired connections, on any thread. */
  public long getRetiredRequestCount() {
    return retiredRequestCount.get();
  }

  /**
   * Closes the current connections without failing any request. An idle HTTP/1.1 connection stays
   * open until it has served one more or times out, since its close could cross a request.
   */
  public void retireConnections() {
    for (MerchantConnection connection : listConnections()) {
      if (!connection.retire()) {
        startClosing(connection, CLOSE_GRACE_MILLIS);
      }
    }
  }

  /** Closes the idle retired connections now, and retires the rest. */
  public void closeRetiredConnections() {
    retireConnections();
    listConnections().stream()
        .filter(MerchantConnection::retire)
        .forEach(MerchantConnection::closeWhenIdle);
  }

  /**
   * Closes the connections that are not retired: each after its open requests, or if it is idle,
   * after a second.
   */
  public void closeConnections() {
    listConnections().forEach(connection -> startClosing(connection, CLOSE_GRACE_MILLIS));
  }

  /** Like {@link #closeConnections} with a shorter wait, for a loop that serves too slowly. */
  public void evictConnections() {
    listConnections().forEach(connection -> startClosing(connection, EVICTION_GRACE_MILLIS));
  }

  IdleConnections getIdleConnections() {
    return idleConnections;
  }

  /** Counts an accepted or a closed connection, on any thread. */
  void addConnectionCount(int delta) {
    channelCount.addAndGet(delta);
  }

  /** Configures an unregistered {@code channel} before its handshake, on any thread. */
  void configureChannel(Channel channel) {
    channel.config().setAutoRead(false).setRecvByteBufAllocator(readAllocator);
  }

  /**
   * Takes ownership of an unregistered {@code channel} after its handshake, on any thread. {@code
   * onInstalled} runs on this loop, once the codec is in the pipeline.
   */
  void adoptConnection(
      Channel channel, ConnectionMeter meter, boolean isHttp2, Runnable onInstalled) {
    loop.register(channel)
        .addListener(_ -> {
          if (channel.isActive()) {
            installCodec(channel, meter, isHttp2);
            channel.config().setAutoRead(true);
            onInstalled.run();
            meter.updateCharge();
            buffers.enforceLimit();
          }
        });
  }

  static void closeOnError(ChannelHandlerContext context, Throwable cause) {
    // Only the type is logged: a decoder's message can quote the client's bytes.
    LOGGER.debug("Closing a merchant connection after {}", cause.getClass().getName());
    context.close();
  }

  /**
   * Passes what waits in the socket of {@code channel} to its pipeline now. A stalled loop runs its
   * timers before its next poll, and would take a client whose input it has not read for silent.
   */
  static void readPendingInput(Channel channel) {
    for (int count = 0; count < MAX_PENDING_READ_COUNT; count++) {
      if (!channel.isActive() || !channel.config().isAutoRead()) {
        return;
      }
      ByteBuf input = channel.alloc().directBuffer(MAX_READ_BYTES);
      try {
        int byteCount =
            ((UnixChannel) channel)
                .fd()
                .read(input.nioBuffer(0, MAX_READ_BYTES), 0, MAX_READ_BYTES);
        if (byteCount <= 0) {
          return;
        }
        input.writerIndex(byteCount);
        channel.pipeline().fireChannelRead(input.retain()).fireChannelReadComplete();
      } catch (IOException e) {
        channel.pipeline().fireExceptionCaught(e);
        return;
      } finally {
        input.release();
      }
    }
  }

  void dispatchRequest(
      MerchantRequest request, boolean isConnectionRetired, Consumer<MerchantResponse> responder) {
    if (isConnectionRetired) {
      retiredRequestCount.incrementAndGet();
      handler.handleLastRequest(request, responder);
    } else {
      handler.handleRequest(request, responder);
    }
  }

  Http1Responses getHttp1Responses() {
    return http1Responses;
  }

  HttpLimits getLimits() {
    return limits;
  }

  MerchantHandler getHandler() {
    return handler;
  }

  long getBufferedBytes() {
    return buffers.getUsedBytes();
  }

  private void installCodec(Channel channel, ConnectionMeter meter, boolean isHttp2) {
    meter.attachLimiter(buffers);
    MerchantConnection connection;
    if (isHttp2) {
      ReadScheduler.ConnectionReader reader = readScheduler.createReader();
      channel.pipeline().addAfter(channel.pipeline().context(meter).name(), null, reader);
      Http2MerchantConnection codec =
          new Http2ConnectionBuilder(this, meter.getBudget(), reader).createConnection();
      channel.pipeline().addLast(codec);
      connection = codec;
      http2Connections.add(codec);
    } else {
      long handshakeNanos = System.nanoTime() - AcceptedConnection.of(channel).getAcceptNanos();
      connection = Http1MerchantConnection.install(this, channel, meter, handshakeNanos);
    }
    channel.pipeline().addLast(new ErrorHandler());
    meter.attachCodec(connection::getRetainedBytes);
    getSlice(connection).put(connection, meter);
    channel
        .closeFuture()
        .addListener(_ -> {
          getSlice(connection).remove(connection);
          http2Connections.remove(connection);
          idleConnections.removeConnection(connection);
        });
  }

  private Map<MerchantConnection, ConnectionMeter> getSlice(MerchantConnection connection) {
    // The low bits select a bucket within the slice.
    return slices.get((connection.hashCode() >>> 24) % SWEEP_SLICE_COUNT);
  }

  private List<MerchantConnection> listConnections() {
    return slices.stream().flatMap(slice -> slice.keySet().stream()).toList();
  }

  /**
   * Makes one throttled client reconnect. Its connection can then go to a loop or a gateway with
   * spare capacity, such as one that has restarted; HTTP/2 connections would otherwise never move.
   */
  private void rebalanceConnection() {
    for (MerchantConnection connection : http2Connections) {
      if (connection.isThrottled() && startClosing(connection, REBALANCE_GRACE_MILLIS)) {
        return;
      }
    }
  }

  /** Returns false if {@code connection} was already closing. */
  private boolean startClosing(MerchantConnection connection, long graceMillis) {
    if (!connection.announceClose()) {
      return false;
    }
    loop.schedule(
        () -> {
          if (getSlice(connection).containsKey(connection)) {
            connection.closeWhenIdle();
          }
        },
        graceMillis,
        TimeUnit.MILLISECONDS);
    return true;
  }

  void sweepNextSlice() {
    Map<MerchantConnection, ConnectionMeter> slice = slices.get(nextSliceIndex);
    nextSliceIndex = (nextSliceIndex + 1) % SWEEP_SLICE_COUNT;
    long nowNanos = System.nanoTime();
    long idleTimeoutNanos = limits.idleTimeout().toNanos();
    long minIdleNanos = limits.receiveTimeout().toNanos();
    List<MerchantConnection> dueConnections = new ArrayList<>();
    slice.forEach((connection, meter) -> {
      if (connection.needsSweep(nowNanos, minIdleNanos, idleTimeoutNanos)) {
        meter.updateCharge();
        dueConnections.add(connection);
      }
    });
    buffers.enforceLimit();
    for (MerchantConnection connection : dueConnections) {
      connection.enforceTimeouts(nowNanos, idleTimeoutNanos);
      if (slice.containsKey(connection)) {
        idleConnections.updateConnection(connection, nowNanos);
      }
    }
  }

  /** Ends a pipeline. Netty would log each reset that reached its own last handler. */
  static final class ErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeOnError(context, cause);
    }
  }
}
