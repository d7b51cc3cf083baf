package dev.lantern.acquirer.iso.wire;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** How a host encrypts a new MAC key under the key encryption key. */
public enum KeyCipher {
  TDES_ECB("DESede", "DESede/ECB/NoPadding"),
  AES_ECB("AES", "AES/ECB/NoPadding"),
  /** RFC 3394. */
  AES_KEY_WRAP("AES", "AES/KW/NoPadding");

  private final String keyAlgorithm;
  private final String transformation;

  KeyCipher(String keyAlgorithm, String transformation) {
    this.keyAlgorithm = keyAlgorithm;
    this.transformation = transformation;
  }

  /** Throws {@link IllegalArgumentException} if {@code keyEncryptionKey} has the wrong size. */
  public Cipher createDecryptor(byte[] keyEncryptionKey) {
    byte[] key = keyEncryptionKey;
    if (this == TDES_ECB && key.length == 16) {
      // A key of double length uses its first half twice.
      key = Arrays.copyOf(key, 24);
      System.arraycopy(key, 0, key, 16, 8);
    }
    try {
      @SuppressWarnings("InsecureCryptoUsage") // The host chooses, and TLS protects the message.
      Cipher cipher = Cipher.getInstance(transformation);
      cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(key, keyAlgorithm));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "The key encryption key has "
              + key.length
              + " bytes, which is no size of "
              + keyAlgorithm,
          e);
    }
  }
}
