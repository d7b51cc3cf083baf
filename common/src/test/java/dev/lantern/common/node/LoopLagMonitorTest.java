package dev.lantern.common.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.warmup.WarmUpLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Runs on a real event loop, because the sample depends on the order of its I/O and timers. */
final class LoopLagMonitorTest {
  private static final long READ_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  @Test
  void everySampleIncludesTheReadsOfASaturatedLoop() throws Exception {
    try (WarmUpLoop owner = new WarmUpLoop();
        ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeLoop loop = owner.getLoop();
      ChannelFuture connection =
          new Bootstrap()
              .group(loop.getEventLoop())
              .channel(EpollSocketChannel.class)
              .option(
                  ChannelOption.RECVBUF_ALLOCATOR,
                  new FixedRecvByteBufAllocator(1).maxMessagesPerRead(1))
              .handler(
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input)
                        throws InterruptedException {
                      Thread.sleep(Duration.ofNanos(READ_NANOS));
                    }
                  })
              .connect(server.getLocalSocketAddress())
              .sync();
      try (Socket client = server.accept()) {
        client.getOutputStream().write(new byte[1_000]);
        List<Long> samples = new CopyOnWriteArrayList<>();
        LoopLagMonitor monitor = loop.callAndWait(() -> new LoopLagMonitor(loop, samples::add));

        await().until(() -> samples.size() >= 5);
        assertThat(List.copyOf(samples).subList(1, 5)).allMatch(lagNanos -> lagNanos >= READ_NANOS);
        assertThat(monitor.getRecentMaxLagNanos()).isGreaterThanOrEqualTo(READ_NANOS);
        connection.channel().close().sync();
      }
    }
  }
}
