package dev.lantern.common;

import java.io.OutputStream;
import java.io.Serial;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.json.UTF8JsonGenerator;

/**
 * Creates generators that keep the encoding of the first property name in each slot of a table.
 * Names are over half of the characters of an API object, and Jackson checks each character for
 * escapes.
 */
final class CachingJsonFactory extends JsonFactory {
  @Serial private static final long serialVersionUID = 1;

  private static final int SLOT_COUNT = 2_048;

  CachingJsonFactory(JsonFactoryBuilder builder) {
    super(builder);
  }

  @Override
  protected JsonGenerator _createUTF8Generator(
      ObjectWriteContext context, IOContext buffers, OutputStream output) {
    return new UTF8JsonGenerator(
        context,
        buffers,
        getStreamWriteFeatures(),
        getFormatWriteFeatures(),
        output,
        _rootValueSeparator,
        _characterEscapes,
        null,
        _maximumNonEscapedChar,
        _quoteChar) {
      private final @Nullable SerializedString[] encodedNames = new SerializedString[SLOT_COUNT];

      @Override
      public JsonGenerator writeName(String name) {
        int slot = name.hashCode() & (SLOT_COUNT - 1);
        SerializedString encoded = encodedNames[slot];
        if (encoded == null && isPlainName(name)) {
          encodedNames[slot] = new SerializedString(name);
        }
        return encoded != null && encoded.getValue().equals(name)
            ? writeName(encoded)
            : super.writeName(name);
      }
    };
  }

  /**
   * Returns whether every encoder writes {@code name} unchanged, and it cannot be a card number.
   */
  private static boolean isPlainName(String name) {
    int digitCount = 0;
    for (int index = 0; index < name.length(); index++) {
      char value = name.charAt(index);
      if (value >= '0' && value <= '9') {
        digitCount++;
      } else if (value != '_' && (value < 'a' || value > 'z')) {
        return false;
      }
    }
    return digitCount <= 1;
  }
}
