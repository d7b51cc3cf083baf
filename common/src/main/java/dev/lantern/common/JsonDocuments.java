package dev.lantern.common;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Streams JSON into byte arrays, without building a tree. */
public final class JsonDocuments {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();

  private JsonDocuments() {}

  /** Returns the UTF-8 encoding of the value that {@code writer} writes. */
  public static byte[] renderDocument(Consumer<JsonGenerator> writer) {
    return renderDocument(writer, new DocumentOutput());
  }

  /**
   * Like {@link #renderDocument}, and leaves no copy in the thread's buffer. {@code writer} must
   * not write raw bytes, which the generator may pass on without a copy.
   */
  public static byte[] renderSecretDocument(Consumer<JsonGenerator> writer) {
    return renderDocument(
        writer,
        new DocumentOutput() {
          @Override
          public synchronized void write(byte[] buffer, int offset, int length) {
            super.write(buffer, offset, length);
            Arrays.fill(buffer, offset, offset + length, (byte) 0);
          }
        });
  }

  private static byte[] renderDocument(Consumer<JsonGenerator> writer, DocumentOutput output) {
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      writer.accept(json);
    }
    return output.takeDocument();
  }

  /** The generator has its own buffer and writes a small document at once, so one copy suffices. */
  private static class DocumentOutput extends ByteArrayOutputStream {
    private DocumentOutput() {
      super(0);
    }

    private byte[] takeDocument() {
      return count == buf.length ? buf : toByteArray();
    }
  }
}
