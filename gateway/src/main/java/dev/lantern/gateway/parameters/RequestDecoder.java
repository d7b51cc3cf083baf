package dev.lantern.gateway.parameters;

import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.MerchantRequest;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Decodes the query and the body of a request into one {@link ParameterTree}. */
public final class RequestDecoder {
  private static final String FORM_TYPE = "application/x-www-form-urlencoded";
  private static final String JSON_TYPE = "application/json";

  private RequestDecoder() {}

  /** Returns the parameters of {@code request}, or throws {@link ApiException}. */
  public static ParameterTree decodeParameters(MerchantRequest request) {
    ParameterTree root = new ParameterTree();
    String query = request.getHead().getQuery();
    if (!query.isEmpty()) {
      FormDecoder.decodeForm(query.getBytes(StandardCharsets.ISO_8859_1), root);
    }
    byte[] body = request.getBody();
    if (body.length == 0) {
      return root;
    }
    String mediaType = getMediaType(request.getHead().contentType());
    if (mediaType.equalsIgnoreCase(JSON_TYPE)) {
      JsonDecoder.decodeJson(body, root);
    } else if (!mediaType.equalsIgnoreCase(FORM_TYPE)) {
      throw ApiException.ofInvalidRequest(
          "Content-Type must be " + FORM_TYPE + " or " + JSON_TYPE + ".");
    } else if (body[0] == '{') {
      throw ApiException.ofInvalidRequest(
          "The request body looks like JSON: send it with Content-Type: " + JSON_TYPE + ".");
    } else {
      FormDecoder.decodeForm(body, root);
    }
    return root;
  }

  private static String getMediaType(@Nullable String contentType) {
    if (contentType == null) {
      return FORM_TYPE;
    }
    int separatorIndex = contentType.indexOf(';');
    return (separatorIndex < 0 ? contentType : contentType.substring(0, separatorIndex)).strip();
  }
}
