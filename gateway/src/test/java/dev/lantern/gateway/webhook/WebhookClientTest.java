package dev.lantern.gateway.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.gateway.TestCertificates;
import dev.lantern.payments.webhook.WebhookSender.Result;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every connection goes to a server of this test. The address lists are only compared as text. */
final class WebhookClientTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final List<Integer> clientPorts = new CopyOnWriteArrayList<>();
  private SslContext tlsContext;
  private HttpsServer server;
  private WebhookClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    TestCertificates certificates = TestCertificates.createCertificates(directory, "localhost");
    tlsContext = TlsContexts.createClientContext(certificates.caFile(), "http/1.1");
    server = HttpsServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(TlsContexts.createJdkServerContext(certificates.identity())));
    server.createContext("/", this::respondWithRequestedStatus);
    server.start();
    client = new WebhookClient(AddressPolicy.UNRESTRICTED, tlsContext, Duration.ofSeconds(30));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.stop(0);
  }

  @Test
  void statusDecidesAndRedirectIsNotFollowed() {
    assertThat(List.of(200, 500, 302, 201))
        .map(status -> postTo(client, "localhost", server.getAddress().getPort(), status))
        .containsExactly(
            Result.ACKNOWLEDGED, Result.REJECTED, Result.REJECTED, Result.ACKNOWLEDGED);
    assertThat(clientPorts).hasSize(4);
    assertThat(clientPorts.stream().distinct()).as("connections").hasSizeLessThan(4);
  }

  @ParameterizedTest
  @CsvSource({"200, 0, ACKNOWLEDGED", "200, 100000, ACKNOWLEDGED", "500, 0, REJECTED"})
  @Timeout(10)
  void statusDecidesDespiteLargeHeadersOrABodyThatNeverEnds(
      int status, int headerBytes, Result expectedResult) {
    server.removeContext("/");
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("Set-Cookie", "x".repeat(headerBytes));
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().flush();
        });

    assertThat(postTo(client, "localhost", server.getAddress().getPort(), status))
        .isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({"user:secret,user:secret", "user,user:", "a%40b:c+d@%C3%A9,a@b:c+d@é"})
  void credentialsAreSentAsBasicAuthentication(String userInfo, String expectedCredentials) {
    List<String> headers = new CopyOnWriteArrayList<>();
    server.createContext(
        "/private",
        exchange -> {
          headers.add(exchange.getRequestHeaders().getFirst("Host"));
          headers.add(exchange.getRequestHeaders().getFirst("Authorization"));
          respondWithRequestedStatus(exchange);
        });
    String host = "localhost:" + server.getAddress().getPort();
    URI url = URI.create("https://" + userInfo + "@" + host + "/private?200");

    assertThat(client.postJson(url, "signature", new byte[] {'1'}).join())
        .isEqualTo(Result.ACKNOWLEDGED);
    byte[] expectedBytes = expectedCredentials.getBytes(StandardCharsets.UTF_8);
    assertThat(headers)
        .containsExactly(host, "Basic " + Base64.getEncoder().encodeToString(expectedBytes));
  }

  @Test
  void hostKeepsItsUnderscore() {
    assertThat(WebhookUrl.parseUrl("https://my_shop.example:8443?a=b#c"))
        .isEqualTo(new WebhookUrl("https", "my_shop.example", 8443, "/?a=b", null));
  }

  @Test
  void certificateOfAnotherNameGetsNoRequest() {
    assertThat(postTo(client, LOOPBACK.getHostAddress(), server.getAddress().getPort(), 200))
        .isEqualTo(Result.UNREACHABLE);
    assertThat(clientPorts).isEmpty();
  }

  /** Normalization turns U+1FEF into a backtick, and merges U+0301 with the A of the escape. */
  @ParameterizedTest
  @CsvSource({"/,0x1FEF", "/%4A,0x0301"})
  void urlWithoutAsciiFormIsRefusedAndNeverThrows(String path, int codePoint) {
    String url =
        "https://localhost:" + server.getAddress().getPort() + path + Character.toString(codePoint);

    assertThat(AddressPolicy.UNRESTRICTED.findRefusal(url)).contains("it is not a valid URL");
    assertThat(client.postJson(URI.create(url), "signature", new byte[0]).join())
        .isEqualTo(Result.UNREACHABLE);
  }

  @Test
  void silentServerTimesOut() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, LOOPBACK);
        var shortTimeoutClient =
            new WebhookClient(AddressPolicy.UNRESTRICTED, tlsContext, Duration.ofMillis(200))) {
      assertThat(postTo(shortTimeoutClient, "localhost", silent.getLocalPort(), 200))
          .isEqualTo(Result.UNREACHABLE);
    }
  }

  @Test
  @Timeout(10)
  void cancelingClosesTheConnection() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, LOOPBACK)) {
      URI url = URI.create("http://localhost:" + silent.getLocalPort());
      CompletableFuture<Result> result = client.postJson(url, "signature", new byte[] {'1'});
      try (Socket connection = silent.accept()) {
        connection.setSoTimeout(5_000);
        assertThat(connection.getInputStream().read()).isEqualTo('P');

        client.executeTask(() -> result.cancel(false));

        assertThat(connection.getInputStream().readAllBytes()).endsWith('1');
      }
    }
  }

  @Test
  void liveModeOpensNoConnectionToNameThatResolvesToLoopback() throws IOException {
    try (ServerSocket internal = new ServerSocket(0, 1, LOOPBACK);
        var liveClient =
            new WebhookClient(AddressPolicy.PUBLIC_ONLY, tlsContext, Duration.ofSeconds(2))) {
      assertThat(postTo(liveClient, "localhost", internal.getLocalPort(), 200))
          .isEqualTo(Result.UNREACHABLE);
      internal.setSoTimeout(100);
      assertThatThrownBy(internal::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://shop.example/",
        "https://shop.example@10.1.2.3/",
        "https://user:password@shop.example@127.0.0.1/",
        "https://user@[::1]/",
        "https://user@/",
        "https://a_b.localhost/",
        "https://a_b.example:99999/",
        "https://127.1/",
        "https://b%C3%BCcher.example/",
        "https://shop.example:99999/",
        "https://shop.example/a b",
        "https:///path",
        "https://LOCALHOST/",
        "https://127.0.0.1/",
        "https://10.1.2.3/",
        "https://172.31.0.1/",
        "https://192.168.0.1/",
        "https://169.254.0.1/",
        "https://0.0.0.0/",
        "https://[::1]/",
        "https://[::ffff:10.0.0.1]/",
        "https://[fd00::1]/",
        "https://[fe80::1]/",
        "https://[2002:a00:1::]/"
      })
  void liveModeRefusesUrlText(String url) {
    assertThat(AddressPolicy.PUBLIC_ONLY.findRefusal(url)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTPS://shop.example:8443/a?b=c",
        "https://172.32.0.1",
        "https://[2600::1]/",
        "https://user:password@shop.example/",
        "https://my_shop.example:8443/a#b",
        "https://xn--bcher-kva.example./"
      })
  void liveModeAcceptsUrlText(String url) {
    assertThat(AddressPolicy.PUBLIC_ONLY.findRefusal(url)).isEmpty();
  }

  private static Result postTo(WebhookClient client, String host, int port, int status) {
    URI url = URI.create("https://" + host + ":" + port + "?" + status);
    return client.postJson(url, "signature", new byte[] {'1'}).join();
  }

  private void respondWithRequestedStatus(HttpExchange exchange) throws IOException {
    try (exchange) {
      clientPorts.add(exchange.getRemoteAddress().getPort());
      byte[] body = exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().set("Location", "/?200");
      exchange.sendResponseHeaders(Integer.parseInt(exchange.getRequestURI().getQuery()), 0);
      exchange.getResponseBody().write(body);
    }
  }
}
