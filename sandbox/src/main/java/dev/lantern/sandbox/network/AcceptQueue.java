package dev.lantern.sandbox.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Limits how many accepted connections the relay loops start between two polls for I/O.
 *
 * <p>Every node probes each silent peer ten times a second. Without a limit, a loop that lacks CPU
 * time starts only expired probes and delays the pongs that would end the probing.
 *
 * <p>The listeners that share an instance must share one event loop.
 */
@ChannelHandler.Sharable
final class AcceptQueue extends ChannelInboundHandlerAdapter {
  /** Above this count the newest connection starts first, since its client has not timed out. */
  private static final int MAX_FIFO_COUNT = 128;

  private record Connection(ChannelHandlerContext listener, Channel channel) {}

  private final int maxStartingCount;
  private final int maxWaitingCount;
  private final Deque<Connection> waitingConnections = new ArrayDeque<>();
  private int startingCount;

  /** Creates a queue that closes its oldest connection above {@code maxWaitingCount}. */
  AcceptQueue(int maxStartingCount, int maxWaitingCount) {
    this.maxStartingCount = maxStartingCount;
    this.maxWaitingCount = maxWaitingCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    waitingConnections.add(new Connection(context, (Channel) message));
    if (waitingConnections.size() > maxWaitingCount) {
      closeConnection(waitingConnections.remove());
    }
    startConnections();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // Listeners close only together, when the proxy does.
    waitingConnections.forEach(AcceptQueue::closeConnection);
    waitingConnections.clear();
    context.fireChannelInactive();
  }

  private void startConnections() {
    while (startingCount < maxStartingCount && !waitingConnections.isEmpty()) {
      startConnection(
          waitingConnections.size() > MAX_FIFO_COUNT
              ? waitingConnections.removeLast()
              : waitingConnections.removeFirst());
    }
  }

  private void startConnection(Connection connection) {
    startingCount++;
    // ServerBootstrap's handler assigns the channel its event loop.
    connection.listener().fireChannelRead(connection.channel());
    EventLoop relayLoop = connection.channel().eventLoop();
    Runnable releaseSlot = () -> connection.listener().executor().execute(this::finishStart);
    // A timer that is set on its own loop fires only after the next poll.
    relayLoop.execute(() -> relayLoop.schedule(releaseSlot, 0, TimeUnit.NANOSECONDS));
  }

  private void finishStart() {
    startingCount--;
    startConnections();
  }

  /** A channel without an event loop does not support {@link Channel#close}. */
  private static void closeConnection(Connection connection) {
    connection.channel().unsafe().closeForcibly();
  }
}
