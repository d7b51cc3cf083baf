package dev.lantern.common.admin;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's admin port: HTTPS, with a token required on every request: the admin token, or for the
 * metrics also the metrics token. Each request has its own virtual thread, so routes may block.
 */
public final class AdminServer implements AutoCloseable {
  /** Answers on every node: with 503 if clients should prefer another, and otherwise with 200. */
  static final String PING_PATH = "/v1/ping";

  /** The only path that also accepts the metrics token. */
  public static final String METRICS_PATH = "/metrics";

  private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
  private static final String JSON_TYPE = "application/json";
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Keeps unauthenticated clients from using up the file descriptors that the journal needs. */
  static final int MAX_CONNECTION_COUNT = 512;

  /** Frees the slot of a client that falls silent. The largest body needs 4 Mbit/s. */
  private static final int REQUEST_TIMEOUT_SECONDS = 300;

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  static {
    // The JDK's server has no other way to set this, and reads it once.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT));
    // At the default of 380 KiB, that many connections could fill a witness's heap with headers.
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(32 * 1024));
    System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(REQUEST_TIMEOUT_SECONDS));
  }

  /** Returns an object that is sent as JSON. */
  @FunctionalInterface
  public interface JsonHandler {
    Object handleRequest(AdminRequest request) throws IOException;
  }

  /**
   * Writes the body, and leaves it open. A failure after the first flush aborts the connection, so
   * a client never mistakes part of a body for all of it.
   */
  @FunctionalInterface
  public interface StreamHandler {
    void handleRequest(AdminRequest request, OutputStream body) throws IOException;
  }

  private record Route(
      String method, List<String> segments, String contentType, StreamHandler handler) {
    Optional<Map<String, String>> matchRequest(String requestMethod, List<String> path) {
      if (!method.equals(requestMethod) || path.size() != segments.size()) {
        return Optional.empty();
      }
      Map<String, String> parameters = new HashMap<>();
      for (int index = 0; index < path.size(); index++) {
        String segment = segments.get(index);
        if (segment.startsWith("{")) {
          parameters.put(segment.substring(1, segment.length() - 1), path.get(index));
        } else if (!segment.equals(path.get(index))) {
          return Optional.empty();
        }
      }
      return Optional.of(parameters);
    }
  }

  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final HttpsServer server;
  private volatile byte[] tokenHash;
  private volatile BooleanSupplier isPreferred = () -> true;

  public AdminServer(TlsIdentity identity, byte[] tokenHash) throws IOException {
    this.tokenHash = tokenHash.clone();
    server = HttpsServer.create();
    server.setHttpsConfigurator(
        new HttpsConfigurator(TlsContexts.createJdkServerContext(identity)));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handleExchange);
    addRoute("GET", PING_PATH, _ -> answerPing());
  }

  /** Accepts only the token with {@code tokenHash} from now on. */
  public void setTokenHash(byte[] tokenHash) {
    this.tokenHash = tokenHash.clone();
  }

  /** Makes clients try other nodes first while the thread-safe {@code condition} is false. */
  public void setPreferenceCondition(BooleanSupplier condition) {
    isPreferred = condition;
  }

  /** Adds a route. A segment such as <code>{id}</code> in {@code path} matches any segment. */
  public void addRoute(String method, String path, JsonHandler handler) {
    addStreamRoute(
        method,
        path,
        JSON_TYPE,
        (request, body) ->
            body.write(Json.MAPPER.writeValueAsBytes(handler.handleRequest(request))));
  }

  public void addStreamRoute(
      String method, String path, String contentType, StreamHandler handler) {
    routes.add(new Route(method, splitPath(path), contentType, handler));
  }

  public void start(Endpoint listenAddress) {
    try {
      server.bind(listenAddress.toSocketAddress(), MAX_CONNECTION_COUNT);
    } catch (IOException e) {
      throw new OperationException("Cannot listen on admin address " + listenAddress, e);
    }
    server.start();
  }

  /** Stops listening. A connection whose client does not read stays open until the process ends. */
  @Override
  public void close() {
    // The JDK flushes each connection, and so waits for a handler that is blocked in a write.
    Thread stopper = Thread.ofPlatform().daemon().name("admin-stop").start(() -> server.stop(0));
    try {
      if (!stopper.join(STOP_TIMEOUT)) {
        LOG.warn("Abandoning an admin response that its client does not read");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Map<String, Object> answerPing() {
    if (!isPreferred.getAsBoolean()) {
      throw new AdminException(HTTP_UNAVAILABLE, "Prefer another node");
    }
    return Map.of();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    try {
      dispatchRequest(exchange, authenticateClient(exchange));
    } catch (AdminException e) {
      sendError(exchange, e.getStatus(), e);
    } catch (OperationException | IllegalArgumentException e) {
      sendError(exchange, HTTP_BAD_REQUEST, e);
    } catch (RuntimeException | InternalError | StackOverflowError | LinkageError e) {
      // An admin thread owns no state. The JVM's memory beans throw InternalError now and then.
      LOG.error("Admin request failed: path={}", exchange.getRequestURI().getRawPath(), e);
      sendError(exchange, HTTP_INTERNAL_ERROR, e);
    }
    // HttpExchange.close swallows an IOException and keeps the connection's slot for ever. The
    // server releases the slot if the exception leaves this handler.
    exchange.getResponseBody().close();
  }

  /** Returns the token that the client presented. */
  private String authenticateClient(HttpExchange exchange) {
    String token = parseToken(exchange);
    if (!MessageDigest.isEqual(Secrets.hashAdminToken(token), tokenHash)
        && !isMetricsRequest(exchange, token)) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Lantern\"");
      throw new AdminException(HTTP_UNAUTHORIZED, "The admin token is missing or wrong");
    }
    return token;
  }

  private boolean isMetricsRequest(HttpExchange exchange, String token) {
    return exchange.getRequestURI().getPath().equals(METRICS_PATH)
        && MessageDigest.isEqual(
            token.getBytes(UTF_8), Secrets.deriveMetricsToken(tokenHash).getBytes(UTF_8));
  }

  /** Browsers resend Basic credentials on cross-site requests, so those permit only reading. */
  private static String parseToken(HttpExchange exchange) {
    String header =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    if (!exchange.getRequestMethod().equals("GET") || !header.startsWith("Basic ")) {
      return removePrefix(header, "Bearer ");
    }
    byte[] credentials = Base64.getDecoder().decode(removePrefix(header, "Basic "));
    return removePrefix(new String(credentials, UTF_8), "admin:");
  }

  /** Returns the empty string if {@code text} lacks {@code prefix}. */
  private static String removePrefix(String text, String prefix) {
    return text.startsWith(prefix) ? text.substring(prefix.length()) : "";
  }

  private void dispatchRequest(HttpExchange exchange, String token) throws IOException {
    String path = exchange.getRequestURI().getPath();
    List<String> segments = splitPath(path);
    for (Route route : routes) {
      var parameters = route.matchRequest(exchange.getRequestMethod(), segments);
      if (parameters.isPresent()) {
        exchange.getResponseHeaders().set("Content-Type", route.contentType());
        OutputStream body = new BufferedOutputStream(new ResponseBody(exchange), BUFFER_BYTES);
        route.handler().handleRequest(new AdminRequest(exchange, parameters.get(), token), body);
        body.flush();
        return;
      }
    }
    throw new AdminException(
        HTTP_NOT_FOUND, "This node has no route " + exchange.getRequestMethod() + " " + path);
  }

  private static void sendError(HttpExchange exchange, int status, Throwable error)
      throws IOException {
    if (exchange.getResponseCode() > 0) {
      throw new IOException("The response has already started", error);
    }
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    byte[] body = Json.MAPPER.writeValueAsBytes(new AdminException.Body(message));
    exchange.getResponseHeaders().set("Content-Type", JSON_TYPE);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }

  /** Sends the status line with the first bytes, so that a route can fail cleanly until then. */
  private static final class ResponseBody extends OutputStream {
    private final HttpExchange exchange;

    ResponseBody(HttpExchange exchange) {
      this.exchange = exchange;
    }

    @Override
    public void write(int value) throws IOException {
      startResponse().write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      startResponse().write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
      startResponse().flush();
    }

    private OutputStream startResponse() throws IOException {
      if (exchange.getResponseCode() < 0) {
        exchange.sendResponseHeaders(HTTP_OK, 0);
      }
      return exchange.getResponseBody();
    }
  }
}
