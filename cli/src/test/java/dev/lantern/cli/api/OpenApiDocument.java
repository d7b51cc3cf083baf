package dev.lantern.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.lantern.common.Json;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Checks real responses against {@code docs/openapi.yaml}, and records what they covered. */
public final class OpenApiDocument {
  private final JsonNode document = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml"));
  private final SchemaRegistry registry =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final Map<JsonNode, Schema> schemasByDefinition = new ConcurrentHashMap<>();
  private final Set<String> coveredResponses = ConcurrentHashMap.newKeySet();

  /** Fails unless the document describes the status, the headers and the body of the response. */
  void checkResponse(HttpResponse<String> response) {
    String method = response.request().method().toLowerCase(Locale.ROOT);
    String template =
        response.uri().getPath().replaceFirst("^(/v1/(?:privacy/)?+[a-z_]+)/[^/]+", "$1/{id}");
    JsonNode operation = document.path("paths").path(template).path(method);
    JsonNode responses = operation.path("responses");
    String status = Integer.toString(response.statusCode());
    JsonNode definition =
        operation.isMissingNode() && status.equals("404")
            ? document.at("/components/responses/Refusal")
            : resolveReference(
                responses.path(responses.has(status) ? status : status.charAt(0) + "XX"));
    String description = method + " " + template + " " + status + " " + response.body();

    assertThat(definition.isMissingNode()).as("undocumented: %s", description).isFalse();
    assertThat(response.headers().firstValue("Content-Type")).contains("application/json");
    for (Map.Entry<String, JsonNode> header : definition.path("headers").properties()) {
      if (resolveReference(header.getValue()).path("required").asBoolean(false)) {
        assertThat(response.headers().firstValue(header.getKey())).as(description).isPresent();
      }
    }
    Schema schema = getSchema(definition.at("/content/application~1json/schema"));
    assertThat(schema.validate(Json.MAPPER.readTree(response.body()))).as(description).isEmpty();
    coveredResponses.add(operation.path("operationId").asString("") + " " + status);
  }

  /** Fails unless {@code json} matches the named schema. */
  void checkSchema(String schemaName, String json) {
    Schema schema = getSchema(document.at("/components/schemas/" + schemaName));
    assertThat(schema.validate(Json.MAPPER.readTree(json))).isEmpty();
  }

  /** Returns the operations that have a 200 response, of which none has been checked. */
  Set<String> listUncoveredOperations() {
    Set<String> operationIds = new TreeSet<>();
    for (JsonNode path : document.path("paths")) {
      for (JsonNode operation : path) {
        String operationId = operation.path("operationId").asString();
        if (operation.path("responses").has("200")
            && !coveredResponses.contains(operationId + " 200")) {
          operationIds.add(operationId);
        }
      }
    }
    return operationIds;
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asString().substring(1)) : node;
  }

  /** Embeds the components, so that every reference resolves within the schema's own document. */
  private Schema getSchema(JsonNode definition) {
    return schemasByDefinition.computeIfAbsent(
        definition,
        _ -> {
          ObjectNode root = ((ObjectNode) definition).deepCopy();
          root.set("$defs", document.at("/components/schemas"));
          return registry.getSchema(root.toString().replace("#/components/schemas/", "#/$defs/"));
        });
  }
}
