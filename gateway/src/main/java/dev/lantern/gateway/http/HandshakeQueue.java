package dev.lantern.gateway.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Starts the TLS handshakes of one event loop a few at a time, so that in a burst beyond the loop's
 * capacity some finish promptly, and not all of them late.
 *
 * <p>The newest connection goes first. A load balancer's health check that waited behind the burst
 * would time out, and the load balancer would cause the next burst by closing every connection.
 */
final class HandshakeQueue {

  private static final int MAX_BURST = 32;

  private record WaitingChannel(Channel channel, long acceptNanos) {}

  private final EventExecutor loop;
  private final long intervalNanos;
  private final long timeoutNanos;
  private final Consumer<Channel> handshakeStarter;
  private final Deque<WaitingChannel> waitingChannels = new ArrayDeque<>();
  private long nextStartNanos;

  /** Creates a queue that closes a channel which has waited for longer than {@code timeout}. */
  HandshakeQueue(
      EventExecutor loop, Duration interval, Duration timeout, Consumer<Channel> handshakeStarter) {
    this.intervalNanos = interval.toNanos();
    this.loop = loop;
    this.timeoutNanos = timeout.toNanos();
    this.handshakeStarter = handshakeStarter;
    this.nextStartNanos = loop.ticker().nanoTime();
  }

  void addChannel(Channel channel) {
    // A reset is reported even while the channel is not read.
    channel.pipeline().addLast(new ConnectionGroup.ErrorHandler());
    waitingChannels.add(new WaitingChannel(channel, loop.ticker().nanoTime()));
    // With others waiting, a timer is already set.
    if (waitingChannels.size() == 1) {
      startHandshakes();
    }
  }

  private void startHandshakes() {
    long nowNanos = loop.ticker().nanoTime();
    while (!waitingChannels.isEmpty()
        && nowNanos - waitingChannels.getFirst().acceptNanos() > timeoutNanos) {
      waitingChannels.removeFirst().channel().close();
    }
    long earliestNanos = nowNanos - MAX_BURST * intervalNanos;
    if (nextStartNanos - earliestNanos < 0) {
      nextStartNanos = earliestNanos;
    }
    while (nextStartNanos - nowNanos <= 0 && !waitingChannels.isEmpty()) {
      Channel channel = waitingChannels.removeLast().channel();
      if (channel.isOpen()) {
        nextStartNanos += intervalNanos;
        channel.pipeline().removeLast();
        handshakeStarter.accept(channel);
      }
    }
    if (!waitingChannels.isEmpty()) {
      loop.schedule(this::startHandshakes, intervalNanos, TimeUnit.NANOSECONDS);
    }
  }
}
