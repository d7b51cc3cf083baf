package dev.lantern.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;

final class JsonDocumentsTest {
  @Test
  void startsEachDocumentAfreshAlsoAfterAFailure() {
    assertThat(renderText(json -> json.writeNumber(1))).isEqualTo("1");
    assertThat(renderText(json -> json.writeNumber(2))).isEqualTo("2");
    assertThatThrownBy(() -> renderText(json -> json.writeStartObject().writeName("open")))
        .isInstanceOf(IllegalStateException.class);

    assertThat(renderText(json -> json.writeStartArray().writeEndArray())).isEqualTo("[]");
  }

  @Test
  void rendersADocumentWithinAnotherAndOneAboveTheBufferSize() {
    String text = "x".repeat(100_000);

    assertThat(
            renderText(json ->
                json.writeStartArray()
                    .writeString(text)
                    .writeString(renderText(inner -> inner.writeNumber(7)))
                    .writeEndArray()))
        .isEqualTo("[\"" + text + "\",\"7\"]");
  }

  private static String renderText(Consumer<JsonGenerator> writer) {
    return new String(JsonDocuments.renderDocument(writer), UTF_8);
  }
}
