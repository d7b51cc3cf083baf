package dev.lantern.payments.client;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.proto.FindCvc;
import dev.lantern.payments.proto.KeepCvc;
import dev.lantern.payments.proto.KeptCvc;
import dev.lantern.replication.gateway.ShardClient;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Hands CVCs to the stores' memory and back. */
public final class CvcClient {
  /** How long after a card is stored its first payment can still have its CVC. */
  public static final long LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(30);

  private static final long KEEP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long FIND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ShardClient shardClient;
  private final int paymentShardCount;
  private final KeyHash keyHash = new KeyHash();

  CvcClient(ShardClient shardClient, int paymentShardCount) {
    this.shardClient = shardClient;
    this.paymentShardCount = paymentShardCount;
  }

  /** An empty {@code encryptedCvc} erases that of the card whose id ends with {@code idSecret}. */
  public void keepCvc(int merchant, ByteString idSecret, ByteString encryptedCvc) {
    keepCvc(merchant, idSecret, encryptedCvc, () -> {}, () -> {});
  }

  /** The same, with a callback for the store's acknowledgment and one for a timeout. */
  public void keepCvc(
      int merchant,
      ByteString idSecret,
      ByteString encryptedCvc,
      Runnable onKept,
      Runnable onTimeout) {
    long hash = keyHash.hashKey(merchant, idSecret);
    shardClient.call(
        KeyHash.getShard(hash, paymentShardCount),
        KeepCvc.newBuilder()
            .setCardHash(hash)
            .setMerchant(merchant)
            .setEncryptedCvc(encryptedCvc)
            .setLifetimeNanos(LIFETIME_NANOS)
            .build(),
        KeptCvc.getDefaultInstance(),
        KEEP_TIMEOUT_NANOS,
        _ -> onKept.run(),
        onTimeout);
  }

  /**
   * Passes on the encrypted CVC, which is empty only if the store has answered that it has none.
   */
  public void findCvc(
      int merchant, ByteString idSecret, Consumer<ByteString> onResult, Runnable onTimeout) {
    long hash = keyHash.hashKey(merchant, idSecret);
    shardClient.call(
        KeyHash.getShard(hash, paymentShardCount),
        FindCvc.newBuilder().setCardHash(hash).build(),
        KeptCvc.getDefaultInstance(),
        FIND_TIMEOUT_NANOS,
        kept -> onResult.accept(kept.getEncryptedCvc()),
        onTimeout);
  }
}
