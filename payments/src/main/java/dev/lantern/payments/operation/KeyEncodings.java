package dev.lantern.payments.operation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Converts between stored idempotency keys and text. A key is the bytes of a header, which some
 * HTTP clients write as UTF-8 and others as Latin-1.
 */
public final class KeyEncodings {
  private KeyEncodings() {}

  public static String decodeKey(ByteString key) {
    return key.toString(key.isValidUtf8() ? UTF_8 : ISO_8859_1);
  }

  /** Returns each distinct key that a client may have sent for {@code text}, UTF-8 first. */
  public static List<ByteString> listEncodings(String text) {
    return Stream.of(UTF_8, ISO_8859_1)
        .filter(charset -> charset.newEncoder().canEncode(text))
        .map(charset -> ByteString.copyFrom(text, charset))
        .distinct()
        .toList();
  }

  /** Returns the first encoding of {@code text} whose payment would be in {@code shard}. */
  public static Optional<ByteString> findEncodingInShard(
      String text, int merchant, int shard, int paymentShardCount) {
    KeyHash keyHash = new KeyHash();
    return listEncodings(text).stream()
        .filter(key -> KeyHash.getShard(keyHash.hashKey(merchant, key), paymentShardCount) == shard)
        .findFirst();
  }

  /** Returns the key that an operator adopts who gives the text of {@code key}. */
  public static ByteString convertToUtf8(ByteString key) {
    return ByteString.copyFromUtf8(decodeKey(key));
  }
}
