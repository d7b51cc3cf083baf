package dev.lantern.common.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.lantern.common.Checksums;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Wire identifiers and decoding of Protocol Buffers message types. */
public final class MessageTypes {
  private static final ClassValue<int[]> TYPE_IDS =
      new ClassValue<>() {
        @Override
        protected int[] computeValue(Class<?> type) {
          return new int[1];
        }
      };

  private MessageTypes() {}

  /** Returns the CRC-32C of the full schema name. Renaming a message changes the wire format. */
  public static int getTypeId(Message message) {
    int[] cachedId = TYPE_IDS.get(message.getClass());
    if (cachedId[0] == 0) {
      String name = message.getDescriptorForType().getFullName();
      cachedId[0] = Checksums.computeCrc32c(name.getBytes(StandardCharsets.UTF_8));
    }
    return cachedId[0];
  }

  /** Decodes {@code bytes}, from an authenticated or checksummed source, as {@code prototype}. */
  @SuppressWarnings("unchecked")
  public static <M extends Message> M parseMessage(M prototype, ByteString bytes) {
    try {
      return (M) prototype.getParserForType().parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "Cannot decode " + prototype.getDescriptorForType().getFullName(), e);
    }
  }
}
