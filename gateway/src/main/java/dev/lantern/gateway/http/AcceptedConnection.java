package dev.lantern.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A merchant connection and its slots in the limits. It belongs to no event loop until its
 * handshake starts. Most connections of a retry storm never get that far, and must take no time
 * from the handshakes of the others (journal/retry-storm.md).
 */
final class AcceptedConnection implements HandshakeQueue.Entry {
  private static final AttributeKey<AcceptedConnection> KEY = AttributeKey.valueOf("accepted");

  private final Channel channel;
  private final ConnectionGroup group;
  private final HandshakeQueue<AcceptedConnection> queue;
  private final InetAddress address;
  private final long prefix;
  private final long acceptNanos = System.nanoTime();
  private AddressLimiter.@Nullable Slot slot;
  private volatile boolean isRegistered;
  private volatile boolean isAborted;

  AcceptedConnection(
      Channel channel, ConnectionGroup group, HandshakeQueue<AcceptedConnection> queue) {
    this.channel = channel;
    this.group = group;
    this.queue = queue;
    this.address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    this.prefix = AddressLimiter.getPrefix(address);
  }

  /** Requires that the handshake of {@code channel} has started. */
  static AcceptedConnection of(Channel channel) {
    return channel.attr(KEY).get();
  }

  @Override
  public long getPrefix() {
    return prefix;
  }

  @Override
  public long getAcceptNanos() {
    return acceptNanos;
  }

  ConnectionGroup getGroup() {
    return group;
  }

  /** Joins the queue, or closes the socket and returns false if the address has its share. */
  boolean tryEnqueue(AddressLimiter addresses, int freeCount) {
    slot = addresses.tryAddConnection(address, freeCount, this::abort);
    if (slot == null) {
      channel.unsafe().closeForcibly();
      return false;
    }
    group.addConnectionCount(1);
    queue.addConnection(this);
    return true;
  }

  /** Closes a connection that the caller has removed from the queue. */
  void discard() {
    channel.unsafe().closeForcibly();
    releaseSlots();
  }

  /** Registers a connection that the caller has removed from the queue, on {@code loop}. */
  ChannelFuture register(EventLoop loop) {
    channel.attr(KEY).set(this);
    channel.closeFuture().addListener(_ -> releaseSlots());
    group.configureChannel(channel);
    ChannelFuture registration = loop.register(channel);
    isRegistered = true;
    if (isAborted) {
      closeOnOwningLoop();
    }
    return registration;
  }

  /** Exempts the connection from eviction, on its loop. */
  void markAuthenticated() {
    Objects.requireNonNull(slot).markAuthenticated();
  }

  private void abort() {
    isAborted = true;
    if (queue.tryRemove(this)) {
      discard();
    } else if (isRegistered) {
      closeOnOwningLoop();
    }
  }

  /** The owning loop changes after the handshake. */
  private void closeOnOwningLoop() {
    EventLoop loop = channel.eventLoop();
    loop.execute(() -> {
      if (channel.eventLoop().equals(loop) && channel.isRegistered()) {
        channel.unsafe().close(channel.voidPromise());
      } else if (channel.isOpen()) {
        closeOnOwningLoop();
      }
    });
  }

  private void releaseSlots() {
    group.addConnectionCount(-1);
    Objects.requireNonNull(slot).release();
  }
}
