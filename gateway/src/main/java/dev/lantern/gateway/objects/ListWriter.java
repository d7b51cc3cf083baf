package dev.lantern.gateway.objects;

import java.util.List;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;

/** Writes one page of a list. */
public final class ListWriter {
  private ListWriter() {}

  /** {@code url} is where an SDK requests the following pages. */
  public static <T> void writeList(
      JsonGenerator json,
      String url,
      List<T> items,
      boolean hasMore,
      BiConsumer<JsonGenerator, T> itemWriter) {
    json.writeStartObject()
        .writeStringProperty("object", "list")
        .writeStringProperty("url", url)
        .writeBooleanProperty("has_more", hasMore)
        .writeArrayPropertyStart("data");
    items.forEach(item -> itemWriter.accept(json, item));
    json.writeEndArray().writeEndObject();
  }
}
