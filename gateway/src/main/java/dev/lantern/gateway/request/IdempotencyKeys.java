package dev.lantern.gateway.request;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;

/** The rules for the Idempotency-Key header. A key is the header's bytes, compared exactly. */
public final class IdempotencyKeys {
  public static final int MAX_KEY_BYTES = 255;

  private static final String HEADER_NAME = "Idempotency-Key";
  private static final char DELETE_CHARACTER = 0x7f;

  private IdempotencyKeys() {}

  /** Returns whether {@code key} may be stored, and echoed in a header. */
  public static boolean isValid(String key) {
    for (int index = 0; index < key.length(); index++) {
      if (key.charAt(index) < ' ' || key.charAt(index) == DELETE_CHARACTER) {
        return false;
      }
    }
    return !key.isEmpty()
        && key.length() <= MAX_KEY_BYTES
        && key.charAt(0) != ' '
        && key.charAt(key.length() - 1) != ' ';
  }

  /** Returns the key of a request that would move money again if it were repeated without one. */
  public static String requireKey(MerchantRequest.Head head) {
    String key = head.idempotencyKey();
    if (key == null || key.isEmpty()) {
      throw ApiException.ofInvalidParameter(
              HEADER_NAME, "this header is required; use a value that is unique to the operation")
          .withCode("parameter_missing");
    }
    if (!isValid(key)) {
      throw ApiException.ofInvalidParameter(
          HEADER_NAME,
          "it must have at most "
              + MAX_KEY_BYTES
              + " bytes, no control character and no space at either end");
    }
    return key;
  }

  /**
   * Returns the request's key. One that has none gets a random key, which an edge's replays share
   * (I2).
   */
  public static String getOrGenerateKey(MerchantRequest.Head head) {
    return head.idempotencyKey() == null
        ? Objects.requireNonNullElseGet(head.callId(), UUID::randomUUID).toString()
        : requireKey(head);
  }

  public static ByteString encodeKey(String key) {
    return ByteString.copyFrom(key, StandardCharsets.ISO_8859_1);
  }
}
