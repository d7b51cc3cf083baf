package dev.lantern.sandbox.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clients connect while the relay loop is blocked. */
final class AcceptQueueTest {
  private final EventLoopGroup acceptorLoop = createLoop();
  private final EventLoopGroup relayLoop = createLoop();
  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
  private final BlockingQueue<Integer> startedPorts = new LinkedBlockingQueue<>();
  private final List<Socket> clients = new ArrayList<>();

  @AfterEach
  void closeSocketsAndLoops() throws IOException {
    resumption.complete(true);
    for (Socket client : clients) {
      client.close();
    }
    for (EventLoopGroup loop : List.of(acceptorLoop, relayLoop)) {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void closesTheOldestWaitingConnectionAndStartsTheOthersInOrder() throws Exception {
    connectClients(new AcceptQueue(2, 3), 6);
    assertThat(clients.get(2).getInputStream().read()).isEqualTo(-1);

    resumption.complete(true);

    assertStartOrder(0, 1, 3, 4, 5);
  }

  @Test
  void startsTheNewestConnectionsOfALongQueueFirst() throws Exception {
    connectClients(new AcceptQueue(1, 130), 132);
    assertThat(clients.get(1).getInputStream().read()).isEqualTo(-1);

    resumption.complete(true);

    assertStartOrder(0, 131, 130, 2, 3);
  }

  private void connectClients(AcceptQueue queue, int clientCount) throws IOException {
    relayLoop.execute(resumption::join);
    SocketAddress address =
        new ServerBootstrap()
            .group(acceptorLoop, relayLoop)
            .channel(EpollServerSocketChannel.class)
            .handler(queue)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    startedPorts.add(channel.remoteAddress().getPort());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
    for (int index = 0; index < clientCount; index++) {
      Socket client = new Socket();
      clients.add(client);
      client.setSoTimeout(NetworkFixture.TIMEOUT_MS);
      client.connect(address);
    }
  }

  private void assertStartOrder(int... clientIndexes) throws InterruptedException {
    for (int index : clientIndexes) {
      assertThat(startedPorts.poll(NetworkFixture.TIMEOUT_MS, TimeUnit.MILLISECONDS))
          .as("the port of client %d", index)
          .isEqualTo(clients.get(index).getLocalPort());
    }
  }

  private static EventLoopGroup createLoop() {
    return new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  }
}
