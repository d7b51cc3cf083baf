package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Proposes, during one term, the event {@code payment_intent.processing} of each payment that stays
 * in doubt. Most are decided sooner, so a takeover's first seconds get no further commands.
 */
final class ProcessingNotices {
  private static final long MIN_AGE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Keeps a backlog from filling a long run of references that no acquirer knows (S5). */
  private static final int MAX_COUNT_PER_SWEEP = 4;

  private final Leadership leadership;
  private final IntentService intents;
  private final Queue<OpenOperation> payments = new ArrayDeque<>();
  private final KeyHash keyHash = new KeyHash();

  ProcessingNotices(Leadership leadership, IntentService intents) {
    this.leadership = leadership;
    this.intents = intents;
  }

  void addInDoubt(OpenOperation open) {
    if (Operations.isPayment(open.getIntent().getKind())) {
      payments.add(open);
    }
  }

  void proposeDueNotices(long nowNanos) {
    int count = 0;
    while (payments.peek() instanceof OpenOperation open
        && count < MAX_COUNT_PER_SWEEP
        && (open.isDecided() || nowNanos - open.getAppliedNanos() >= MIN_AGE_NANOS)) {
      payments.remove();
      if (!open.isDecided() && ClusterFormat.hasFormat4(leadership.getClusterView())) {
        proposeNotice(open.getIntent());
        count++;
      }
    }
  }

  /** Its key, which no header can hold, keeps a later leader from repeating it. */
  private void proposeNotice(Operation payment) {
    ByteString key = ByteString.copyFromUtf8("\0processing-" + payment.getReference());
    Operation notice =
        Operation.newBuilder()
            .setKind(OperationKind.PROCESSING_NOTICE)
            .setMerchant(payment.getMerchant())
            .setIdempotencyKey(key)
            .setFingerprint(key)
            .setPaymentReference(payment.getReference())
            .build();
    intents.handleBeginIntent(
        BeginIntent.newBuilder()
            .setOperation(notice)
            .setKeyHash(keyHash.hashKey(payment.getMerchant(), key))
            .setEpoch(leadership.getEpoch())
            .setIsKeyClaimed(true)
            .build(),
        _ -> {});
  }
}
