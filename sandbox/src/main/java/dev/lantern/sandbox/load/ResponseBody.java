package dev.lantern.sandbox.load;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** The checked fields of a response body. An absent field is empty, or -1 for an amount. */
final class ResponseBody {
  /** The default buffer pool is one deque, for which all workers would contend. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  String id = "";
  String status = "";
  String outcome = "";
  String currency = "";
  long amount = -1;
  long amountReceived = -1;
  String customer = "";
  String paymentMethod = "";
  String errorCode = "";
  String errorType = "";
  String declineCode = "";

  private ResponseBody() {}

  /** Throws a {@code JacksonException} if {@code json} is malformed. */
  static ResponseBody parse(byte[] json) {
    ResponseBody body = new ResponseBody();
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      body.readObject(parser);
    }
    return body;
  }

  /** Reads the response object, an error, or the object that an error carries. */
  private void readObject(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      return;
    }
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "id" -> id = parser.getValueAsString("");
        case "status" -> status = parser.getValueAsString("");
        case "outcome" -> outcome = parser.getValueAsString("");
        case "currency" -> currency = parser.getValueAsString("");
        case "amount" -> amount = parser.getLongValue();
        case "amount_received" -> amountReceived = parser.getLongValue();
        case "customer" -> customer = parser.getValueAsString("");
        case "payment_method" -> paymentMethod = parser.getValueAsString("");
        case "code" -> errorCode = parser.getValueAsString("");
        case "type" -> errorType = parser.getValueAsString("");
        case "decline_code" -> declineCode = parser.getValueAsString("");
        case "error", "payment_intent", "refund" -> readObject(parser);
        default -> {}
      }
      parser.skipChildren();
    }
  }
}
