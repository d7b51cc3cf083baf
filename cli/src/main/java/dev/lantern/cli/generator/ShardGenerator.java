package dev.lantern.cli.generator;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.NetworkDecline;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditScope;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ResultCommand;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.settlement.ShardSettlement;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.shard.BulkReadQueue;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.payments.shard.SettlementState;
import dev.lantern.payments.shard.ShardState;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.storage.StorageEngine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the leader of one payment shard. Its commands and their order depend only on the
 * chunks, and never on how long a background task takes.
 */
final class ShardGenerator {
  /** Above every id that an acquirer simulator assigns. */
  private static final long FIRST_TRANSACTION_ID = 1L << 38;

  private static final int APPROVAL_CODE_COUNT = 1_000_000;
  private static final int FEE_PERCENT = 2;

  /** Covers the pauses between the slices in which a segment's records are read. */
  private static final long SEGMENT_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int shard;
  private final ClusterConfiguration configuration;
  private final LedgerPlan plan;
  private final OfflineReplica replica;
  private final Rpc rpc;
  private final ShardState state;
  private final SegmentedStorage storage;
  private final Map<String, RunningTotals> dayTotalsByAcquirer = new HashMap<>();
  private @Nullable CompletableFuture<SealedSegment> plannedSegment;

  ShardGenerator(
      StorageEngine engine, int shard, ClusterConfiguration configuration, LedgerPlan plan) {
    this.shard = shard;
    this.configuration = configuration;
    this.plan = plan;
    CompletableFuture<ShardState> loadedState = new CompletableFuture<>();
    this.replica =
        new OfflineReplica(
            engine,
            shard,
            (loop, hotStorage) ->
                PaymentShard.createStateMachine(
                    shard, hotStorage, createEnvironment(loop, loadedState::complete)));
    this.rpc = replica.getLoop().getRpc();
    this.state = loadedState.join();
    this.storage = (SegmentedStorage) state.getStorage();
  }

  void applyChunk(PaymentChunk chunk) {
    chunk
        .totalsByAcquirer()
        .forEach((acquirer, totals) -> getDayTotals(acquirer).addTotals(totals.toList()));
    List<ByteString> commands = new ArrayList<>();
    long sequence = state.getNextSequence();
    for (PaymentChunk.Intent intent : Objects.requireNonNull(chunk.intentsByShard().get(shard))) {
      commands.add(assignKeySlot(intent));
      commands.add(createResult(intent.payment(), References.createReference(shard, sequence++)));
    }
    replica.applyEntry(commands);
    if (state.getNextSequence() != sequence) {
      throw new IllegalStateException("shard=" + shard + " did not admit a generated payment");
    }
    sealSegments();
  }

  /** Closes and settles each acquirer's batch of {@code day}, which counts from 0. */
  void settleDay(int day) {
    long timeMs = plan.computeDayStartMs(day + 1);
    for (AcquirerProfile acquirer : configuration.acquirers()) {
      List<BatchTotal> totals = getDayTotals(acquirer.name()).toList();
      SettledBatch.Builder summary =
          SettledBatch.newBuilder()
              .setAcquirer(acquirer.name())
              .setBatchId(day + 1)
              .addAllLedgerTotals(totals)
              .addAllReportedTotals(totals)
              .setSettledAtMs(timeMs);
      for (BatchTotal total : totals) {
        summary
            .addFeesBuilder()
            .setCurrency(total.getCurrency())
            .setAmount(total.getChargeAmount() * FEE_PERCENT / 100);
      }
      BatchCommand.Builder step =
          BatchCommand.newBuilder().setAcquirer(acquirer.name()).setBatchId(day + 1);
      applyBatchStep(
          timeMs,
          step.setDrain(
              BatchCommand.Drain.newBuilder().setDrainedAtMs(timeMs).setCutoffAtMs(timeMs)));
      applyBatchStep(timeMs, step.setMarkSubmitted(true));
      applyBatchStep(timeMs, step.setSettle(summary));
    }
    dayTotalsByAcquirer.clear();
  }

  /** Audits the records since the last call, as an operator's daily ledger check does. */
  void checkLedger() {
    long auditId = state.getNextSequence() + state.getJournalTimeMs();
    applyCommand(
        PaymentChunk.createCommand(state.getJournalTimeMs())
            .setAuditId(auditId)
            .setAuditScope(AuditScope.newBuilder().setFirstSequence(Long.MAX_VALUE)));
    AuditReport.Builder report = AuditReport.newBuilder();
    while (report.getStatus() != AuditReport.Status.FINISHED) {
      rpc.openCall(
              shard,
              GetAuditReport.newBuilder().setAuditId(auditId).build(),
              AuditReport.getDefaultInstance(),
              response -> report.clear().mergeFrom(response))
          .sendTo(rpc.getLocalAddress());
      replica.getLoop().advanceClock(SEGMENT_READ_NANOS);
    }
    if (report.getViolationsCount() > 0) {
      throw new IllegalStateException(
          "shard=" + shard + " failed its audit: " + report.getViolationsList());
    }
    applyCommand(
        PaymentChunk.createCommand(state.getJournalTimeMs())
            .setAuditCheckpoint(report.getCheckpoint()));
  }

  /** Returns the position of the last entry. */
  LogPosition closeShard() {
    applyPlannedSeal();
    replica.getLoop().runUntil(() -> !storage.hasUnbuiltSegments());
    replica.applyEntry(List.of());
    return replica.closeAtCheckpoint();
  }

  private PaymentShard.Environment createEnvironment(
      OfflineLoop loop, Consumer<ShardState> stateObserver) {
    SettlementState.Loader loader = ShardSettlement.createLoader(loop, configuration.acquirers());
    return new PaymentShard.Environment(
        loop,
        loop.getRpc(),
        new BulkReadQueue(loop),
        configuration.toTopology(),
        configuration.acquirers(),
        (shardState, image) -> {
          stateObserver.accept(shardState);
          return loader.loadState(shardState, image);
        });
  }

  private RunningTotals getDayTotals(String acquirer) {
    return dayTotalsByAcquirer.computeIfAbsent(acquirer, _ -> new RunningTotals());
  }

  /** Among billions of keys, some have the same 64-bit hash. */
  private ByteString assignKeySlot(PaymentChunk.Intent intent) {
    long slot = intent.keyHash();
    while (storage.findIndexEntry(slot) != ShardStorage.NO_SEQUENCE) {
      slot++;
    }
    if (slot == intent.keyHash()) {
      return intent.command();
    }
    ShardCommand.Builder command =
        MessageTypes.parseMessage(ShardCommand.getDefaultInstance(), intent.command()).toBuilder();
    command.getIntentBuilder().setKeySlot(slot);
    return command.build().toByteString();
  }

  private ByteString createResult(SyntheticPayment payment, long reference) {
    Decision.Builder decision = Decision.newBuilder();
    if (payment.isApproved()) {
      decision
          .setTransactionId(FIRST_TRANSACTION_ID + payment.number())
          .setApprovalCode((int) (payment.cardDraw() % APPROVAL_CODE_COUNT));
    } else {
      decision
          .setDeclineReason(DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS)
          .setNetworkDecline(NetworkDecline.newBuilder().setResponseCode("51"));
    }
    return PaymentChunk.createCommand(plan.computeTimeMs(payment.number()) + payment.latencyMs())
        .setResult(
            ResultCommand.newBuilder()
                .setReference(reference)
                .setOutcome(payment.isApproved() ? Outcome.APPROVED : Outcome.DECLINED)
                .setDecision(decision))
        .build()
        .toByteString();
  }

  /** One segment is encoded in the background while the next one's payments are applied. */
  private void sealSegments() {
    int sequenceCount = storage.getSegmentFiles().getMaxSequenceCount();
    while (state.getNextSequence() - storage.getSealedEnd()
        >= (plannedSegment == null ? 1L : 2L) * sequenceCount) {
      applyPlannedSeal();
      CompletableFuture<SealedSegment> segment = new CompletableFuture<>();
      if (!storage.planSegment(state.getNextSequence(), 0, segment::complete)) {
        return;
      }
      plannedSegment = segment;
      replica.getLoop().advanceClock(SEGMENT_READ_NANOS);
    }
  }

  private void applyPlannedSeal() {
    if (plannedSegment instanceof CompletableFuture<SealedSegment> segment) {
      replica.getLoop().runUntil(() -> segment.isDone() && !storage.hasUnbuiltSegments());
      applyCommand(
          PaymentChunk.createCommand(state.getJournalTimeMs()).setSealedSegment(segment.join()));
      plannedSegment = null;
    }
  }

  private void applyBatchStep(long timeMs, BatchCommand.Builder step) {
    applyCommand(
        PaymentChunk.createCommand(timeMs)
            .setSettlement(SettlementCommand.newBuilder().setBatch(step).build().toByteString()));
  }

  private void applyCommand(ShardCommand.Builder command) {
    replica.applyEntry(List.of(command.build().toByteString()));
  }
}
