package dev.lantern.gateway.parameters;

import dev.lantern.gateway.request.ApiException;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Decodes a JSON object into the tree that the equivalent form gives. */
final class JsonDecoder {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(TokenStreamFactory.Feature.INTERN_PROPERTY_NAMES)
          // A pooled buffer would keep the last card number that it decoded.
          .recyclerPool(JsonRecyclerPools.nonRecyclingPool())
          .build();

  private JsonDecoder() {}

  /** Adds the members of the object in {@code json} to {@code root}. */
  static void decodeJson(byte[] json, ParameterTree root) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw ApiException.ofInvalidRequest("A JSON request body must be an object.");
      }
      readMembers(parser, root);
      if (parser.nextToken() != null) {
        throw ApiException.ofInvalidRequest("The JSON request body continues after its object.");
      }
    } catch (JacksonException e) {
      // The parser's own message can quote a card number.
      TokenStreamLocation location = e.getLocation();
      throw ApiException.ofInvalidRequest(
          "The request body is not valid JSON, or repeats a name"
              + (location == null
                  ? "."
                  : ", at line "
                      + location.getLineNr()
                      + ", column "
                      + location.getColumnNr()
                      + "."));
    }
  }

  /** Reads up to the end of the current object or array. The tree's depth bounds the recursion. */
  private static void readMembers(JsonParser parser, ParameterTree tree) {
    for (JsonToken token = parser.nextToken(); !token.isStructEnd(); token = parser.nextToken()) {
      String key = Integer.toString(tree.getSize());
      if (token == JsonToken.PROPERTY_NAME) {
        key = requireUnicode(parser.currentName());
        parser.nextToken();
      }
      if (parser.currentToken().isStructStart()) {
        readMembers(parser, tree.getOrAddTree(key));
      } else {
        boolean isNull = parser.currentToken() == JsonToken.VALUE_NULL;
        tree.addText(key, isNull ? "" : requireUnicode(parser.getString()));
      }
    }
  }

  private static String requireUnicode(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
          break;
        }
        throw ApiException.ofInvalidRequest("The JSON request body has an unpaired surrogate.");
      }
    }
    return text;
  }
}
