package dev.lantern.witness;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.lantern.common.config.Endpoint;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngressProbeTest {
  private static final String RESPONSE = "HTTP/1.1 200 OK\r\nContent-Length: abc\r\n\r\n";

  private final AtomicBoolean hasResponded = new AtomicBoolean();

  @Test
  void survivesAMalformedResponse(@TempDir Path directory) throws IOException {
    Secrets secrets = new Secrets(directory);
    CertificateAuthority.createAuthority(secrets.getCaIdentity());
    new CertificateAuthority(secrets)
        .issueServerCertificate("site", List.of("127.0.0.1"), secrets.getMerchantIdentity());
    try (ServerSocket server =
            TlsContexts.createJdkServerContext(secrets.getMerchantIdentity())
                .getServerSocketFactory()
                .createServerSocket(0, 0, InetAddress.getLoopbackAddress());
        HttpClient client =
            HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(TlsContexts.createJdkClientContext(secrets.getCaCertificateFile()))
                .build()) {
      Thread.ofPlatform().daemon().start(() -> serveResponses(server));
      IngressProbe probe =
          new IngressProbe(
              client,
              new Endpoint("127.0.0.1", server.getLocalPort()),
              _ -> {
                if (hasResponded.get()) {
                  Thread.currentThread().interrupt();
                }
              });

      assertThatCode(probe::run).doesNotThrowAnyException();
      Thread.interrupted();
    }
  }

  private void serveResponses(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        if (socket.getInputStream().read(new byte[4096]) > 0) {
          hasResponded.set(true);
          socket.getOutputStream().write(RESPONSE.getBytes(US_ASCII));
        }
      } catch (IOException e) {
        // A probe that has timed out is repeated.
      }
    }
  }
}
