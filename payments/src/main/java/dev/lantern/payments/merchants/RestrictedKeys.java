package dev.lantern.payments.merchants;

import java.util.Collection;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * API keys that may use only some resources. The permissions are part of the key's text, which its
 * stored hash covers, so a holder cannot change them.
 */
public final class RestrictedKeys {
  /** A collection of the API. Its ordinal selects two bits of issued keys, so only append. */
  public enum Resource {
    ACCOUNT,
    BALANCE,
    BALANCE_TRANSACTIONS,
    CHARGES,
    CUSTOMERS,
    EVENTS,
    PAYMENT_INTENTS,
    PAYMENT_METHODS,
    REFUNDS,
    SETUP_INTENTS,
    WEBHOOK_ENDPOINTS,
    PAYOUTS,
    DISPUTES;

    /** Returns the path segment that follows {@code /v1/}. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }

    private long getBit(boolean isWrite) {
      return 1L << (2 * ordinal() + (isWrite ? 1 : 0));
    }
  }

  private static final String PREFIX = "rk_";
  private static final int PERMISSIONS_START = "rk_test_".length();
  private static final int PERMISSIONS_END = PERMISSIONS_START + 2 * Long.BYTES;

  private RestrictedKeys() {}

  public static boolean hasPrefix(String key) {
    return key.startsWith(PREFIX);
  }

  /** Turns a new {@code secretKey} into a restricted one. Writing includes reading. */
  public static String restrictKey(
      String secretKey, Collection<Resource> readable, Collection<Resource> writable) {
    long permissions = 0;
    for (Resource resource : readable) {
      permissions |= resource.getBit(false);
    }
    for (Resource resource : writable) {
      permissions |= resource.getBit(false) | resource.getBit(true);
    }
    return PREFIX
        + secretKey.substring(PREFIX.length(), PERMISSIONS_START)
        + HexFormat.of().toHexDigits(permissions)
        + secretKey.substring(PERMISSIONS_START);
  }

  /** Returns whether the restricted {@code key} may use the collection with that name. */
  public static boolean permitsAccess(String key, String collection, boolean isWrite) {
    if (key.length() < PERMISSIONS_END
        || !key.substring(PERMISSIONS_START, PERMISSIONS_END)
            .chars()
            .allMatch(HexFormat::isHexDigit)) {
      return false;
    }
    long permissions = HexFormat.fromHexDigitsToLong(key, PERMISSIONS_START, PERMISSIONS_END);
    return Stream.of(Resource.values())
        .anyMatch(resource ->
            resource.toString().equals(collection)
                && (permissions & resource.getBit(isWrite)) != 0);
  }
}
