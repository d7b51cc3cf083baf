package dev.lantern.payments.operation;

import com.google.protobuf.ByteString;
import dev.lantern.common.security.Sha256;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;

/**
 * Places an idempotency key in a shard and in that shard's key index. The function is part of the
 * storage format. It is cryptographic so that a merchant cannot build long collision chains. An
 * instance belongs to one thread.
 */
public final class KeyHash {
  private final MessageDigest digest = Sha256.createDigest();
  private final ByteBuffer hash = ByteBuffer.allocate(digest.getDigestLength());
  private ByteBuffer input = ByteBuffer.allocate(0);

  /** Returns the first eight bytes of the SHA-256 of the merchant number and the key. */
  public long hashKey(int merchant, ByteString idempotencyKey) {
    int length = Integer.BYTES + idempotencyKey.size();
    if (input.capacity() < length) {
      input = ByteBuffer.allocate(2 * length);
    }
    idempotencyKey.copyTo(input.putInt(0, merchant).array(), Integer.BYTES);
    digest.update(input.array(), 0, length);
    try {
      digest.digest(hash.array(), 0, hash.capacity());
    } catch (DigestException e) {
      throw new IllegalStateException("The buffer has the digest's length", e);
    }
    return hash.getLong(0);
  }

  /** Returns the payment shard, from 1, of a key with {@code hash}. */
  public static int getShard(long hash, int paymentShardCount) {
    return 1 + (int) Long.remainderUnsigned(hash, paymentShardCount);
  }
}
