package dev.lantern.common.admin;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API on the first of several nodes that can serve the request. The next node is
 * tried after a connection failure, a timeout or status 401 or 503, so routes must be safe to
 * repeat.
 */
public final class AdminClient implements AutoCloseable {
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
  private static final int OPEN_CONNECTION_TIMEOUT_MS = 1000;
  private static final int MAX_FAILED_PING_COUNT = 3;
  private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** How long a node that is not preferred waits for a preferred one to answer its ping. */
  private static final Executor FALLBACK_DELAY = CompletableFuture.delayedExecutor(1, SECONDS);

  private record Ping(NodeConfiguration node, Optional<Throwable> failure) {}

  private interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  private final HttpClient httpClient;
  private final String token;
  private final List<NodeConfiguration> nodes;
  private final Duration requestTimeout;

  /** Creates a client for the nodes that have one of {@code roles}, with the local admin token. */
  public AdminClient(ClusterConfiguration configuration, Role... roles) {
    this(
        new Secrets(configuration.secretsDirectory()).readAdminToken(),
        createHttpClient(configuration),
        Stream.of(roles).flatMap(role -> configuration.getNodes(role).stream()).toList(),
        DEFAULT_REQUEST_TIMEOUT);
  }

  private AdminClient(
      String token, HttpClient httpClient, List<NodeConfiguration> nodes, Duration requestTimeout) {
    this.token = token;
    this.httpClient = httpClient;
    this.nodes = List.copyOf(nodes);
    this.requestTimeout = requestTimeout;
  }

  /**
   * Returns a client without a token, for a node that calls others {@link #onBehalfOf} a client.
   */
  public static AdminClient createRelay(ClusterConfiguration configuration) {
    return new AdminClient("", createHttpClient(configuration), List.of(), DEFAULT_REQUEST_TIMEOUT);
  }

  /** Returns a client that presents the token of {@code request}. */
  public AdminClient onBehalfOf(AdminRequest request) {
    return new AdminClient(request.getToken(), httpClient, nodes, requestTimeout);
  }

  /** Returns a client for {@code otherNodes} that shares this client's connections. */
  public AdminClient withNodes(List<NodeConfiguration> otherNodes) {
    return new AdminClient(token, httpClient, otherNodes, requestTimeout);
  }

  /** Returns a client that waits up to {@code timeout} for each part of a response. */
  public AdminClient withRequestTimeout(Duration timeout) {
    return new AdminClient(token, httpClient, nodes, timeout);
  }

  public <T> T get(String path, Class<T> responseType) {
    return sendJson("GET", path, null, responseType);
  }

  public <T> T post(String path, Object body, Class<T> responseType) {
    return sendJson("POST", path, body, responseType);
  }

  /** Sends {@code body} as JSON, or unchanged if it is a byte array, and decodes the response. */
  public <T> T sendJson(String method, String path, @Nullable Object body, Class<T> responseType) {
    return sendToAnyNode(
        method,
        path,
        body,
        response -> {
          try (response) {
            return Json.MAPPER.readValue(response.readAllBytes(), responseType);
          }
        });
  }

  /** Returns the response body. Reading it throws if the node fails before the end. */
  public InputStream openStream(String method, String path, @Nullable Object body) {
    return sendToAnyNode(method, path, body, response -> response);
  }

  /** Returns the nodes that answer a ping with any status, or are frozen. Needs no token. */
  public List<String> listRunningNodes() {
    return nodes.stream()
        .filter(node -> keepsConnectionOpen(node) || answersPing(node))
        .map(NodeConfiguration::name)
        .toList();
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private static HttpClient createHttpClient(ClusterConfiguration configuration) {
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .sslContext(TlsContexts.createJdkClientContext(secrets.getCaCertificateFile()))
        .build();
  }

  /** Tries nodes in the order in which they answer a ping, so a frozen site costs no time. */
  private <T> T sendToAnyNode(
      String method, String path, @Nullable Object body, BodyReader<T> reader) {
    BlockingQueue<Ping> pings = pingNodes();
    List<String> failures = new ArrayList<>();
    int unauthorizedCount = 0;
    try {
      while (failures.size() < nodes.size()) {
        Ping ping = pings.take();
        Throwable failure = ping.failure().orElse(null);
        if (failure == null) {
          try {
            return reader.readBody(sendRequest(ping.node(), method, path, body));
          } catch (IOException e) {
            failure = e;
          } catch (AdminException e) {
            // While the token is rotated, another node may have the hash of this one.
            if (e.getStatus() != HTTP_UNAUTHORIZED || ++unauthorizedCount == nodes.size()) {
              throw e;
            }
            failure = new IOException(e.getMessage());
          }
        }
        failures.add(ping.node().name() + ": " + describeFailure(failure));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("Interrupted during " + method + " " + path, e);
    }
    failures.sort(null);
    throw new AdminException(
        HTTP_UNAVAILABLE,
        "No node could serve " + method + " " + path + ":\n  " + String.join("\n  ", failures));
  }

  private BlockingQueue<Ping> pingNodes() {
    BlockingQueue<Ping> pings = new LinkedBlockingQueue<>();
    for (NodeConfiguration node : nodes) {
      sendPing(node)
          .whenComplete((response, failure) -> {
            Ping ping = new Ping(node, Optional.ofNullable(failure));
            if (failure == null && response.statusCode() == HTTP_UNAVAILABLE && nodes.size() > 1) {
              FALLBACK_DELAY.execute(() -> pings.add(ping));
            } else {
              pings.add(ping);
            }
          });
    }
    return pings;
  }

  private InputStream sendRequest(
      NodeConfiguration node, String method, String path, @Nullable Object body)
      throws IOException, InterruptedException {
    HttpRequest.BodyPublisher publisher =
        switch (body) {
          case null -> BodyPublishers.noBody();
          case byte[] bytes -> BodyPublishers.ofByteArray(bytes);
          default -> BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body));
        };
    HttpResponse<InputStream> response =
        waitForResponse(
            node,
            httpClient.sendAsync(
                newRequest(node, path).method(method, publisher).timeout(requestTimeout).build(),
                BodyHandlers.ofInputStream()));
    if (response.statusCode() == HTTP_OK) {
      return new IdleTimeoutInputStream(response.body(), requestTimeout);
    }
    try (InputStream errorBody = response.body()) {
      String message =
          Json.MAPPER.readValue(errorBody.readAllBytes(), AdminException.Body.class).error();
      if (response.statusCode() == HTTP_UNAVAILABLE) {
        throw new IOException(message);
      }
      throw new AdminException(response.statusCode(), message);
    }
  }

  /** Pings {@code node} while it works, because {@code requestTimeout} can be hours. */
  private <T> T waitForResponse(NodeConfiguration node, Future<T> response)
      throws IOException, InterruptedException {
    try {
      int failedPingCount = 0;
      while (true) {
        try {
          return response.get(PING_TIMEOUT.toMillis(), MILLISECONDS);
        } catch (TimeoutException e) {
          if (failedPingCount == MAX_FAILED_PING_COUNT) {
            throw new IOException("stopped responding during the request", e);
          }
          failedPingCount = answersPing(node) ? 0 : failedPingCount + 1;
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      response.cancel(true);
    }
  }

  /** The kernel accepts connections for a frozen process. A proxy of a stopped one closes them. */
  private static boolean keepsConnectionOpen(NodeConfiguration node) {
    Socket socket = new Socket(Proxy.NO_PROXY);
    try (socket) {
      socket.connect(node.admin().advertised().toSocketAddress(), (int) PING_TIMEOUT.toMillis());
      socket.setSoTimeout(OPEN_CONNECTION_TIMEOUT_MS);
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return socket.isConnected() && e instanceof SocketTimeoutException;
    }
  }

  private boolean answersPing(NodeConfiguration node) {
    return sendPing(node).handle((_, failure) -> failure == null).join();
  }

  private CompletableFuture<HttpResponse<Void>> sendPing(NodeConfiguration node) {
    HttpRequest request = newRequest(node, AdminServer.PING_PATH).timeout(PING_TIMEOUT).build();
    return httpClient.sendAsync(request, BodyHandlers.discarding());
  }

  private HttpRequest.Builder newRequest(NodeConfiguration node, String path) {
    return HttpRequest.newBuilder(node.admin().advertised().toHttpsUri(path))
        .header("Authorization", "Bearer " + token);
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause =
        failure instanceof IOException || failure.getCause() == null ? failure : failure.getCause();
    return cause instanceof ConnectException
        ? "cannot connect"
        : String.valueOf(cause.getMessage());
  }
}
