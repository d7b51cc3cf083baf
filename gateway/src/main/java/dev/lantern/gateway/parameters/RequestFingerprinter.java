package dev.lantern.gateway.parameters;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Map;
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

  private static final String ALGORITHM = "HmacSHA256";
  private static final byte TEXT_TAG = 1;
  private static final byte TREE_START_TAG = 2;
  private static final byte TREE_END_TAG = 3;

  private final Mac mac;
  private ByteBuffer input = ByteBuffer.allocate(1024);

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
    input.clear();
    appendText(merchantId);
    appendText(idempotencyKey);
    appendText(path);
    appendTree("", parameters);
    mac.update(input.array(), 0, input.position());
    // The input includes the card number.
    Arrays.fill(input.array(), 0, input.position(), (byte) 0);
    return ByteString.copyFrom(mac.doFinal(), 0, FINGERPRINT_BYTES);
  }

  /** Appends the entries of {@code tree}, leaving out empty values and trees without any other. */
  private void appendTree(String treeKey, ParameterTree tree) {
    int startPosition = input.position();
    appendTag(TREE_START_TAG);
    appendText(treeKey);
    int contentPosition = input.position();
    for (Map.Entry<String, ParameterValue> entry : tree.getEntries().entrySet()) {
      switch (entry.getValue()) {
        case ParameterTree child -> appendTree(entry.getKey(), child);
        case ParameterValue.Text(String value) -> {
          boolean isCvc = treeKey.equals("card") && entry.getKey().equals("cvc");
          if (!value.isEmpty() && !isCvc) {
            appendTag(TEXT_TAG);
            appendText(entry.getKey());
            appendText(value);
          }
        }
      }
    }
    if (input.position() == contentPosition) {
      input.position(startPosition);
    } else {
      appendTag(TREE_END_TAG);
    }
  }

  private void appendTag(byte tag) {
    reserveBytes(1);
    input.put(tag);
  }

  private void appendText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    reserveBytes(Integer.BYTES + bytes.length);
    input.putInt(bytes.length).put(bytes);
  }

  private void reserveBytes(int byteCount) {
    if (input.remaining() < byteCount) {
      input = ByteBuffer.allocate(2 * (input.position() + byteCount)).put(input.flip());
    }
  }
}
