package dev.lantern.sandbox.network;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.transport.PacedIoHandler;
import dev.lantern.sandbox.network.NetworkConfiguration.Route;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Forwards TCP connections with the delay and the cuts of the link between their two hosts.
 *
 * <p>Merchant connections have event loops of their own, so that a connection storm adds no jitter
 * to replication and leases. Acquirer connections have one that polls rarely: their time is part of
 * the acquirer's, and so is no added latency.
 */
final class LinkProxy implements AutoCloseable {
  /** Adds to the configured delay, and only under load. */
  private static final Duration MAX_POLL_PERIOD = Duration.ofNanos(200_000);

  private static final Duration MAX_ACQUIRER_POLL_PERIOD = Duration.ofMillis(2);

  private static final int ACCEPT_BACKLOG = 4096;
  private static final int MAX_STARTING_LINKS_PER_LOOP = 16;
  private static final int MAX_WAITING_LINK_COUNT = 2048;

  private final NetworkConfiguration configuration;
  private final LinkConditions conditions;
  private final EventLoopGroup linkLoops;
  private final EventLoopGroup merchantLoops;
  private final EventLoopGroup acquirerLoop;
  private final AcceptQueue linkAcceptQueue;

  /** A busy relay loop accepts 16 connections an iteration, and lets the accept queue overflow. */
  private final EventLoopGroup acceptorLoop = createLoops("acceptor", 1, Duration.ZERO);

  private final Set<Relay> relays = ConcurrentHashMap.newKeySet();

  LinkProxy(NetworkConfiguration configuration) {
    this.configuration = configuration;
    this.conditions = new LinkConditions(configuration.siteLatencyMs());
    int threadCount = configuration.threadCount();
    this.linkLoops = createLoops("link", threadCount, MAX_POLL_PERIOD);
    this.merchantLoops =
        createLoops("merchant-link", Math.ceilDiv(threadCount, 2), MAX_POLL_PERIOD);
    this.acquirerLoop = createLoops("acquirer-link", 1, MAX_ACQUIRER_POLL_PERIOD);
    this.linkAcceptQueue =
        new AcceptQueue(threadCount * MAX_STARTING_LINKS_PER_LOOP, MAX_WAITING_LINK_COUNT);
  }

  /** Listens on every route. */
  void start() {
    for (Route route : configuration.routes()) {
      EventLoopGroup loops =
          switch (route.host().kind()) {
            case MERCHANT_API, EDGE_API, EDGE -> merchantLoops;
            case ACQUIRER -> acquirerLoop;
            default -> linkLoops;
          };
      listen(route.listen(), loops, client -> startRelay(client, route));
    }
  }

  /** Passes each connection to {@code onAccepted}, on its event loop and before any read. */
  void listenForMerchants(Endpoint endpoint, Consumer<Channel> onAccepted) {
    listen(endpoint, merchantLoops, onAccepted);
  }

  /** Forwards {@code client} along {@code route}. Called on the client's event loop. */
  Relay startRelay(Channel client, Route route) {
    String sourceAddress =
        ((InetSocketAddress) client.remoteAddress()).getAddress().getHostAddress();
    Host source = configuration.hostsByAddress().getOrDefault(sourceAddress, Host.MERCHANT);
    Relay relay = new Relay(conditions, client, source, route);
    // Registered before it reads the cuts, so that it cannot miss a concurrent change.
    relays.add(relay);
    relay.getClosure().thenRun(() -> relays.remove(relay));
    relay.start();
    return relay;
  }

  List<Cut> getCuts() {
    return conditions.getCuts();
  }

  /** Replaces the cuts, and returns when every connection obeys them. */
  void setCuts(List<Cut> cuts) {
    conditions.setCuts(cuts);
    relays.stream().map(Relay::refreshCuts).toList().forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    for (EventLoopGroup loops : List.of(acceptorLoop, linkLoops, merchantLoops, acquirerLoop)) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static EventLoopGroup createLoops(String name, int threadCount, Duration maxPollPeriod) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name),
        PacedIoHandler.newFactory(maxPollPeriod, /* minUtilization= */ 0));
  }

  private void listen(Endpoint endpoint, EventLoopGroup loops, Consumer<Channel> onAccepted) {
    ServerBootstrap bootstrap = new ServerBootstrap();
    if (loops.equals(linkLoops)) {
      bootstrap.handler(linkAcceptQueue);
    }
    ChannelFuture binding =
        bootstrap
            .group(acceptorLoop, loops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new AcceptHandler(onAccepted));
                  }
                })
            .bind(endpoint.toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new OperationException("Cannot listen on " + endpoint, binding.cause());
    }
  }

  private static final class AcceptHandler extends ChannelInboundHandlerAdapter {
    private final Consumer<Channel> onAccepted;

    private AcceptHandler(Consumer<Channel> onAccepted) {
      this.onAccepted = onAccepted;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.pipeline().remove(this);
      onAccepted.accept(context.channel());
    }
  }
}
