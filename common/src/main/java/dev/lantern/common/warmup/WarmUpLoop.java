package dev.lantern.common.warmup;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Address;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** A temporary event loop whose messages reach no other loop and no other process. */
public final class WarmUpLoop implements AutoCloseable {
  public static final Address ADDRESS = new Address("warm-up", 1);

  private final EventLoop eventLoop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory(ADDRESS.node(), true), EpollIoHandler.newFactory())
          .next();
  private final NodeLoop loop =
      new NodeLoop(eventLoop, new LoopbackNetwork(ADDRESS, eventLoop), NodeLoop.createWallClock());

  public NodeLoop getLoop() {
    return loop;
  }

  @Override
  public void close() {
    eventLoop.parent().shutdownGracefully(100, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }
}
