package dev.lantern.payments.merchants;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.GatewayValues;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.merchants.proto.MerchantCounters;
import dev.lantern.payments.merchants.proto.ReadMerchantChanges;
import dev.lantern.payments.shard.MerchantReadQueue;
import dev.lantern.payments.webhook.WebhookRegistry;
import dev.lantern.payments.webhook.proto.GetWebhooks;
import dev.lantern.payments.webhook.proto.LookUpWebhooks;
import dev.lantern.payments.webhook.proto.ReadWebhookChanges;
import dev.lantern.replication.cluster.Recoveries;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.segment.SegmentedHistory;
import dev.lantern.replication.shard.History;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The state machine and the leader service of shard 0. */
public final class SystemShard implements CheckpointedStateMachine.State {
  /** Requests above this are dropped, and their clients retransmit. */
  private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

  /** A smaller command counts as this size, which bounds the number of commands too. */
  private static final int MIN_COMMAND_BYTES = 4 << 10;

  /** The size of the largest import. */
  private static final int MIN_SKIPPED_NUMBER_COUNT = 500_000;

  /** A skip adds a random count of up to the unused numbers divided by this. */
  private static final int RANDOM_SKIP_DIVISOR = 16;

  private static final long VALUE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final MerchantRegistry registry;
  private final WebhookRegistry webhooks;
  private final SegmentedHistory history;
  private final MerchantReadQueue reads;
  private final Consumer<Map<String, String>> valueReporter;

  /** The uncommitted proposals of this term, in order. */
  private final Queue<Proposal> proposals = new ArrayDeque<>();

  private int uncommittedBytes;
  private boolean isLeading;
  private GatewayValues gatewayValues;
  private Cancellable valueTimer = () -> {};

  private record Proposal(Consumer<Message> responder, int byteCount) {}

  private SystemShard(
      Scheduler scheduler,
      ShardStorage storage,
      Consumer<Map<String, String>> valueReporter,
      ByteString image) {
    this.valueReporter = valueReporter;
    this.scheduler = scheduler;
    this.reads = new MerchantReadQueue(scheduler);
    this.history = SegmentedHistory.createWithoutRecords(scheduler, storage, this::captureImage);
    this.webhooks = new WebhookRegistry(history.getStorage());
    MerchantCounters counters =
        MessageTypes.parseMessage(MerchantCounters.getDefaultInstance(), image);
    this.registry = new MerchantRegistry(new MerchantTables(history.getStorage()), counters);
    this.gatewayValues = counters.getGatewayValues();
  }

  /**
   * Opens the system shard at the checkpoint in {@code storage}. While it leads, {@code
   * valueReporter} receives its stored gateway values, for the witnesses.
   */
  public static StateMachine openStateMachine(
      Scheduler scheduler, ShardStorage storage, Consumer<Map<String, String>> valueReporter) {
    return new CheckpointedStateMachine(
        scheduler, storage, image -> new SystemShard(scheduler, storage, valueReporter, image));
  }

  @Override
  public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
    for (ByteString encodedCommand : commands) {
      MerchantCommand command =
          MessageTypes.parseMessage(MerchantCommand.getDefaultInstance(), encodedCommand);
      Message result = applyCommand(command, position.getTerm());
      Proposal proposal = proposals.poll();
      if (proposal != null) {
        uncommittedBytes -= proposal.byteCount();
        proposal.responder().accept(result);
      }
    }
  }

  @Override
  public void startLeading(Leadership leadership) {
    isLeading = true;
    valueReporter.accept(gatewayValues.getValuesMap());
    valueTimer =
        scheduler.schedulePeriodically(VALUE_PERIOD_NANOS, () -> syncGatewayValues(leadership));
    ClusterView view = leadership.getClusterView();
    if (Recoveries.hasUnrecordedRecovery(view, registry.getCounters().getRecoveryId())) {
      // Payment shards may hold the payments of merchants whose creation was lost. A new merchant
      // with such a number could read and refund them.
      proposeCommand(
          leadership,
          MerchantCommand.newBuilder()
              .setSkippedNumberCount(drawSkippedNumberCount())
              .setRecoveryId(view.getRecoveryId())
              .build(),
          _ -> {});
    }
    leadership.registerHandler(
        MerchantCommand.getDefaultInstance(),
        (command, responder) -> proposeCommand(leadership, command, responder));
    leadership.registerHandler(
        GetWebhooks.getDefaultInstance(),
        (query, responder) ->
            leadership.confirmLeadership(() -> submitWebhookRead(query, responder)));
    leadership.registerConfirmedRead(
        ReadWebhookChanges.getDefaultInstance(), webhooks::readChanges);
    leadership.registerHandler(
        LookUpWebhooks.getDefaultInstance(),
        (query, responder) -> responder.accept(webhooks.lookUpMerchants(query)));
    // A deposed leader returns a committed prefix of the log, which is late but never wrong, so
    // this read does not wait for a replication round (R7).
    leadership.registerHandler(
        ReadMerchantChanges.getDefaultInstance(),
        (request, responder) -> responder.accept(registry.readChanges(request.getAfter())));
  }

  @Override
  public Optional<History> findHistory() {
    return Optional.of(history);
  }

  @Override
  public void stopLeading() {
    isLeading = false;
    valueTimer.cancel();
    proposals.clear();
    uncommittedBytes = 0;
  }

  @Override
  public void close() {
    history.getStorage().stop();
    stopLeading();
  }

  @Override
  public Supplier<ByteString> captureImage() {
    MerchantCounters.Builder image = registry.getCounters().toBuilder();
    if (gatewayValues.getValuesCount() > 0) {
      image.setGatewayValues(gatewayValues);
    }
    return image.build()::toByteString;
  }

  private Message applyCommand(MerchantCommand command, long term) {
    if (command.hasGatewayValues()) {
      gatewayValues = command.getGatewayValues();
      return ChunkResult.getDefaultInstance();
    }
    return command.hasWebhooks()
        ? webhooks.replaceWebhooks(command.getWebhooks())
        : registry.applyCommand(command, term);
  }

  private void syncGatewayValues(Leadership leadership) {
    valueReporter.accept(gatewayValues.getValuesMap());
    StoredGatewayValues.findUpdate(gatewayValues, leadership.getClusterView())
        .map(values -> MerchantCommand.newBuilder().setGatewayValues(values).build())
        .ifPresent(command -> proposeCommand(leadership, command, _ -> {}));
  }

  /** The count is random in case an earlier skip was lost, and leaves most numbers unused. */
  private int drawSkippedNumberCount() {
    int unusedCount = Math.max(0, MerchantIds.MAX_NUMBER - registry.getCounters().getLastNumber());
    int rangeSize = unusedCount / RANDOM_SKIP_DIVISOR;
    return Math.min(MIN_SKIPPED_NUMBER_COUNT, rangeSize)
        + scheduler.getRandom().nextInt(rangeSize + 1);
  }

  private void submitWebhookRead(GetWebhooks query, Consumer<Message> responder) {
    reads.submitRead(
        query.getMerchant(),
        () -> {
          if (!isLeading) {
            return 0;
          }
          Message stored = webhooks.getWebhooks(query);
          responder.accept(stored);
          return stored.getSerializedSize();
        });
  }

  private void proposeCommand(
      Leadership leadership, MerchantCommand command, Consumer<Message> responder) {
    if (uncommittedBytes < MAX_UNCOMMITTED_BYTES) {
      int byteCount = Math.max(MIN_COMMAND_BYTES, command.getSerializedSize());
      proposals.add(new Proposal(responder, byteCount));
      uncommittedBytes += byteCount;
      leadership.proposeCommand(
          command.toBuilder().setTimeMs(scheduler.getWallClockMillis()).build().toByteString());
    }
  }
}
