package dev.lantern.common.transport;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;

/** A node's peer port, and a {@link Network} for each of its loops. */
public final class PeerTransport {
  private static final long TICK_MILLIS = 100;
  private static final int MIN_PING_INTERVAL_TICKS = 2;

  /** Lengthens the ping interval in large clusters, so that a node's ping rate stays bounded. */
  private static final int MAX_PINGS_PER_TICK = 20;

  /** Reclaims inbound connections whose sender abandoned them during a cut. */
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

  private final NodeConfiguration node;
  private final PeerDirectory peers;
  private final Dialer dialer;
  private final PeerAcceptor acceptor;
  private final List<LoopNetwork> networks = new ArrayList<>();
  private final Map<String, PeerMonitor> monitorsByPeer = new ConcurrentHashMap<>();
  private final Map<String, PeerTraffic> trafficByPeer = new ConcurrentHashMap<>();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder droppedMessageCount = new LongAdder();
  private final AtomicInteger requiredPeerFormat = new AtomicInteger();
  private volatile IntConsumer formatListener = _ -> {};

  /** Creates the transport of {@code node}, whose control loop is the first of {@code loops}. */
  public PeerTransport(
      NodeConfiguration node,
      PeerDirectory peers,
      Secrets secrets,
      WallClock clock,
      List<EventLoop> loops) {
    this.node = node;
    this.peers = peers;
    this.dialer =
        new Dialer(
            peers,
            TlsContexts.createPeerClientContext(secrets, node.name(), clock),
            new InetSocketAddress(node.peer().listen().host(), 0));
    this.acceptor =
        new PeerAcceptor(
            this, peers, TlsContexts.createPeerServerContext(secrets, node.name(), clock));
    for (EventLoop loop : loops) {
      networks.add(new LoopNetwork(this, new Address(node.name(), networks.size()), loop));
    }
  }

  public Network getNetwork(int loopIndex) {
    return getLoopNetwork(loopIndex);
  }

  /** See {@link Network#requirePeerFormat}. The requirement never decreases. */
  public void requirePeerFormat(int formatVersion) {
    if (requiredPeerFormat.getAndAccumulate(formatVersion, Math::max) < formatVersion) {
      formatListener.accept(formatVersion);
    }
  }

  /** Sets the callback for each increase of the required format. It must not block. */
  public void setFormatListener(IntConsumer listener) {
    formatListener = listener;
  }

  public void registerMetrics(PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("lantern_peer_reachable")
        .help("Whether the peer answers heartbeats")
        .labelNames("peer")
        .callback(gauge ->
            monitorsByPeer.keySet().stream()
                .filter(peers::containsNode)
                .forEach(peer -> gauge.call(isReachable(peer) ? 1 : 0, peer)))
        .register(registry);
    CounterWithCallback.builder()
        .name("lantern_peer_sent_bytes_total")
        .help("Bytes queued for other nodes, before encryption")
        .callback(counter -> counter.call(sentBytes.doubleValue()))
        .register(registry);
    CounterWithCallback.builder()
        .name("lantern_peer_dropped_messages_total")
        .help("Messages dropped because the outbound buffer of a link was full")
        .callback(counter -> counter.call(droppedMessageCount.doubleValue()))
        .register(registry);
  }

  /** Listens and connects. The transport stops when its event loops shut down. */
  public void start() {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(networks.getFirst().getEventLoop())
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
            .childOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS)
            .childHandler(acceptor)
            .bind(node.peer().listen().toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new OperationException(
          "Cannot listen on peer address " + node.peer().listen(), binding.cause());
    }
    scheduleTicks(networks.getFirst(), this::checkPeers);
    networks.forEach(network -> scheduleTicks(network, network::maintainLinks));
  }

  LoopNetwork getLoopNetwork(int loopIndex) {
    return networks.get(loopIndex);
  }

  Optional<String> findRejection(String peer) {
    return acceptor.findRejection(peer);
  }

  int getRequiredPeerFormat() {
    return requiredPeerFormat.get();
  }

  int getLoopCount() {
    return networks.size();
  }

  Topology getTopology() {
    return peers.getTopology();
  }

  boolean isEdge(String peer) {
    return peers.getTopology().findNode(peer).orElse(null) instanceof Topology.Node found
        && found.role() == Role.EDGE;
  }

  Dialer getDialer() {
    return dialer;
  }

  boolean isReachable(String peer) {
    PeerMonitor monitor = monitorsByPeer.get(peer);
    return monitor != null && monitor.isReachable();
  }

  PeerTraffic getTraffic(String peer) {
    return trafficByPeer.computeIfAbsent(peer, _ -> new PeerTraffic());
  }

  void countSentBytes(int byteCount) {
    sentBytes.add(byteCount);
  }

  void countDroppedMessage() {
    droppedMessageCount.increment();
  }

  /** The peer is new, has restarted or was cut off, so no older connection to it is trusted. */
  void handlePeerConnected(String peer) {
    Topology topology = peers.getTopology();
    for (LoopNetwork network : networks) {
      network.executeTask(() -> {
        ExpectedLinks.listDestinations(topology, network.getLocalAddress(), topology.getNode(peer))
            .forEach(network::getLink);
        network.reconnectLinks(peer);
      });
    }
  }

  private void checkPeers() {
    List<Topology.Node> nodes = peers.getTopology().getNodes();
    int pingIntervalTicks = Math.max(MIN_PING_INTERVAL_TICKS, nodes.size() / MAX_PINGS_PER_TICK);
    for (Topology.Node peer : nodes) {
      if (!peer.name().equals(node.name()) && ExpectedLinks.arePeers(node.role(), peer.role())) {
        monitorsByPeer
            .computeIfAbsent(
                peer.name(),
                name ->
                    new PeerMonitor(
                        networks.getFirst().getLink(Address.ofControlLoop(name)), getTraffic(name)))
            .checkPeer(pingIntervalTicks);
      }
    }
  }

  private static void scheduleTicks(LoopNetwork network, Runnable task) {
    network.executeTask(task);
    PeriodicTimer.start(network.getEventLoop(), TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), task);
  }
}
