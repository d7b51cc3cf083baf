package dev.lantern.common.transport;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Keeps one client without a certificate from using up a node's file descriptors. Thread-safe. */
final class UnauthenticatedConnections {
  /** Enough for a whole site that reconnects at once through one address translator. */
  static final int MAX_COUNT_PER_CLIENT = 1_024;

  private final Map<Channel, InetAddress> clientsByChannel = new HashMap<>();
  private final Map<InetAddress, Integer> countsByClient = new HashMap<>();

  /** Counts {@code channel} until it closes or is removed, unless its client is at the limit. */
  synchronized boolean tryAdd(Channel channel) {
    InetAddress client = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    if (countsByClient.getOrDefault(client, 0) >= MAX_COUNT_PER_CLIENT) {
      return false;
    }
    clientsByChannel.put(channel, client);
    countsByClient.merge(client, 1, Integer::sum);
    channel.closeFuture().addListener(_ -> remove(channel));
    return true;
  }

  synchronized void remove(Channel channel) {
    InetAddress client = clientsByChannel.remove(channel);
    if (client != null) {
      countsByClient.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
