package dev.lantern.gateway.card;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.security.CardKeyRing;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts card data with AES-256-GCM. Belongs to one thread.
 *
 * <p>Random 96-bit nonces are safe for 2^32 messages a key, which is ten hours at 120,000 payments
 * a second, and gateways have no disk on which to keep a counter. Each instance therefore derives a
 * subkey from the card key and a random salt, and counts its nonces in memory.
 *
 * <pre>
 * version (1) | key id (2) | salt (12) | counter (3) | ciphertext | tag (16)
 * </pre>
 *
 * <p>The first 18 bytes are authenticated as associated data.
 */
public final class CardCipher {
  private static final byte VERSION = 1;
  private static final int KEY_ID_OFFSET = 1;
  private static final int SALT_OFFSET = 3;
  private static final int COUNTER_OFFSET = 15;
  private static final int HEADER_BYTES = 18;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int SUBKEY_BYTES = 32;
  private static final int MAX_KEY_ID = 0xffff;
  private static final int MESSAGES_PER_SUBKEY = 1 << 24;

  /** Each loop of each gateway process has encrypted under a subkey of its own. */
  private static final int MAX_CACHED_SUBKEY_COUNT = 4_096;

  /** The prefix is the header up to the counter. */
  private record Subkey(int keyId, ByteString headerPrefix, SecretKey key) {}

  private final Supplier<CardKeyRing> keyRingSupplier;
  private final SecureRandom random = new SecureRandom();
  private final Cipher encryptor = createCipher();
  private final Cipher decryptor = createCipher();
  private final Map<ByteString, SecretKey> subkeysByPrefix = new HashMap<>();
  private @Nullable Subkey subkey;
  private int messageCount;

  /** Creates a cipher that follows every rotation of the ring in {@code keyRingSupplier}. */
  public CardCipher(Supplier<CardKeyRing> keyRingSupplier) {
    this.keyRingSupplier = keyRingSupplier;
  }

  /** Encrypts decimal digits, packed two to a byte. */
  public ByteString encryptNumber(String cardNumber) {
    return encryptBytes(
        HexFormat.of().parseHex(cardNumber.length() % 2 == 0 ? cardNumber : cardNumber + "f"));
  }

  /** Inverts {@link #encryptNumber}. */
  public String decryptNumber(ByteString encryptedNumber) throws GeneralSecurityException {
    return HexFormat.of().formatHex(decryptBytes(encryptedNumber)).replace("f", "");
  }

  /** Encrypts {@code plaintext} under the active card key. */
  public ByteString encryptBytes(byte[] plaintext) {
    try {
      Subkey currentSubkey = getCurrentSubkey();
      byte[] message = new byte[HEADER_BYTES + plaintext.length + TAG_BYTES];
      currentSubkey.headerPrefix().copyTo(message, 0);
      int counter = messageCount++;
      message[COUNTER_OFFSET] = (byte) (counter >> 16);
      message[COUNTER_OFFSET + 1] = (byte) (counter >> 8);
      message[COUNTER_OFFSET + 2] = (byte) counter;
      initializeCipher(encryptor, Cipher.ENCRYPT_MODE, currentSubkey.key(), message);
      encryptor.doFinal(plaintext, 0, plaintext.length, message, HEADER_BYTES);
      return UnsafeByteOperations.unsafeWrap(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /** Inverts {@link #encryptBytes}. Fails if the key is not in the ring or a byte was changed. */
  public byte[] decryptBytes(ByteString encrypted) throws GeneralSecurityException {
    byte[] message = encrypted.toByteArray();
    if (message.length < HEADER_BYTES + TAG_BYTES || message[0] != VERSION) {
      throw new GeneralSecurityException("The encrypted card is not in format version " + VERSION);
    }
    int keyId = ByteBuffer.wrap(message).getChar(KEY_ID_OFFSET);
    SecretKey cardKey =
        keyRingSupplier
            .get()
            .findKey(keyId)
            .orElseThrow(
                () -> new GeneralSecurityException("keyId=" + keyId + " is not in the key ring"));
    ByteString headerPrefix = ByteString.copyFrom(message, 0, COUNTER_OFFSET);
    SecretKey key = subkeysByPrefix.get(headerPrefix);
    if (key == null) {
      if (subkeysByPrefix.size() == MAX_CACHED_SUBKEY_COUNT) {
        subkeysByPrefix.clear();
      }
      key = deriveSubkey(cardKey, headerPrefix.toByteArray());
      subkeysByPrefix.put(headerPrefix, key);
    }
    initializeCipher(decryptor, Cipher.DECRYPT_MODE, key, message);
    return decryptor.doFinal(message, HEADER_BYTES, message.length - HEADER_BYTES);
  }

  /**
   * Returns whether {@code encrypted}, which was stored in {@code epoch}, can never be decrypted,
   * because an operator has declared its key lost.
   */
  public boolean hasForgottenKey(ByteString encrypted, long epoch) {
    if (encrypted.size() < HEADER_BYTES
        || encrypted.byteAt(0) != VERSION
        || !keyRingSupplier
            .get()
            .isKeyForgotten(
                encrypted.asReadOnlyByteBuffer().slice().getChar(KEY_ID_OFFSET), epoch)) {
      return false;
    }
    try {
      var _ = decryptBytes(encrypted);
      return false;
    } catch (GeneralSecurityException _) {
      return true;
    }
  }

  private Subkey getCurrentSubkey() throws GeneralSecurityException {
    CardKeyRing keyRing = keyRingSupplier.get();
    int keyId = keyRing.activeKeyId();
    if (subkey == null || subkey.keyId() != keyId || messageCount == MESSAGES_PER_SUBKEY) {
      if (keyId > MAX_KEY_ID) {
        throw new GeneralSecurityException("keyId=" + keyId + " exceeds " + MAX_KEY_ID);
      }
      byte[] salt = new byte[COUNTER_OFFSET - SALT_OFFSET];
      random.nextBytes(salt);
      byte[] headerPrefix =
          ByteBuffer.allocate(COUNTER_OFFSET).put(VERSION).putChar((char) keyId).put(salt).array();
      subkey =
          new Subkey(
              keyId,
              ByteString.copyFrom(headerPrefix),
              deriveSubkey(keyRing.getActiveKey(), headerPrefix));
      messageCount = 0;
    }
    return subkey;
  }

  private static SecretKey deriveSubkey(SecretKey cardKey, byte[] headerPrefix)
      throws GeneralSecurityException {
    return KDF.getInstance("HKDF-SHA256")
        .deriveKey("AES", HKDFParameterSpec.expandOnly(cardKey, headerPrefix, SUBKEY_BYTES));
  }

  /** The nonce is the last 12 bytes of the header, which end with the counter. */
  private static void initializeCipher(Cipher cipher, int mode, SecretKey key, byte[] message)
      throws GeneralSecurityException {
    cipher.init(
        mode,
        key,
        new GCMParameterSpec(
            Byte.SIZE * TAG_BYTES, message, HEADER_BYTES - NONCE_BYTES, NONCE_BYTES));
    cipher.updateAAD(message, 0, HEADER_BYTES);
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM is unavailable", e);
    }
  }
}
