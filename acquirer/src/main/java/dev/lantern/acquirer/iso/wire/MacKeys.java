package dev.lantern.acquirer.iso.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import javax.crypto.Cipher;
import org.bouncycastle.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * The MAC key of one connection. After a change the previous key stays valid for received messages,
 * because the host answers earlier requests under it.
 */
public final class MacKeys {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final int MIN_CHECK_DIGIT_COUNT = 4;

  private final MacAlgorithm algorithm;
  private final @Nullable Cipher keyDecryptor;
  private @Nullable Mac currentMac;
  private @Nullable Mac previousMac;

  /** Without an {@code initialKey} nothing can be authenticated until the host has sent a key. */
  public MacKeys(
      MacAlgorithm algorithm, byte @Nullable [] initialKey, @Nullable Cipher keyDecryptor) {
    this.algorithm = algorithm;
    this.keyDecryptor = keyDecryptor;
    this.currentMac = initialKey == null ? null : algorithm.createMac(initialKey);
  }

  public boolean hasKey() {
    return currentMac != null;
  }

  /**
   * Adopts a key that the host has sent, or throws {@link IllegalArgumentException}.
   *
   * @param checkValue the first digits of the key's MAC of a block of zeros
   */
  public void changeKey(String encryptedKey, String checkValue) {
    if (keyDecryptor == null) {
      throw new IllegalArgumentException("A key change needs credentials.key_encryption_key");
    }
    Mac mac;
    try {
      mac = algorithm.createMac(keyDecryptor.doFinal(HEX.parseHex(encryptedKey)));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot decrypt the new MAC key: " + e.getMessage(), e);
    }
    byte[] zeros = new byte[algorithm == MacAlgorithm.RETAIL ? 8 : 16];
    if (checkValue.length() < MIN_CHECK_DIGIT_COUNT || !isValidMac(mac, zeros, checkValue)) {
      throw new IllegalArgumentException("The new MAC key does not match its check value");
    }
    previousMac = currentMac;
    currentMac = mac;
  }

  /** Returns the first {@code digitCount} hexadecimal digits of the MAC of {@code content}. */
  String computeMac(byte[] content, int digitCount) {
    if (currentMac == null) {
      throw new IllegalArgumentException("The host has sent no MAC key");
    }
    return computeMac(currentMac, content, digitCount);
  }

  boolean isValidMac(byte[] content, String digits) {
    return isValidMac(currentMac, content, digits) || isValidMac(previousMac, content, digits);
  }

  private static boolean isValidMac(@Nullable Mac mac, byte[] content, String digits) {
    return mac != null
        && digits.length() <= 2 * mac.getMacSize()
        && MessageDigest.isEqual(
            computeMac(mac, content, digits.length()).getBytes(US_ASCII),
            digits.toUpperCase(Locale.ROOT).getBytes(US_ASCII));
  }

  private static String computeMac(Mac mac, byte[] content, int digitCount) {
    byte[] result = new byte[mac.getMacSize()];
    mac.update(content, 0, content.length);
    mac.doFinal(result, 0);
    return HEX.formatHex(result).substring(0, digitCount);
  }
}
