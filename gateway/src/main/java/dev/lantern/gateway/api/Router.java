package dev.lantern.gateway.api;

import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Maps a method and a path of the form {@code /v1/COLLECTION[/ID[/ACTION]]} to an endpoint. */
public final class Router {
  private static final String VERSION_PREFIX = "/v1/";

  /** Its collections have a path of two segments. */
  private static final String PRIVACY_PREFIX = "/v1/privacy/";

  /**
   * An endpoint, and the path's id, which is empty if the route has none.
   *
   * @param isOperation the request's key is among those of the merchant's operations
   */
  record Match(Consumer<ApiCall> endpoint, String pathId, boolean isOperation) {}

  private final Set<String> operationTemplates = new HashSet<>();

  private final Map<String, Map<String, Consumer<ApiCall>>> endpointsByPathAndMethod =
      new HashMap<>();

  /** Adds a route. {@code pathTemplate} spells the id segment {@code {id}}. */
  public void addRoute(String method, String pathTemplate, Consumer<ApiCall> endpoint) {
    endpointsByPathAndMethod
        .computeIfAbsent(pathTemplate, _ -> new HashMap<>())
        .put(method, endpoint);
  }

  void addOperationRoute(String pathTemplate, Consumer<ApiCall> endpoint) {
    operationTemplates.add(pathTemplate);
    addRoute("POST", pathTemplate, endpoint);
  }

  Match findRoute(String method, String path) {
    String template = path;
    String pathId = "";
    String prefix = path.startsWith(PRIVACY_PREFIX) ? PRIVACY_PREFIX : VERSION_PREFIX;
    int idStart = path.indexOf('/', prefix.length()) + 1;
    if (idStart > 0) {
      int slashIndex = path.indexOf('/', idStart);
      int idEnd = slashIndex < 0 ? path.length() : slashIndex;
      pathId = path.substring(idStart, idEnd);
      template = path.substring(0, idStart) + "{id}" + path.substring(idEnd);
    }
    Consumer<ApiCall> endpoint =
        endpointsByPathAndMethod.getOrDefault(template, Map.of()).get(method);
    if (endpoint == null) {
      throw new ApiException(
          ApiError.ofStatus(
              404,
              "Unrecognized request URL (" + ApiException.quoteInput(method + ": " + path) + ")."));
    }
    return new Match(
        endpoint, pathId, method.equals("POST") && operationTemplates.contains(template));
  }
}
