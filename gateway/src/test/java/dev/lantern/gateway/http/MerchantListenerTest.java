package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests the server over real sockets, with the JDK's clients and a handler that echoes. */
@Timeout(90)
final class MerchantListenerTest {
  private static final int MAX_CONNECTION_COUNT = 6;
  private static final HttpLimits LIMITS =
      new HttpLimits(
          MAX_CONNECTION_COUNT,
          4L * HttpLimits.MAX_BUFFERED_BYTES_PER_CONNECTION,
          Duration.ofSeconds(4),
          Duration.ofSeconds(30),
          Duration.ofMinutes(1));

  private final EchoServer server;
  private final List<EventLoop> eventLoops;
  private final List<ConnectionGroup> groups;
  private final Queue<Runnable> deferredResponses;

  MerchantListenerTest(@TempDir Path directory) throws IOException {
    server = new EchoServer(directory, 2, LIMITS);
    eventLoops = server.eventLoops;
    groups = server.groups;
    deferredResponses = server.deferredResponses;
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void acceptsTheLargestBodyAndRefusesALargerOne(HttpClient.Version version) {
    try (HttpClient client = createClient(version)) {
      String body = "x".repeat(HttpLimits.MAX_BODY_BYTES);
      HttpResponse<String> accepted = sendRequest(client, createPost("/echo", body)).join();
      HttpResponse<String> refused = sendRequest(client, createPost("/echo", body + "x")).join();

      assertThat(accepted.version()).isEqualTo(version);
      assertThat(accepted.body()).isEqualTo(body);
      assertThat(refused.statusCode()).isEqualTo(413);
      assertThat(refused.body()).contains("exceeds 262144 bytes");
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesLargeHeadersAndRepeatedKeys(HttpClient.Version version) {
    try (HttpClient client = createClient(version)) {
      HttpRequest.Builder twoKeys =
          createPost("/echo", "").header("Idempotency-Key", "a").header("Idempotency-Key", "b");
      HttpRequest.Builder largeHeader =
          createPost("/echo", "").header("X-Padding", "x".repeat(HttpLimits.MAX_HEADER_BYTES));

      assertThat(sendRequest(client, twoKeys).join().statusCode()).isEqualTo(400);
      assertThat(sendRequest(client, largeHeader).join().statusCode()).isEqualTo(431);
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesARequestOnBehalfOfAnotherAccount(HttpClient.Version version) {
    try (HttpClient client = createClient(version)) {
      HttpResponse<String> response =
          sendRequest(client, createPost("/echo", "").header("Stripe-Account", "acct_1")).join();

      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("Stripe-Account");
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesARequestInAnotherAccountsContext(HttpClient.Version version) {
    try (HttpClient client = createClient(version)) {
      HttpResponse<String> response =
          sendRequest(client, createPost("/echo", "").header("Stripe-Context", "acct_1")).join();

      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("Stripe-Context");
    }
  }

  @Test
  void multiplexesThousandsOfStreamsOnOneConnection() {
    try (HttpClient client = createClient(HttpClient.Version.HTTP_2)) {
      sendRequest(client, createPost("/echo", "")).join();
      List<CompletableFuture<HttpResponse<String>>> responses =
          IntStream.range(0, 3_000)
              .mapToObj(index -> sendRequest(client, createPost("/defer", "body " + index)))
              .toList();
      await().atMost(Duration.ofSeconds(60)).until(() -> deferredResponses.size() == 3_000);
      assertThat(countConnections()).isEqualTo(1);
      List.copyOf(deferredResponses).reversed().forEach(Runnable::run);

      for (int index = 0; index < responses.size(); index++) {
        assertThat(responses.get(index).join().body()).isEqualTo("body " + index);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void answersOpenRequestsBeforeItClosesTheirConnection(HttpClient.Version version)
      throws InterruptedException {
    try (HttpClient client = createClient(version)) {
      CompletableFuture<HttpResponse<String>> response =
          sendRequest(client, createPost("/defer", "open"));
      await().until(() -> deferredResponses.size() == 1);
      CountDownLatch gracePeriods = new CountDownLatch(groups.size());
      for (int index = 0; index < groups.size(); index++) {
        eventLoops.get(index).execute(groups.get(index)::closeConnections);
        eventLoops.get(index).schedule(gracePeriods::countDown, 2, TimeUnit.SECONDS);
      }
      gracePeriods.await();
      deferredResponses.remove().run();

      assertThat(response.join().body()).isEqualTo("open");
      await().until(() -> countConnections() == 0);
    }
  }

  @Test
  void movesAThrottledClientToAnotherLoopWithoutFailingARequest() {
    try (HttpClient client = createClient(HttpClient.Version.HTTP_2)) {
      sendRequest(client, createPost("/echo", "")).join();
      CompletableFuture<HttpResponse<String>> openResponse =
          sendRequest(client, createPost("/defer", "open"));
      // Each request takes the loop 30 ms, so that its backlog lasts.
      List<CompletableFuture<HttpResponse<String>>> responses = new CopyOnWriteArrayList<>();
      await()
          .atMost(Duration.ofSeconds(30))
          .pollInterval(Duration.ofMillis(15))
          .until(() -> {
            responses.add(sendRequest(client, createPost("/overload", "")));
            return groups.stream().allMatch(group -> group.getConnectionCount() == 1);
          });
      deferredResponses.remove().run();

      assertThat(openResponse.join().body()).isEqualTo("open");
      assertThat(responses).allMatch(response -> response.join().statusCode() == 200);
    }
  }

  @Test
  void refusesLargeResponsesBeyondTheBufferLimitOfAConnection() {
    try (HttpClient client = createClient(HttpClient.Version.HTTP_2)) {
      sendRequest(client, createPost("/echo", "")).join();
      int acceptedCount = HttpLimits.MAX_BUFFERED_BYTES_PER_CONNECTION / HttpLimits.MAX_BODY_BYTES;
      String body = "x".repeat(HttpLimits.MAX_BODY_BYTES);
      List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
      for (int count = 0; count < acceptedCount + 10; count++) {
        responses.add(sendRequest(client, createPost("/defer", body)));
        await()
            .pollInterval(Duration.ofMillis(1))
            .until(() -> deferredResponses.size() == responses.size());
      }
      // Every response is queued behind this task, and so precedes the connection's next flush.
      CompletableFuture<Void> allQueued = new CompletableFuture<>();
      eventLoops.forEach(loop -> loop.execute(allQueued::join));
      deferredResponses.forEach(Runnable::run);
      allQueued.complete(null);

      assertThat(
              responses.stream()
                  .map(response -> response.join().statusCode())
                  .filter(status -> status == 503)
                  .count())
          .isEqualTo(10);
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    try (Socket socket = openSocket()) {
      writeText(
          socket,
          "POST /defer HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst"
              + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
              + "3\r\nsec\r\n3\r\nond\r\n0\r\n\r\n");
      await().until(() -> deferredResponses.size() == 1);
      deferredResponses.remove().run();

      assertThat(readText(socket)).containsSubsequence("200 OK", "first", "200 OK", "second");
    }
  }

  @Test
  void refusesSlowAndMalformedHttp1Requests() throws IOException {
    try (Socket slowHead = openSocket();
        Socket slowBody = openSocket();
        Socket malformed = openSocket();
        Socket noHandshake = new Socket(InetAddress.getLoopbackAddress(), getPort())) {
      writeText(slowHead, "POST /echo HTTP/1.1\r\nContent-");
      writeText(slowBody, "POST /echo HTTP/1.1\r\nContent-Length: 5\r\n\r\nab");
      writeText(malformed, "POST /echo HTTP/1.1\r\nContent-Length: five\r\n\r\n");

      assertThat(readText(malformed)).startsWith("HTTP/1.1 400");
      assertThat(readText(slowHead)).startsWith("HTTP/1.1 408");
      assertThat(readText(slowBody)).startsWith("HTTP/1.1 408");
      assertThat(readText(noHandshake)).doesNotContain("HTTP");
    }
  }

  @Test
  void refusesASlowHttp2Body() {
    try (HttpClient client = createClient(HttpClient.Version.HTTP_2);
        SubmissionPublisher<ByteBuffer> unfinishedBody = new SubmissionPublisher<>()) {
      HttpRequest.Builder request =
          createPost("/echo", "").POST(HttpRequest.BodyPublishers.fromPublisher(unfinishedBody));

      assertThat(sendRequest(client, request).join().statusCode()).isEqualTo(408);
    }
  }

  @Test
  void spreadsConnectionsEvenlyAndRefusesThoseBeyondTheLimit() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int count = 0; count < MAX_CONNECTION_COUNT; count++) {
      sockets.add(openSocket());
    }

    assertThat(groups).extracting(ConnectionGroup::getConnectionCount).containsExactly(3, 3);
    assertThatThrownBy(this::openSocket).isInstanceOf(IOException.class);
    for (Socket socket : sockets) {
      socket.close();
    }
    await().until(() -> countConnections() == 0);
    openSocket().close();
  }

  @Test
  void closesAnIdleConnectionForANewOneAtTheLimit() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int count = 0; count < MAX_CONNECTION_COUNT; count++) {
      sockets.add(openSocket());
    }

    await()
        .atMost(LIMITS.idleTimeout().dividedBy(4))
        .until(() -> groups.stream().anyMatch(group -> group.getIdleConnections().getCount() > 0));
    openSocket().close();
    await().until(() -> countConnections() == MAX_CONNECTION_COUNT - 1);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void completesAHandshakeWhileTheRequestLoopsAreBusy() throws IOException {
    CompletableFuture<Void> handshake = new CompletableFuture<>();
    eventLoops.forEach(loop -> loop.execute(handshake::join));
    try (Socket socket = openSocket()) {
      writeText(socket, "POST /echo HTTP/1.0\r\nContent-Length: 5\r\n\r\nearly");
      handshake.complete(null);

      assertThat(readText(socket)).endsWith("early");
    } finally {
      handshake.complete(null);
    }
  }

  private int getPort() {
    return server.getPort();
  }

  private int countConnections() {
    return groups.stream().mapToInt(ConnectionGroup::getConnectionCount).sum();
  }

  private HttpClient createClient(HttpClient.Version version) {
    return HttpClient.newBuilder().sslContext(server.clientContext).version(version).build();
  }

  private HttpRequest.Builder createPost(String path, String body) {
    return HttpRequest.newBuilder(URI.create("https://localhost:" + getPort() + path))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  /** Offers no application protocol, as many HTTP/1.1 clients do not. */
  private Socket openSocket() throws IOException {
    SSLSocket socket =
        (SSLSocket) server.clientContext.getSocketFactory().createSocket("localhost", getPort());
    socket.startHandshake();
    return socket;
  }

  private static CompletableFuture<HttpResponse<String>> sendRequest(
      HttpClient client, HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  /** Returns what arrives until the server closes the connection. */
  private static String readText(Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }
}
