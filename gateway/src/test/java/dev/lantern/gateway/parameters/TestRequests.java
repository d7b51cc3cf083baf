package dev.lantern.gateway.parameters;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.gateway.request.MerchantRequest;
import java.util.Map;
import java.util.TreeMap;

/** Decodes bodies as the API does, and converts trees to maps that tests can compare. */
final class TestRequests {
  static final String FORM = "application/x-www-form-urlencoded;charset=UTF-8";
  static final String JSON = "application/json";

  private TestRequests() {}

  static ParameterTree decodeBody(String contentType, String body) {
    return decodeBody(contentType, body.getBytes(UTF_8));
  }

  static ParameterTree decodeBody(String contentType, byte[] body) {
    return RequestDecoder.decodeParameters(
        new MerchantRequest(
            new MerchantRequest.Head("POST", "/", null, null, contentType, null), body));
  }

  static Map<String, Object> convertToMap(ParameterTree tree) {
    Map<String, Object> map = new TreeMap<>();
    for (int index = 0; index < tree.getSize(); index++) {
      map.put(
          tree.getKey(index),
          switch (tree.getValue(index)) {
            case ParameterValue.Text(String text) -> text;
            case ParameterTree child -> convertToMap(child);
          });
    }
    return map;
  }
}
