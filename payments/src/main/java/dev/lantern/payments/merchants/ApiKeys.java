package dev.lantern.payments.merchants;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.security.Sha256;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Generation and hashing of merchants' secret API keys. Only hashes are ever stored. */
public final class ApiKeys {
  /** The length of {@link #hashKey}'s result. */
  public static final int HASH_BYTE_COUNT = 32;

  private static final int SECRET_BYTE_COUNT = 24;
  private static final int ID_BYTE_COUNT = 8;
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Sha256::createDigest);

  private ApiKeys() {}

  /** Returns a new key, which starts with {@code sk_live_} or {@code sk_test_}. */
  public static String generateKey(SecureRandom random, boolean isLive) {
    byte[] secret = new byte[SECRET_BYTE_COUNT];
    random.nextBytes(secret);
    return (isLive ? "sk_live_" : "sk_test_") + HexFormat.of().formatHex(secret);
  }

  public static ByteString hashKey(String apiKey) {
    return computeSha256(apiKey.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the identifier by which an operator lists and revokes the key with {@code hash}. */
  public static String formatKeyId(ByteString hash) {
    return "key_" + HexFormat.of().formatHex(hash.toByteArray(), 0, ID_BYTE_COUNT);
  }

  static ByteString computeSha256(byte[] content) {
    return UnsafeByteOperations.unsafeWrap(DIGEST.get().digest(content));
  }
}
