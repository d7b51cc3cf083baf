package dev.lantern.gateway.http;

import dev.lantern.common.fairness.FairQueue;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Starts the TLS handshakes of one event loop a few at a time, so that in a burst beyond the loop's
 * capacity some finish promptly, and not all of them late.
 *
 * <p>The newest connection goes first. A load balancer's health check that waited behind the burst
 * would time out, and the load balancer would cause the next burst by closing every connection.
 *
 * <p>Every second start goes to the client addresses in turn, so that one address's flood cannot
 * take all handshakes.
 */
final class HandshakeQueue extends EvictableConnections {
  private static final int MAX_BURST = 32;

  private record WaitingChannel(Channel channel, long prefix, long acceptNanos) {}

  private final EventExecutor loop;
  private final long intervalNanos;
  private final long timeoutNanos;
  private final Consumer<Channel> handshakeStarter;
  private final SequencedSet<WaitingChannel> waitingChannels = new LinkedHashSet<>();

  /** Each of these addresses has one entry in {@link #prefixes}. */
  private final Map<Long, SequencedSet<WaitingChannel>> channelsByPrefix = new HashMap<>();

  private final FairQueue<Long> prefixes = new FairQueue<>(/* burstCost= */ 1);
  private volatile int waitingCount;
  private boolean isTimerSet;
  private boolean isFairTurn;
  private long nextStartNanos;

  /** Creates a queue that closes a channel which has waited for longer than {@code timeout}. */
  HandshakeQueue(
      EventExecutor loop, Duration interval, Duration timeout, Consumer<Channel> handshakeStarter) {
    super(loop);
    this.intervalNanos = interval.toNanos();
    this.loop = loop;
    this.timeoutNanos = timeout.toNanos();
    this.handshakeStarter = handshakeStarter;
    this.nextStartNanos = loop.ticker().nanoTime();
  }

  void addChannel(Channel channel) {
    // A reset is reported even while the channel is not read.
    channel.pipeline().addLast(new ConnectionGroup.ErrorHandler());
    long prefix =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? AddressLimiter.getPrefix(address.getAddress())
            : 0;
    WaitingChannel waiting = new WaitingChannel(channel, prefix, loop.ticker().nanoTime());
    if (!channelsByPrefix.containsKey(prefix)) {
      prefixes.addItem(prefix, 1, prefix);
    }
    channelsByPrefix.computeIfAbsent(prefix, _ -> new LinkedHashSet<>()).add(waiting);
    waitingChannels.add(waiting);
    waitingCount = waitingChannels.size();
    if (!isTimerSet) {
      startHandshakes();
    }
  }

  @Override
  int getCount() {
    return waitingCount;
  }

  /** Closes the channel that has waited longest, which would be the last to start. */
  @Override
  void evictConnection() {
    if (!waitingChannels.isEmpty()) {
      removeChannel(waitingChannels.getFirst()).close();
    }
  }

  private void startHandshakes() {
    long nowNanos = loop.ticker().nanoTime();
    while (!waitingChannels.isEmpty()
        && nowNanos - waitingChannels.getFirst().acceptNanos() > timeoutNanos) {
      evictConnection();
    }
    long earliestNanos = nowNanos - MAX_BURST * intervalNanos;
    if (nextStartNanos - earliestNanos < 0) {
      nextStartNanos = earliestNanos;
    }
    while (nextStartNanos - nowNanos <= 0 && !waitingChannels.isEmpty()) {
      isFairTurn = !isFairTurn;
      Channel channel = removeChannel(isFairTurn ? findFairChannel() : waitingChannels.getLast());
      if (channel.isOpen()) {
        nextStartNanos += intervalNanos;
        channel.pipeline().removeLast();
        handshakeStarter.accept(channel);
      }
    }
    isTimerSet = !waitingChannels.isEmpty();
    if (isTimerSet) {
      loop.schedule(this::startHandshakes, intervalNanos, TimeUnit.NANOSECONDS);
      return;
    }
    channelsByPrefix.clear();
    while (!prefixes.isEmpty()) {
      prefixes.removeFirst();
    }
    prefixes.forgetUsage();
  }

  /** Returns the newest channel of the address whose turn it is. */
  private WaitingChannel findFairChannel() {
    while (true) {
      long prefix = prefixes.removeFirst();
      SequencedSet<WaitingChannel> channels = Objects.requireNonNull(channelsByPrefix.get(prefix));
      if (!channels.isEmpty()) {
        prefixes.addItem(prefix, 1, prefix);
        return channels.getLast();
      }
      channelsByPrefix.remove(prefix);
    }
  }

  private Channel removeChannel(WaitingChannel waiting) {
    waitingChannels.remove(waiting);
    waitingCount = waitingChannels.size();
    Objects.requireNonNull(channelsByPrefix.get(waiting.prefix())).remove(waiting);
    return waiting.channel();
  }
}
