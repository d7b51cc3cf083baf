package dev.lantern.common.security;

import java.security.Key;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The JDK's SHA-256, without its checked exception. */
public final class Sha256 {
  private static final int CHECK_VALUE_BYTES = 8;

  private Sha256() {}

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK provides no SHA-256", e);
    }
  }

  /** Returns a prefix of the digest of {@code key}, which identifies it without revealing it. */
  public static String computeCheckValue(Key key) {
    return HexFormat.of().formatHex(createDigest().digest(key.getEncoded()), 0, CHECK_VALUE_BYTES);
  }
}
