package dev.lantern.gateway.parameters;

import com.google.protobuf.ByteString;
import dev.lantern.common.security.Erasure;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.SecretKey;

/**
 * Computes the digest that detects an idempotency key reused with a changed request. Belongs to one
 * thread.
 *
 * <p>The digest is keyed, so a stored one does not permit a search for the card number, and it
 * omits the CVC, of which not even a hash may be stored. Its input is a storage format: if it
 * changed, every retry of an earlier request would be refused.
 */
public final class RequestFingerprinter {
  /** A changed request goes undetected with probability 2^-64, and only the key's owner can try. */
  public static final int FINGERPRINT_BYTES = 8;

  /** Names the key among those that are derived from the cluster's secrets. */
  public static final String KEY_PURPOSE = "request fingerprint";

  private static final String ALGORITHM = "HmacSHA256";
  private static final VarHandle BIG_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final byte TEXT_TAG = 1;
  private static final byte TREE_START_TAG = 2;
  private static final byte TREE_END_TAG = 3;

  private final Mac mac;
  private byte[] input = new byte[1024];
  private int position;

  public RequestFingerprinter(SecretKey key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot initialize " + ALGORITHM, e);
    }
  }

  /**
   * Returns the fingerprint of a request. The merchant and the key are part of it, so that equal
   * fingerprints never reveal that two payments used the same card.
   */
  public ByteString computeFingerprint(
      String merchantId, String idempotencyKey, String path, ParameterTree parameters) {
    position = 0;
    appendText(merchantId);
    appendText(idempotencyKey);
    appendText(path);
    appendTree("", parameters);
    mac.update(input, 0, position);
    // The input includes the card number.
    Erasure.eraseBytes(input, 0, position);
    return ByteString.copyFrom(mac.doFinal(), 0, FINGERPRINT_BYTES);
  }

  /** Appends the entries of {@code tree}, leaving out empty values and trees without any other. */
  private void appendTree(String treeKey, ParameterTree tree) {
    int startPosition = position;
    appendTag(TREE_START_TAG);
    appendText(treeKey);
    int contentPosition = position;
    for (int index = 0; index < tree.getSize(); index++) {
      String key = tree.getKey(index);
      if (tree.getValue(index) instanceof ParameterTree child) {
        appendTree(key, child);
      } else if (tree.getValue(index) instanceof ParameterValue.Text(String value)
          && !value.isEmpty()
          && !(treeKey.equals("card") && key.equals("cvc"))) {
        appendTag(TEXT_TAG);
        appendText(key);
        appendText(value);
      }
    }
    if (position == contentPosition) {
      position = startPosition;
    } else {
      appendTag(TREE_END_TAG);
    }
  }

  private void appendTag(byte tag) {
    reserveBytes(1);
    input[position++] = tag;
  }

  /** Appends the length and the bytes of the UTF-8 encoding, without allocation for ASCII. */
  private void appendText(String text) {
    int length = text.length();
    reserveBytes(Integer.BYTES + length);
    int offset = position + Integer.BYTES;
    int combinedBits = 0;
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      combinedBits |= character;
      input[offset + index] = (byte) character;
    }
    if (combinedBits >= 0x80) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      length = bytes.length;
      reserveBytes(Integer.BYTES + length);
      System.arraycopy(bytes, 0, input, offset, length);
    }
    BIG_ENDIAN_INT.set(input, position, length);
    position = offset + length;
  }

  private void reserveBytes(int byteCount) {
    if (input.length - position < byteCount) {
      input = Arrays.copyOf(input, 2 * (position + byteCount));
    }
  }
}
