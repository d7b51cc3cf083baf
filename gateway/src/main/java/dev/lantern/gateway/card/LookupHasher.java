package dev.lantern.gateway.card;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.SecretKey;

/**
 * Hashes that tell whether two values are equal within one merchant. They are keyed, so that they
 * permit no search for the value. Their input is a storage format. Belongs to one thread.
 */
public final class LookupHasher {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int FINGERPRINT_LENGTH = 16;

  private final Mac mac;

  public LookupHasher(SecretKey key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot initialize " + ALGORITHM, e);
    }
  }

  /** Returns the API's {@code card.fingerprint}: 16 letters and digits. */
  public String computeCardFingerprint(int merchant, String cardNumber) {
    return new BigInteger(1, computeHash("card", merchant, cardNumber))
        .toString(Character.MAX_RADIX)
        .transform(digits -> digits.substring(digits.length() - FINGERPRINT_LENGTH));
  }

  /** Returns 0 for an empty {@code email}, and otherwise any other number. */
  public long hashEmail(int merchant, String email) {
    return email.isEmpty()
        ? 0
        : ByteBuffer.wrap(computeHash("email", merchant, email)).getLong() | 1;
  }

  /** A request's fingerprint has the same key, and its input starts with a zero byte. */
  private byte[] computeHash(String purpose, int merchant, String value) {
    return mac.doFinal((purpose + " " + merchant + " " + value).getBytes(StandardCharsets.UTF_8));
  }
}
