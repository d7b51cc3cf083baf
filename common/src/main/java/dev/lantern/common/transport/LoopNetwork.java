package dev.lantern.common.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.lantern.common.FatalErrors;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Network;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} of one event loop. Confined to that loop. */
final class LoopNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(LoopNetwork.class);

  /**
   * An edge faces the Internet, so its certificate permits only the messages of this package (I5).
   */
  private static final String EDGE_PACKAGE = "lantern.v1.edge";

  private record Handler(
      Message prototype, BiConsumer<Address, Message> receiver, boolean acceptsEdges) {}

  private final PeerTransport transport;
  private final Address localAddress;
  private final EventLoop eventLoop;
  private final IntObjectMap<Handler> handlersByTypeId = new IntObjectHashMap<>();
  private final Map<Address, Link> linksByDestination = new HashMap<>();
  private final Map<Address, Link> routes = new HashMap<>();
  private final Queue<Link> unflushedLinks = new ArrayDeque<>();
  private final Frames.Encoder encoder = new Frames.Encoder();
  private final AtomicLong relayedBytes = new AtomicLong();
  private final Runnable flushTask = () -> FatalErrors.runOrHalt(this::flushLinks);

  LoopNetwork(PeerTransport transport, Address localAddress, EventLoop eventLoop) {
    this.transport = transport;
    this.localAddress = localAddress;
    this.eventLoop = eventLoop;
  }

  @Override
  public Address getLocalAddress() {
    return localAddress;
  }

  @Override
  public void send(Address destination, Message message) {
    if (!eventLoop.inEventLoop()) {
      throw new IllegalStateException(
          "thread=" + Thread.currentThread().getName() + " sent from the loop of " + localAddress);
    }
    int typeId = MessageTypes.getTypeId(message);
    if (destination.node().equals(localAddress.node())) {
      LoopNetwork receiver = transport.getLoopNetwork(destination.loopIndex());
      receiver.executeTask(() -> receiver.deliverMessage(localAddress, typeId, message));
      return;
    }
    if (message.getSerializedSize() > Frames.MAX_PAYLOAD_BYTES) {
      LOG.error(
          "Dropped a message above the frame limit: type={} bytes={}",
          message.getDescriptorForType().getFullName(),
          message.getSerializedSize());
      return;
    }
    Link link = getLink(destination);
    boolean wasEmpty = !link.hasQueuedFrames();
    if (!link.queueFrame(destination.loopIndex(), typeId, message)) {
      transport.countDroppedMessage();
      return;
    }
    transport.countSentBytes(Frames.HEADER_BYTES + message.getSerializedSize());
    if (wasEmpty) {
      // Tasks run after the loop's pending I/O, so one flush carries every response to it.
      if (unflushedLinks.isEmpty()) {
        eventLoop.execute(flushTask);
      }
      unflushedLinks.add(link);
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
    Handler previous =
        handlersByTypeId.put(
            MessageTypes.getTypeId(prototype),
            new Handler(
                prototype,
                (BiConsumer<Address, Message>) handler,
                prototype.getDescriptorForType().getFile().getPackage().equals(EDGE_PACKAGE)));
    if (previous != null) {
      throw new IllegalStateException(
          localAddress + " already has a handler for " + prototype.getClass().getName());
    }
  }

  @Override
  public void requirePeerFormat(int formatVersion) {
    transport.requirePeerFormat(formatVersion);
  }

  @Override
  public Optional<String> findRejection(String node) {
    return transport.findRejection(node);
  }

  int getRequiredPeerFormat() {
    return transport.getRequiredPeerFormat();
  }

  Frames.Encoder getEncoder() {
    return encoder;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  void executeTask(Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(() -> FatalErrors.runOrHalt(task));
    }
  }

  /** Queues the delivery of {@code byteCount} bytes from any thread, unless too many are queued. */
  boolean executeRelayedTask(long byteCount, Runnable task) {
    if (relayedBytes.get() >= Dialer.MAX_BUFFERED_BYTES) {
      return false;
    }
    relayedBytes.addAndGet(byteCount);
    executeTask(() -> {
      relayedBytes.addAndGet(-byteCount);
      task.run();
    });
    return true;
  }

  /** Returns the link that reaches {@code destination}. Once created, a link is kept connected. */
  Link getLink(Address destination) {
    Link link = routes.get(destination);
    if (link == null) {
      Address reader =
          ReadingLoops.selectReader(transport.getTopology(), localAddress, destination);
      link = linksByDestination.get(reader);
      if (link == null) {
        link = new Link(this, reader, transport.getTraffic(reader.node()));
        linksByDestination.put(reader, link);
        connectIfReachable(link);
      }
      routes.put(destination, link);
    }
    return link;
  }

  Optional<Channel> openConnection(Address destination, Link link) {
    return eventLoop.isShuttingDown()
        ? Optional.empty()
        : transport.getDialer().openConnection(eventLoop, localAddress, destination, link);
  }

  void handleLinkConnected(Link link) {
    if (isControlLink(link)) {
      transport.handlePeerConnected(link.getDestination().node());
    }
  }

  /** Replaces the connections to {@code peer}, whose control connection is new. */
  void reconnectLinks(String peer) {
    for (Link link : linksByDestination.values()) {
      if (link.getDestination().node().equals(peer) && !isControlLink(link)) {
        link.reconnect();
      }
    }
  }

  void maintainLinks() {
    long nowNanos = System.nanoTime();
    for (Link link : linksByDestination.values()) {
      link.discardExpiredFrames(nowNanos);
      connectIfReachable(link);
    }
  }

  /** Delivers a frame. A type without a handler, perhaps from a newer peer, is ignored. */
  void receiveFrame(Address source, int typeId, byte[] payload)
      throws InvalidProtocolBufferException {
    Handler handler = handlersByTypeId.get(typeId);
    if (handler != null && (handler.acceptsEdges() || !transport.isEdge(source.node()))) {
      Message message = handler.prototype().getParserForType().parseFrom(payload);
      try {
        handler.receiver().accept(source, message);
      } catch (RuntimeException | Error e) {
        FatalErrors.haltProcess(e);
      }
    }
  }

  private void deliverMessage(Address source, int typeId, Message message) {
    Handler handler = handlersByTypeId.get(typeId);
    if (handler != null) {
      handler.receiver().accept(source, message);
    }
  }

  /** Only the control link, which {@link PeerMonitor} drives, dials a peer that is down. */
  private void connectIfReachable(Link link) {
    if (!isControlLink(link) && transport.isReachable(link.getDestination().node())) {
      link.connectIfNeeded();
    }
  }

  boolean isControlLink(Link link) {
    return localAddress.loopIndex() == 0 && link.getDestination().loopIndex() == 0;
  }

  private void flushLinks() {
    while (!unflushedLinks.isEmpty()) {
      unflushedLinks.remove().flushFrames();
    }
  }
}
