package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.proto.RoutingRule;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.replication.witness.WitnessNode;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.MachineSpeed;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Open bugs in commits, takeovers and recovery. Only a failure inside {@code assertAll} is
 * expected, so a failed precondition fails the build.
 */
class ReplicationDefectTest {
  private static final Duration MAX_REFUSAL = Duration.ofSeconds(30);
  private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(20);

  private final SettlementFixture fixture = createClusterWithTwoReplicasPerSite();

  @Test
  @ExpectedToFail(
      value = "F109: a continuous standby does not block the path through the third location",
      withExceptions = MultipleFailuresError.class)
  void takesOverFromASiteThatIsLostWhileTheThirdLocationRestarts() {
    submitPayments(50);
    fixture.applyToSite(Location.THIRD, Machine::kill);
    fixture.runFor(Duration.ofSeconds(5));

    fixture.applyToSite(Location.A, Machine::kill);
    fixture.applyToSite(Location.THIRD, Machine::start);
    fixture.runFor(MAX_REFUSAL);

    assertThat(getStatus().nodes())
        .filteredOn(node -> !node.location().equals("a"))
        .allMatch(node -> node.fault() == null);
    assertAll(() -> assertThat(isInstalledInEpoch2()).as("site b leads").isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "F100: a running standby can lack the outcomes that two old disks have lost",
      withExceptions = MultipleFailuresError.class)
  void losesNoCommittedEntrySilentlyWhenTheActiveSiteAndTheLogReplicasReturnWithOldDisks() {
    List<ReplicaMachine> replicas =
        fixture.cluster.getMachines(ReplicaMachine.class).stream()
            .filter(machine -> machine.getNode().location() != Location.B)
            .toList();
    submitPayments(50);
    replicas.forEach(Machine::captureDiskImage);
    Runnable endCut =
        fixture
            .cluster
            .getNetwork()
            .addCut((from, to) -> from.location() == Location.A && to.location() == Location.B);
    int finalCount = fixture.cluster.getPaymentChecker().getFinalOperations().size();
    submitPayments(7);
    assertThat(fixture.cluster.getPaymentChecker().getFinalOperations())
        .hasSizeGreaterThan(finalCount);
    assertThat(getStatus().standbyInSync()).isTrue();

    replicas.forEach(Machine::kill);
    replicas.forEach(machine -> machine.damageDisk(Machine.DiskDamage.ROLLBACK));
    endCut.run();
    replicas.forEach(Machine::start);
    InvariantViolation violation =
        catchThrowableOfType(InvariantViolation.class, () -> fixture.runFor(MAX_REFUSAL));

    if (violation != null) {
      assertThat(violation.getInvariant()).isEqualTo("committed entries survive");
    }
    assertAll(() ->
        assertThat(violation == null || getStatus().recoveryHold())
            .as("no committed entry is replaced without the hold: %s", violation)
            .isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "F136: restarted members at one location never suffice for a new term",
      withExceptions = MultipleFailuresError.class)
  void resumesAfterAPowerLossWhileASiteIsRetired() {
    fixture.applyToSite(Location.B, Machine::kill);
    fixture.runFor(Duration.ofSeconds(5));
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_SITE, "b", () -> {});
    submitPayments(250);
    assertThat(getStatus().retiredSite()).isEqualTo("b");
    assertThat(getStatus().serving()).isTrue();

    for (Location location : List.of(Location.A, Location.THIRD)) {
      fixture.applyToSite(location, Machine::losePower);
      fixture.applyToSite(location, Machine::start);
    }
    fixture.runFor(MAX_REFUSAL);

    ClusterStatus status = getStatus();
    assertAll(() -> assertThat(status.serving()).as("%s", status.payments()).isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "F145: the status ignores the standby's links to the log replicas",
      withExceptions = MultipleFailuresError.class)
  void promisesNoTakeoverByAStandbyThatReachesNoLogReplica() {
    fixture
        .cluster
        .getNetwork()
        .addCut((from, to) ->
            (from.location() == Location.B && to.role() == Role.LOG_REPLICA)
                || (to.location() == Location.B && from.role() == Role.LOG_REPLICA));
    submitPayments(500);
    ClusterStatus status = getStatus();

    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(MAX_REFUSAL);

    assertAll(() ->
        assertThat(isInstalledInEpoch2() || status.takeoverObstacle() != null)
            .as("site b leads, or the status had a takeover obstacle")
            .isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "F146: each step of a takeover waits for the slow log replicas",
      withExceptions = MultipleFailuresError.class)
  void takesOverWithinAMinuteBehindLogReplicasThatAnswer10SecondsLate() {
    MachineSpeed saturated = new MachineSpeed(0, 0, Duration.ofSeconds(10).toNanos());
    fixture.cluster.getMachines().stream()
        .filter(machine -> machine.getNode().role() == Role.LOG_REPLICA)
        .forEach(machine -> machine.setSpeed(saturated));

    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.cluster.getView().getEpoch()).isEqualTo(2);
    assertAll(() -> assertThat(isInstalledInEpoch2()).as("site b leads").isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "F171: only the witnesses store the routing rules",
      withExceptions = MultipleFailuresError.class)
  void keepsTheRoutingRulesWhenTheWitnessesAreRebuilt() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new SimulatedWorld(1),
            _ -> {},
            fixture.cluster.getAcquirerLinks().getProfiles(),
            SimulatedCluster.Purpose.SETTLEMENT);
    ClusterWaiter waiter = new ClusterWaiter(cluster);
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    cluster.getWorld().runFor(SECONDS.toNanos(5));
    OperatorCommand.Builder command =
        OperatorCommand.newBuilder().setAction(OperatorAction.OPERATOR_ACTION_ROUTE_ACQUIRER);
    command
        .getRoutingBuilder()
        .setAcquirer(AcquirerContract.ACQUIRER_NAME)
        .getCurrenciesBuilder()
        .addValues("eur");
    getWitnessLeader(cluster).submitCommand(command.build(), _ -> {});
    cluster.getWorld().runFor(SECONDS.toNanos(5));
    List<RoutingRule> rules = cluster.getView().getRoutingRulesList();
    assertThat(rules).hasSize(1);

    cluster.rebuildWitnesses(Location.A);
    waiter.restoreRedundancy();

    assertAll(() -> assertThat(cluster.getView().getRoutingRulesList()).isEqualTo(rules));
  }

  @Test
  @ExpectedToFail(
      value = "F186: a site that barely runs accepts payments that it cannot finish",
      withExceptions = MultipleFailuresError.class)
  void failsNoMorePaymentsAtASiteThatBarelyRunsThanAtADeadOne() {
    long deadSiteCount = countFailedPayments((machine, _) -> machine.kill());
    long slowSiteCount =
        countFailedPayments((machine, timeMs) -> machine.setPaused(timeMs % 1000 < 900));

    assertAll(() -> assertThat(slowSiteCount).isLessThanOrEqualTo(deadSiteCount));
  }

  /** {@code injectFault} receives each machine of site a, and the time since the fault began. */
  private static long countFailedPayments(ObjLongConsumer<Machine> injectFault) {
    SettlementFixture fixture = createClusterWithTwoReplicasPerSite();
    for (long timeMs = -2000; timeMs < 8000; timeMs += 10) {
      long faultMs = timeMs;
      if (faultMs >= 0) {
        fixture.applyToSite(Location.A, machine -> injectFault.accept(machine, faultMs));
      }
      fixture.submitPayment();
      fixture.runFor(Duration.ofMillis(10));
    }
    fixture.runFor(Duration.ofSeconds(60));
    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("b");
    return fixture.readOutcomes().stream()
        .filter(outcome -> outcome != Outcome.APPROVED && outcome != Outcome.DECLINED)
        .count();
  }

  private void submitPayments(int count) {
    for (int index = 0; index < count; index++) {
      fixture.submitPayment();
      fixture.runFor(PAYMENT_INTERVAL);
    }
  }

  private boolean isInstalledInEpoch2() {
    ClusterView view = fixture.cluster.getView();
    return view.getEpoch() == 2
        && view.getShardsList().stream()
            .allMatch(
                shard -> shard.getEpoch() == 2 && shard.getInstalledTerm() == shard.getTerm());
  }

  private ClusterStatus getStatus() {
    return getWitnessLeader(fixture.cluster).findStatus().orElseThrow();
  }

  private static WitnessNode getWitnessLeader(SimulatedCluster cluster) {
    return cluster.getMachines(WitnessMachine.class).stream()
        .flatMap(machine -> machine.findLeader().stream())
        .findFirst()
        .orElseThrow();
  }

  private static SettlementFixture createClusterWithTwoReplicasPerSite() {
    return LongStream.range(1, 100)
        .mapToObj(seed -> new SettlementFixture(AcquirerContract.A, seed))
        .filter(fixture -> fixture.cluster.getReplicasPerSite() == 2)
        .findFirst()
        .orElseThrow();
  }
}
