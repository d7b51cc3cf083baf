package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.security.SharedTicketKeys;
import dev.lantern.gateway.TestCertificates;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a merchant's HTTP/1.1 pool meets when it has to move from one node to another. */
final class KeepAlivePoolTest {
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  @TempDir private Path directory;

  @Test
  void aRetiredConnectionStaysOpenUntilItsNextResponse() throws Exception {
    try (EchoServer server = new EchoServer(directory, 1, HttpLimits.createDefaults(1));
        SSLSocket socket = server.openSocket("http/1.1")) {
      assertThat(requestHead(socket)).doesNotContain("connection: close");
      ConnectionGroup group = server.groups.getFirst();
      EventLoop loop = server.eventLoops.getFirst();
      loop.execute(group::retireConnections);
      loop.execute(group::closeConnections);
      loop.schedule(() -> {}, 2, TimeUnit.SECONDS).sync();

      assertThat(requestHead(socket)).contains("HTTP/1.1 200 OK", "connection: close");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(group.getRetiredRequestCount()).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TLSv1.3, 0, true",
    "TLSv1.3, 1, true",
    "TLSv1.3, -1, true",
    "TLSv1.3, 2, false",
    "TLSv1.2, 0, false"
  })
  void onlyARecentTls13SessionResumesAtAnotherNode(
      String protocol, int elapsedHours, boolean isResumed) throws Exception {
    TestCertificates certificates = TestCertificates.createCertificates(directory, "localhost");
    CertificateCounter counter = new CertificateCounter();
    SSLContext client = SSLContext.getInstance("TLS");
    client.init(null, new TrustManager[] {counter}, null);
    for (int hour : List.of(10, 10 + elapsedHours)) {
      SharedTicketKeys keys = new SharedTicketKeys(certificates.identity(), 0, "http/1.1");
      keys.rotateKeys(hour * HOUR_MILLIS);
      MerchantTls tls = new MerchantTls(certificates.createServerContext(), keys.getContext());
      try (EchoServer server = new EchoServer(certificates, tls, 1, HttpLimits.createDefaults(1));
          Socket plainSocket =
              new Socket(InetAddress.getLoopbackAddress(), server.getPort()) {
                // The client looks its session up by host and port.
                @Override
                public int getPort() {
                  return 443;
                }
              };
          SSLSocket socket =
              (SSLSocket)
                  client.getSocketFactory().createSocket(plainSocket, "localhost", 443, true)) {
        socket.setEnabledProtocols(new String[] {protocol});
        assertThat(requestHead(socket)).contains("HTTP/1.1 200 OK");
      }
    }

    assertThat(counter.count).isEqualTo(isResumed ? 1 : 2);
  }

  /** A server presents its certificate only in a full handshake. */
  private static final class CertificateCounter implements X509TrustManager {
    private int count;

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) {
      count++;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) {
      throw new UnsupportedOperationException();
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  private static List<String> requestHead(Socket socket) throws IOException {
    socket.getOutputStream().write("GET /echo HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .toList();
  }
}
