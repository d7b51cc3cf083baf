package dev.lantern.common;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Streams JSON into byte arrays, without building a tree. */
public final class JsonDocuments {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.nonRecyclingPool())
          .rootValueSeparator((String) null)
          .build();

  /** A thread's idle renderer. It is absent during a call, so that calls can nest or throw. */
  private static final ThreadLocal<@Nullable Renderer> IDLE_RENDERER = new ThreadLocal<>();

  private JsonDocuments() {}

  /** Returns the UTF-8 encoding of the value that {@code writer} writes. */
  public static byte[] renderDocument(Consumer<JsonGenerator> writer) {
    return renderDocument(writer, false);
  }

  /**
   * Like {@link #renderDocument}, and leaves no copy in the thread's buffer. {@code writer} must
   * not write raw bytes, which the generator may pass on without a copy.
   */
  public static byte[] renderSecretDocument(Consumer<JsonGenerator> writer) {
    return renderDocument(writer, true);
  }

  /**
   * Returns JSON text for {@link JsonGenerator#writeRaw(SerializableString)}, which copies it
   * without encoding. Within an object it must follow a property, and so starts with a comma.
   */
  public static SerializableString createTemplate(String text) {
    return new SerializedString(text);
  }

  private static byte[] renderDocument(Consumer<JsonGenerator> writer, boolean isSecret) {
    Renderer renderer = Objects.requireNonNullElseGet(IDLE_RENDERER.get(), Renderer::new);
    IDLE_RENDERER.set(null);
    byte[] document = renderer.renderDocument(writer, isSecret);
    IDLE_RENDERER.set(renderer);
    return document;
  }

  /**
   * Writes each document as the next root value of one generator. That has its own buffer and
   * passes on a small document at once, so one copy suffices.
   */
  private static final class Renderer extends ByteArrayOutputStream {
    private static final byte[] EMPTY_BUFFER = {};

    private final JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), this);
    private boolean isSecret;

    private Renderer() {
      super(0);
    }

    @Override
    public synchronized void write(byte[] buffer, int offset, int length) {
      super.write(buffer, offset, length);
      if (isSecret) {
        Arrays.fill(buffer, offset, offset + length, (byte) 0);
      }
    }

    private byte[] renderDocument(Consumer<JsonGenerator> writer, boolean isSecretDocument) {
      isSecret = isSecretDocument;
      writer.accept(json);
      if (!json.streamWriteContext().inRoot()) {
        throw new IllegalStateException("The writer left an object or an array open");
      }
      json.flush();
      byte[] document = count == buf.length ? buf : toByteArray();
      buf = EMPTY_BUFFER;
      count = 0;
      return document;
    }
  }
}
