package dev.lantern.acquirer.json;

import dev.lantern.common.JsonDocuments;
import dev.lantern.payments.acquirer.TransactionIds;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Streaming JSON, without a tree. Malformed input throws {@link IllegalArgumentException}. */
public final class JsonText {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  private JsonText() {}

  /** Returns an object with the properties that {@code propertyWriter} writes. */
  public static byte[] writeDocument(Consumer<JsonGenerator> propertyWriter) {
    return JsonDocuments.renderSecretDocument(json -> {
      json.writeStartObject();
      propertyWriter.accept(json);
      json.writeEndObject();
    });
  }

  /** Calls {@code propertyReader} with each name, and with the parser at the value's start. */
  public static void readDocument(byte[] document, BiConsumer<String, JsonParser> propertyReader) {
    try (JsonParser json = FACTORY.createParser(ObjectReadContext.empty(), document)) {
      json.nextToken();
      readObject(json, propertyReader);
    } catch (JacksonException e) {
      // Jackson's own message can quote the document, which can hold a card number.
      throw new IllegalArgumentException("Malformed JSON: " + e.getClass().getSimpleName());
    }
  }

  /** Like {@link #readDocument}, for the object at the parser's current token. */
  static void readObject(JsonParser json, BiConsumer<String, JsonParser> propertyReader) {
    requireToken(json, JsonToken.START_OBJECT);
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      json.nextToken();
      propertyReader.accept(name, json);
      json.skipChildren();
    }
  }

  /** Runs {@code elementReader} with the parser at each element of the current array. */
  static void readArray(JsonParser json, Runnable elementReader) {
    requireToken(json, JsonToken.START_ARRAY);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      elementReader.run();
    }
  }

  /** Writes the property {@code transaction_id}: a string if it has a text, or else a number. */
  static void writeTransactionId(JsonGenerator json, long number, String text) {
    if (text.isEmpty()) {
      json.writeName("transaction_id").writeNumber(Long.toUnsignedString(number));
    } else {
      json.writeStringProperty("transaction_id", text);
    }
  }

  /** Reads a transaction id, and passes on its number and its text. */
  static void readTransactionId(JsonParser json, LongConsumer setNumber, Consumer<String> setText) {
    if (json.currentToken() == JsonToken.VALUE_STRING) {
      // The text also records that the host expects a string.
      setNumber.accept(TransactionIds.toNumber(json.getString()));
      setText.accept(json.getString());
    } else {
      requireToken(json, JsonToken.VALUE_NUMBER_INT);
      setNumber.accept(Long.parseUnsignedLong(json.getString()));
    }
  }

  /** Writes a property, unless {@code value} is empty. */
  public static void writeText(JsonGenerator json, String name, String value) {
    if (!value.isEmpty()) {
      json.writeStringProperty(name, value);
    }
  }

  /** Writes the property {@code end_cursor}, unless {@code endCursor} is 0. */
  public static void writeEndCursor(JsonGenerator json, long endCursor) {
    if (endCursor != 0) {
      json.writeNumberProperty("end_cursor", endCursor);
    }
  }

  private static void requireToken(JsonParser json, JsonToken expected) {
    if (json.currentToken() != expected) {
      throw new IllegalArgumentException(
          "Expected JSON token=" + expected + ", got token=" + json.currentToken());
    }
  }
}
