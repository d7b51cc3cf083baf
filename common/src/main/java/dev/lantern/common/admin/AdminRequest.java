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
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** An authenticated request to the admin API. */
public final class AdminRequest {
  /** A merchant import of 100 MiB can triple in UTF-8, and JSON adds 130 bytes to each row. */
  private static final int MAX_BODY_BYTES = 384 << 20;

  private static final JsonFactory BODY_PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxDocumentLength(MAX_BODY_BYTES).build())
          .build();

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

  /** Decodes the body as {@code type} without buffering it, or answers 400 or 413. */
  public <T> T readJson(Class<T> type) throws IOException {
    try (JsonParser body =
        BODY_PARSERS.createParser(ObjectReadContext.empty(), exchange.getRequestBody())) {
      return Json.MAPPER.readValue(body, type);
    } catch (StreamConstraintsException e) {
      throw new AdminException(
          HTTP_ENTITY_TOO_LARGE, "The request body is too large: " + e.getOriginalMessage());
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw new AdminException(HTTP_BAD_REQUEST, "Invalid JSON body: " + e.getOriginalMessage());
    }
  }
}
