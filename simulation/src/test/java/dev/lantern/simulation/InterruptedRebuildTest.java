package dev.lantern.simulation;

import static dev.lantern.simulation.RebuildFixture.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.RebuildPhase;
import dev.lantern.replication.proto.RebuildProgress;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What happens to a wiped store of the standby site that has copied half of its snapshot. */
class InterruptedRebuildTest {
  private final RebuildFixture fixture = new RebuildFixture(Location.B);
  private final SimulatedCluster cluster = fixture.settlement.cluster;
  private final RebuildProgress halfway;
  private final Machine source;

  InterruptedRebuildTest() {
    // The sources are the slow end, so that the store has no backlog of received ranges.
    for (ReplicaMachine machine : cluster.getMachines(ReplicaMachine.class)) {
      machine.setSnapshotTimes(new MemoryDisk.Times(2 * RebuildFixture.SLOW_NANOS_PER_BYTE, 0, 0));
    }
    fixture.startWiped(0, Duration.ofSeconds(1));
    fixture.submitPaymentsUntil(
        "half is copied",
        () -> fixture.getProgress().getCopiedBytes() > fixture.getProgress().getTotalBytes() / 2);
    halfway = fixture.getProgress();
    source = findMachine(halfway.getSource());
  }

  @Test
  void reportsItsSourceAndTheRemainingTime() {
    long startMs = fixture.settlement.getNowMs();
    fixture.submitPaymentsUntil(
        "the copy ends", () -> isInPhase(RebuildPhase.REBUILD_PHASE_INSTALLING));

    assertThat(source.getNode().location()).isEqualTo(Location.B);
    assertThat(halfway.getRemainingSeconds() * 1000L)
        .isCloseTo(fixture.settlement.getNowMs() - startMs, withinPercentage(25));
    fixture.submitPaymentsUntil("the store joins", fixture::isMember);
    fixture.submitPaymentsFor(Duration.ofSeconds(1));
    assertThat(fixture.getProgress()).isEqualTo(RebuildProgress.getDefaultInstance());
  }

  @Test
  void resumesAfterItsOwnRestart() {
    restartMachine(fixture.store);

    assertResumes();
    assertThat(fixture.exportIds).hasSize(1);
  }

  @Test
  void resumesAfterARestartOfTheSource() {
    restartMachine(source);

    assertResumes();
    assertThat(fixture.exportIds).hasSize(2);
  }

  @Test
  void continuesUnderANewLeader() {
    long term = cluster.getView().getShards(SHARD).getTerm();
    restartMachine(findMachine(cluster.getView().getShards(SHARD).getLeader().getNode()));

    assertResumes();
    assertThat(cluster.getView().getShards(SHARD).getTerm()).isGreaterThan(term);
    assertThat(fixture.exportIds).hasSize(1);
  }

  @Test
  void continuesAfterATakeover() {
    fixture.settlement.applyToSite(Location.A, Machine::kill);

    assertResumes();
    assertThat(cluster.getView().getActiveSite()).isEqualTo("b");
    assertThat(fixture.exportIds).hasSize(1);
  }

  /** The system shard's snapshot is far smaller, and was installed long before. */
  @Test
  void joinsNoSetWhileAnyShardIsCopying() {
    fixture.submitPaymentsUntil(
        "the copy ends", () -> isInPhase(RebuildPhase.REBUILD_PHASE_INSTALLING));

    assertThat(fixture.settlement.isInAnySet(fixture.store)).isFalse();
    RebuildProgress systemShard = fixture.store.createReport().getReplicas(0).getRebuild();
    assertThat(systemShard.hasRemainingSeconds()).isTrue();
    assertThat(systemShard.getRemainingSeconds()).isZero();
    fixture.settlement.waitUntil("it joins", cluster::isFullyRedundant, Duration.ofSeconds(10));
  }

  @Test
  void repeatsOnlyLostRanges() {
    cluster.getNetwork().setAnomalyProbability(0.05);

    assertResumes();
    assertThat(fixture.sentBytes).isLessThan(halfway.getTotalBytes() * 5 / 4);
  }

  /** The store's quiet period and the leader's rejoin delay take 4 s together. */
  @Test
  void joinsAfterCatchingUpAlthoughAppendsAreLost() {
    fixture.submitPaymentsUntil(
        "the store catches up", () -> isInPhase(RebuildPhase.REBUILD_PHASE_CATCHING_UP));
    cluster.getNetwork().setAnomalyProbability(0.05);
    long startMs = fixture.settlement.getNowMs();

    fixture.submitPaymentsUntil("the store joins", fixture::isMember);

    assertThat(fixture.settlement.getNowMs() - startMs).isLessThan(15_000);
  }

  @Test
  void changesToAnotherSourceWhenItsOwnIsLost() {
    source.kill();

    fixture.submitPaymentsUntil("the store joins", fixture::isMember);
  }

  /** Only the files that differ between two checkpoints may be copied again. */
  private void assertResumes() {
    fixture.submitPaymentsUntil(
        "the store joins",
        () -> {
          if (isInPhase(RebuildPhase.REBUILD_PHASE_COPYING)
              && fixture.getProgress().getCopiedBytes() > 0) {
            assertThat(fixture.getProgress().getCopiedBytes())
                .isGreaterThanOrEqualTo(halfway.getCopiedBytes());
          }
          return fixture.isMember();
        });
  }

  private boolean isInPhase(RebuildPhase phase) {
    return fixture.getProgress().getPhase() == phase;
  }

  private void restartMachine(Machine machine) {
    machine.losePower();
    fixture.submitPaymentsFor(Duration.ofSeconds(20));
    machine.start();
  }

  private Machine findMachine(String name) {
    return cluster.getMachines().stream()
        .filter(machine -> machine.getNode().name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
