package dev.lantern.payments.webhook;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.webhook.proto.DeliveryKey;
import dev.lantern.payments.webhook.proto.PendingDelivery;
import dev.lantern.payments.webhook.proto.PollWebhookWork;
import dev.lantern.payments.webhook.proto.WebhookProgress;
import dev.lantern.payments.webhook.proto.WebhookWork;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;

/** A payment shard's durable webhook state: a position in its events, and the retries before it. */
public final class WebhookOutbox {
  static final int MAX_DUE_COUNT = 200;

  /** Longer than a usual commit, and shorter than the delay of any retry. */
  private static final long MIN_DUE_DELAY_MS = 2_000;

  private final ShardStorage storage;

  public WebhookOutbox(ShardStorage storage) {
    this.storage = storage;
  }

  /**
   * Returns whether the position of {@code poll} may count events that were lost. Committing it
   * would skip the new events that take their positions, so a leader ignores such a poll.
   */
  public static boolean mayPredateRecovery(
      PollWebhookWork poll, ClusterView view, long eventCount) {
    return view.getRecoveryHold()
        || (poll.hasRecoveryId() && poll.getRecoveryId() != view.getRecoveryId())
        || poll.getProgress().getPosition() > eventCount;
  }

  /**
   * Returns {@code progress} with every added delivery due in the future. A paused gateway proposes
   * times that its successor's scan has already passed.
   */
  public static WebhookProgress raiseDueTimes(WebhookProgress progress, long nowMs) {
    WebhookProgress.Builder raised = progress.toBuilder();
    for (PendingDelivery.Builder delivery : raised.getAddedBuilderList()) {
      DeliveryKey.Builder key = delivery.getKeyBuilder();
      key.setDueAtMs(Math.max(key.getDueAtMs(), nowMs + MIN_DUE_DELAY_MS));
    }
    return raised.build();
  }

  public void applyProgress(WebhookProgress progress) {
    long position = Math.max(readPosition(), progress.getPosition());
    storage.putEntry(
        TableKeys.WEBHOOK_POSITION.createKey(0),
        ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    for (DeliveryKey key : progress.getRemovedList()) {
      storage.deleteEntry(createKey(key.getDueAtMs(), key.getId()));
    }
    for (PendingDelivery delivery : progress.getAddedList()) {
      DeliveryKey key = delivery.getKey();
      storage.putEntry(createKey(key.getDueAtMs(), key.getId()), delivery.toByteArray());
    }
  }

  /** Returns the position, and the first deliveries after {@code after} that are due. */
  public WebhookWork readWork(DeliveryKey after, long nowMs, long eventCount) {
    WebhookWork.Builder work =
        WebhookWork.newBuilder()
            .setPosition(readPosition())
            .setEventCount(eventCount)
            .setNowMs(nowMs);
    if (after.getDueAtMs() <= nowMs) {
      storage.scanEntries(
          createKey(after.getDueAtMs(), after.getId() + 1),
          createKey(nowMs + 1, 0),
          false,
          (key, value) ->
              work.addDue(Records.parseValue(PendingDelivery.getDefaultInstance(), value))
                      .getDueCount()
                  < MAX_DUE_COUNT);
    }
    return work.build();
  }

  private long readPosition() {
    byte[] value = storage.findEntry(TableKeys.WEBHOOK_POSITION.createKey(0));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private static byte[] createKey(long dueAtMs, long id) {
    return TableKeys.PENDING_DELIVERY.createKey(dueAtMs, id);
  }
}
