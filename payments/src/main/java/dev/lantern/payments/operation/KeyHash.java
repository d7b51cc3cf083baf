package dev.lantern.payments.operation;

import com.google.protobuf.ByteString;
import dev.lantern.common.security.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Places an idempotency key in a shard and in that shard's key index. The function is part of the
 * storage format. It is cryptographic so that a merchant cannot build long collision chains. An
 * instance belongs to one thread.
 */
public final class KeyHash {
  private final MessageDigest digest = Sha256.createDigest();
  private final ByteBuffer merchantBytes = ByteBuffer.allocate(Integer.BYTES);

  /** Returns the first eight bytes of the SHA-256 of the merchant number and the key. */
  public long hashKey(int merchant, ByteString idempotencyKey) {
    digest.update(merchantBytes.putInt(0, merchant).array());
    return ByteBuffer.wrap(digest.digest(idempotencyKey.toByteArray())).getLong();
  }

  /** Returns the payment shard, from 1, of a key with {@code hash}. */
  public static int getShard(long hash, int paymentShardCount) {
    return 1 + (int) Long.remainderUnsigned(hash, paymentShardCount);
  }
}
