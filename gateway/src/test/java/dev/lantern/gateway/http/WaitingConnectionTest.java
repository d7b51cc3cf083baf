package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lantern.gateway.TestCertificates;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Blocks every handshake thread of a real listener, so that further connections wait. */
@Timeout(120)
final class WaitingConnectionTest {
  private static final int MAX_CONNECTION_COUNT = 8;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private final AtomicInteger blockedCount = new AtomicInteger();
  private final List<Socket> sockets = new ArrayList<>();
  private final EchoServer server;

  WaitingConnectionTest(@TempDir Path directory) throws IOException {
    TestCertificates certificates = TestCertificates.createCertificates(directory, "localhost");
    SslContext context =
        new DelegatingSslContext(certificates.createServerContext()) {
          @Override
          protected void initEngine(SSLEngine engine) {
            blockedCount.incrementAndGet();
            unblocked.join();
          }
        };
    server =
        new EchoServer(
            certificates,
            new MerchantTls(context, context),
            1,
            new HttpLimits(
                MAX_CONNECTION_COUNT, 1 << 20, LONG_TIMEOUT, LONG_TIMEOUT, LONG_TIMEOUT));
    // The listener wakes its threads in turn.
    for (int count = 1; count <= server.listener.getHandshakeThreadCount(); count++) {
      sendInvalidHello();
      await().atMost(TIMEOUT).until(() -> blockedCount.get() == sockets.size());
    }
    sendInvalidHello();
    await().atMost(TIMEOUT).until(() -> server.listener.getWaitingCount() == 1);
  }

  @AfterEach
  void stopServer() throws IOException {
    unblocked.complete(null);
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void closesAConnectionThatHasWaitedForAMinuteAndFreesItsSlot() {
    server.listener.sweepQueue(System.nanoTime() + TimeUnit.SECONDS.toNanos(30));
    assertThat(server.listener.getWaitingCount()).isOne();

    server.listener.sweepQueue(System.nanoTime() + TimeUnit.SECONDS.toNanos(60));

    assertClosed(sockets.getLast());
    assertThat(getConnectionCount()).isEqualTo(blockedCount.get());
  }

  @Test
  void evictsTheConnectionThatHasWaitedLongestAtTheLimit() throws IOException {
    Socket oldest = sockets.getLast();
    while (sockets.size() <= MAX_CONNECTION_COUNT) {
      openSocket();
    }

    assertClosed(oldest);
    await().atMost(TIMEOUT).until(() -> getConnectionCount() == MAX_CONNECTION_COUNT);
    unblocked.complete(null);
    for (Socket socket : sockets.subList(sockets.indexOf(oldest) + 1, sockets.size())) {
      assertThat(server.startTls(socket, "http/1.1").getSession().isValid()).isTrue();
    }
  }

  @Test
  void freesTheSlotOfAConnectionThatIsResetWhileItWaits() throws IOException {
    sockets.getLast().setSoLinger(true, 0);
    sockets.getLast().close();
    Socket next = openSocket();

    unblocked.complete(null);

    assertThat(server.startTls(next, "http/1.1").getSession().isValid()).isTrue();
    await().atMost(TIMEOUT).until(() -> getConnectionCount() == 1);
  }

  private void sendInvalidHello() throws IOException {
    openSocket().getOutputStream().write("not TLS".getBytes(US_ASCII));
  }

  private int getConnectionCount() {
    return server.groups.getFirst().getConnectionCount();
  }

  /** Each socket has its own address, which keeps the limit for one address out of the test. */
  private Socket openSocket() throws IOException {
    InetAddress source = InetAddress.ofLiteral("127.0.0." + (2 + sockets.size()));
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort(), source, 0));
    sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
    return sockets.getLast();
  }

  /** The server closes with the client's bytes unread, which resets the connection. */
  private static void assertClosed(Socket socket) {
    assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketException.class);
  }
}
