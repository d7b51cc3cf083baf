package dev.lantern.payments.merchants;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The keys that browsers use. One is derived from the hash of each API key, so it needs no storage,
 * reveals nothing of that key, and is revoked with it.
 */
public final class PublishableKeys {
  private static final String PREFIX = "pk_";
  private static final int NUMBER_START = "pk_test_".length();
  private static final int NUMBER_END = NUMBER_START + 2 * Integer.BYTES;
  private static final int DIGEST_BYTE_COUNT = 16;
  private static final ByteString DOMAIN = ByteString.copyFromUtf8("publishable key");

  private PublishableKeys() {}

  public static boolean hasPrefix(String key) {
    return key.startsWith(PREFIX);
  }

  public static String deriveKey(int merchant, ByteString apiKeyHash, boolean isLive) {
    byte[] digest = ApiKeys.computeSha256(DOMAIN.concat(apiKeyHash).toByteArray()).toByteArray();
    return PREFIX
        + (isLive ? "live_" : "test_")
        + HexFormat.of().toHexDigits(merchant)
        + HexFormat.of().formatHex(digest, 0, DIGEST_BYTE_COUNT);
  }

  /** Returns the owner of {@code key}, disabled or not; null for an unknown or revoked key. */
  public static @Nullable Merchant findOwner(
      MerchantDirectory directory, String key, boolean isLive) {
    if (key.length() != NUMBER_END + 2 * DIGEST_BYTE_COUNT
        || !key.chars().skip(NUMBER_START).allMatch(HexFormat::isHexDigit)) {
      return null;
    }
    Merchant merchant =
        directory.findByNumber(HexFormat.fromHexDigits(key, NUMBER_START, NUMBER_END));
    return merchant != null
            && merchant.details().getApiKeysList().stream()
                .anyMatch(
                    apiKey -> deriveKey(merchant.number(), apiKey.getHash(), isLive).equals(key))
        ? merchant
        : null;
  }
}
