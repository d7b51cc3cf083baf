package dev.lantern.sandbox.load;

import dev.lantern.common.security.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Opens TLS connections to equivalent URLs in rotation, and for a while avoids one that has not
 * accepted a TCP connection or whose health check fails. Thread-safe.
 */
final class Connector {
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The Java SDK's. The request's own timeout covers the TLS handshake. */
  private static final int CONNECT_TIMEOUT_MS = 30_000;

  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 2 << 20);

  /** A URL and its address, which is resolved once. */
  static final class Destination {
    final URI url;
    private final InetSocketAddress address;
    private volatile long avoidedUntilNanos = System.nanoTime();

    private Destination(URI url) {
      this.url = url;
      address =
          new InetSocketAddress(
              url.getHost(), url.getPort() < 0 ? HttpScheme.HTTPS.port() : url.getPort());
    }
  }

  private final List<Destination> destinations;
  private final List<InetAddress> sourceAddresses;
  private final SslContext tls;
  private final HealthChecks healthChecks;
  private final AtomicInteger selectionCount = new AtomicInteger();

  Connector(
      List<URI> urls,
      List<InetAddress> sourceAddresses,
      SslContext tls,
      HealthChecks healthChecks) {
    this.healthChecks = healthChecks;
    this.destinations = urls.stream().map(Destination::new).toList();
    this.sourceAddresses = sourceAddresses;
    this.tls = tls;
  }

  /** Returns a context whose connections all make a full handshake. */
  static SslContext createTlsContext(Path caCertificate, String applicationProtocol) {
    SslContext tls = TlsContexts.createClientContext(caCertificate, applicationProtocol);
    ((OpenSslSessionContext) tls.sessionContext()).setSessionCacheEnabled(false);
    return tls;
  }

  /** Closes ahead of the TLS handler, whose close_notify a silent peer would never read. */
  static void closeSocket(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  static String describeError(Throwable error) {
    return error.getClass().getSimpleName() + ": " + error.getMessage();
  }

  int getDestinationCount() {
    return destinations.size();
  }

  /** Returns the next destination that is not avoided, or the next of all if each one is. */
  Destination selectDestination() {
    long nowNanos = System.nanoTime();
    List<Destination> available =
        destinations.stream()
            .filter(
                next -> nowNanos - next.avoidedUntilNanos >= 0 && healthChecks.isReady(next.url))
            .toList();
    List<Destination> candidates = available.isEmpty() ? destinations : available;
    return candidates.get(Math.floorMod(selectionCount.getAndIncrement(), candidates.size()));
  }

  /**
   * Returns the result of the TCP connection.
   *
   * @param initializer called on {@code loop}, with a channel that has only its {@link SslHandler}
   */
  ChannelFuture connect(Destination destination, EventLoop loop, Consumer<Channel> initializer) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SslHandler handler =
                        tls.newHandler(
                            channel.alloc(),
                            destination.url.getHost(),
                            destination.address.getPort());
                    handler.setHandshakeTimeoutMillis(0);
                    channel.pipeline().addLast(handler);
                    initializer.accept(channel);
                  }
                });
    if (!sourceAddresses.isEmpty()) {
      // Choosing the port at connect lets connections to different destinations share it.
      bootstrap
          .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
          .localAddress(
              sourceAddresses.get(ThreadLocalRandom.current().nextInt(sourceAddresses.size())), 0);
    }
    return bootstrap
        .connect(destination.address)
        .addListener(result -> {
          if (!result.isSuccess()) {
            destination.avoidedUntilNanos = System.nanoTime() + AVOIDANCE_NANOS;
          }
        });
  }
}
