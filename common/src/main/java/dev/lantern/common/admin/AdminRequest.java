package dev.lantern.common.admin;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;

import com.sun.net.httpserver.HttpExchange;
import dev.lantern.common.Json;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/** An authenticated request to the admin API. */
public final class AdminRequest {
  private static final int MAX_BODY_BYTES = 128 << 20;

  private final HttpExchange exchange;
  private final Map<String, String> pathParameters;
  private final Map<String, List<String>> queryParameters;
  private final String token;

  AdminRequest(HttpExchange exchange, Map<String, String> pathParameters, String token) {
    this.token = token;
    this.exchange = exchange;
    this.pathParameters = pathParameters;
    this.queryParameters = new QueryStringDecoder(exchange.getRequestURI()).parameters();
  }

  /** Returns the path segment that matched <code>{name}</code> in the route. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public Optional<String> findQueryParameter(String name) {
    return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
  }

  /** Returns the query parameter {@code name}, or answers 400 if it is absent. */
  public String getQueryParameter(String name) {
    return findQueryParameter(name)
        .orElseThrow(
            () -> new AdminException(HTTP_BAD_REQUEST, "Query parameter " + name + " is required"));
  }

  String getToken() {
    return token;
  }

  /** Returns the client's IP address, for audit records. */
  public String getClientAddress() {
    return exchange.getRemoteAddress().getAddress().getHostAddress();
  }

  public byte[] readBody() throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new AdminException(
          HTTP_ENTITY_TOO_LARGE, "The request body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    return body;
  }

  /** Decodes the body as {@code type}, or answers 400. */
  public <T> T readJson(Class<T> type) throws IOException {
    try {
      return Json.MAPPER.readValue(readBody(), type);
    } catch (JacksonException e) {
      throw new AdminException(HTTP_BAD_REQUEST, "Invalid JSON body: " + e.getOriginalMessage());
    }
  }
}
