package dev.lantern.simulation;

import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs a {@link SimulatedCluster} until a liveness condition holds. */
final class ClusterWaiter {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long OPERATOR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long REDUNDANCY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);
  static final long RESOLUTION_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** 128 inquiries at 20 a second. A refund from before the gap waits for the search. */
  private static final long GAP_SEARCH_NANOS_PER_SHARD = TimeUnit.MILLISECONDS.toNanos(6_400);

  private final SimulatedCluster cluster;
  private boolean hasAdoptedSurvivors;
  private long reviewedRecoveryId;

  ClusterWaiter(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean hasAdoptedSurvivors() {
    return hasAdoptedSurvivors;
  }

  /** Returns when every shard has all of its replicas, and the last recovery is reviewed. */
  void restoreRedundancy() {
    if (!waitUntil(cluster::isFullyRedundant, OPERATOR_DELAY_NANOS)) {
      // The witness refuses this command unless R6 leaves no other way. Damage is confined to one
      // location, so the adopted logs must still be complete, which the journal checkers verify.
      cluster.submitCommand(
          OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS, "", () -> hasAdoptedSurvivors = true);
      requireRedundancy();
    }
    requireCondition("the hold is released", this::releaseHold);
    if (cluster.getView().getRecoveryId() != reviewedRecoveryId) {
      reviewedRecoveryId = cluster.getView().getRecoveryId();
      new SimulatedOperator(cluster, new FaultHistory()).decideSuspensions();
    }
  }

  /**
   * Throws unless {@code condition} holds within five minutes, plus the search for a gap in a
   * cluster of more than three shards.
   */
  void requireCondition(String invariant, BooleanSupplier condition) {
    int shardCount = cluster.getTopology().getPaymentShardCount();
    long searchNanos =
        hasAdoptedSurvivors && shardCount > 3 ? GAP_SEARCH_NANOS_PER_SHARD * shardCount : 0;
    requireWithin(invariant, condition, RESOLUTION_TIMEOUT_NANOS + searchNanos);
  }

  boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
    for (long waitedNanos = 0; waitedNanos < timeoutNanos; waitedNanos += POLL_PERIOD_NANOS) {
      cluster.getWorld().runFor(POLL_PERIOD_NANOS);
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /**
   * A retired store's replicas move one at a time, so a large cluster needs longer than any fixed
   * timeout. Each period must move one, and a cluster of up to three shards gets none.
   */
  private void requireRedundancy() {
    for (int count = cluster.getTopology().getPaymentShardCount() / 4; count > 0; count--) {
      List<List<String>> placement = getPlacement();
      // The condition can also hold for one poll between two moves, or just before a switchover.
      BooleanSupplier isSteadilyRedundant =
          () ->
              cluster.isFullyRedundant() && waitUntil(cluster::isFullyRedundant, POLL_PERIOD_NANOS);
      if (waitUntil(isSteadilyRedundant, REDUNDANCY_TIMEOUT_NANOS)) {
        return;
      }
      if (placement.equals(getPlacement())) {
        requireWithin("redundancy returns", cluster::isFullyRedundant, POLL_PERIOD_NANOS);
      }
    }
    requireWithin("redundancy returns", cluster::isFullyRedundant, REDUNDANCY_TIMEOUT_NANOS);
  }

  private List<List<String>> getPlacement() {
    return cluster.getView().getShardsList().stream()
        .map(shard -> List.copyOf(shard.getReplicasList()))
        .toList();
  }

  /** Returns whether the hold has ended, and otherwise asks for its release. */
  private boolean releaseHold() {
    boolean isHeld = cluster.getView().getRecoveryHold();
    if (isHeld) {
      cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RELEASE_HOLD, "", () -> {});
    }
    return !isHeld && cluster.getView().getShardsCount() > 0;
  }

  void requireWithin(String invariant, BooleanSupplier condition, long timeoutNanos) {
    if (!waitUntil(condition, timeoutNanos)) {
      cluster.addTrace(cluster.getView().toString());
      cluster
          .getMachines(ReplicaMachine.class)
          .forEach(m -> cluster.addTrace(m.createReport().toString()));
      throw new InvariantViolation(invariant, "not within " + timeoutNanos / 1_000_000_000 + " s");
    }
    cluster.addTrace("Holds: " + invariant);
  }
}
