package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Records what a shard hands to settlement, and lets a test void operations and settle batch 1. */
final class TestSettlement implements SettlementState, SettlementLeader {
  private static final long SETTLE_COMMAND = 0;

  final Set<String> drainingAcquirers = new HashSet<>();
  final List<Long> inDoubtReferences = new ArrayList<>();
  final List<Long> strayTransactionIds = new ArrayList<>();
  final List<Long> openExceptionReferences = new ArrayList<>();
  final List<Operation> decisions = new ArrayList<>();
  private final ShardState shard;
  private final List<Consumer<ShardState>> actions;
  private ShardLeader leader;

  boolean confirmsRefusals = true;
  double maxOpenCount = Double.POSITIVE_INFINITY;

  TestSettlement(ShardState shard, List<Consumer<ShardState>> actions) {
    this.actions = actions;
    this.shard = shard;
  }

  /** Voids the operation, or stores a tombstone if the shard does not know it. */
  void proposeVoid(long reference) {
    leader.proposeCommand(Int64Value.of(reference).toByteString(), () -> {});
  }

  /** Runs {@code action} as the effect of {@code command}, whose fields the shard can inspect. */
  void proposeAction(SettlementCommand command, Consumer<ShardState> action) {
    actions.add(action);
    leader.proposeCommand(
        Int64Value.of(actions.size()).toByteString().concat(command.toByteString()), () -> {});
  }

  void proposeSettlement() {
    proposeVoid(SETTLE_COMMAND);
  }

  /** Adopts an authorization under {@code reference}. */
  void proposeAdoption(long reference) {
    proposeVoid(-reference);
  }

  @Override
  public List<Long> listOpenExceptionReferences() {
    return openExceptionReferences;
  }

  ShardLeader getLeader() {
    return leader;
  }

  @Override
  public void recordJournalGap() {}

  @Override
  public Collection<String> getKnownAcquirers() {
    return List.of("a", "b");
  }

  @Override
  public Message captureImage() {
    return Empty.getDefaultInstance();
  }

  @Override
  public void applyCommand(ByteString command) {
    long reference = MessageTypes.parseMessage(Int64Value.getDefaultInstance(), command).getValue();
    if (reference == SETTLE_COMMAND) {
      shard.getLedger().postSettlement("a", 1);
      shard.getLedger().postFee("a", "usd", 7);
    } else if (reference < 0) {
      Operation request = SimulatedShards.createPayment(OperationKind.AUTHORIZATION, "lost", 500);
      shard.adoptOperation(
          request.toBuilder()
              .setReference(-reference)
              .setAcquirer("a")
              .clearIdempotencyKey()
              .build(),
          1,
          "");
    } else if (References.getSequence(reference) == 0) {
      actions.get((int) reference - 1).accept(shard);
    } else if (shard.findOperation(reference) == null) {
      shard.createTombstone(reference, "a");
    } else {
      shard.voidOperation(reference);
    }
  }

  @Override
  public long assignBatch(OperationOrBuilder operation) {
    return operation.getCreatedAtMs() < SimulatedShards.SECOND_BATCH_START_MS ? 1 : 2;
  }

  @Override
  public void recordUnresolvedCapture(Operation attempt) {}

  @Override
  public void recordRejectedRefund(Operation attempt) {}

  @Override
  public void recordDecision(Operation operation) {
    decisions.add(operation);
  }

  @Override
  public void recordStrayApproval(
      Operation operation, long transactionId, String transactionText, long amount) {
    strayTransactionIds.add(transactionId);
  }

  @Override
  public SettlementLeader startLeading(ShardLeader newLeader) {
    leader = newLeader;
    inDoubtReferences.clear();
    return this;
  }

  @Override
  public boolean isAccepting(Operation request) {
    return !drainingAcquirers.contains(request.getAcquirer());
  }

  @Override
  public boolean isConfigured(String acquirer) {
    return !acquirer.isEmpty();
  }

  @Override
  public double computeMaxOpenCount(String acquirer) {
    return maxOpenCount;
  }

  @Override
  public void resolveOperation(OpenOperation operation) {
    inDoubtReferences.add(operation.getIntent().getReference());
  }

  @Override
  public void confirmRefusal(long reference, Runnable onConfirmed) {
    if (confirmsRefusals) {
      onConfirmed.run();
    }
  }

  @Override
  public void stop() {
    leader = null;
  }
}
