package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.gateway.ArchiveBarrier;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.shard.BackupSource;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test acts as the archiver, and reports its progress to the shard's leader. */
class ArchiveBarrierTest {
  private static final int SHARD = 1;

  private final SimulatedCluster cluster = new SimulatedCluster(new SimulatedWorld(1), _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);

  @BeforeEach
  void commitEntries() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    runForMillis(1_000);
    merchants.stop();
  }

  @Test
  void waitsForNothingWithoutAnArchiver() {
    assertThat(startWait()).isCompleted();
  }

  @Test
  void wakesTheArchiverAndWaitsUntilItHasTheLastCommittedEntry() {
    setArchiverRunning();
    AtomicInteger wakeUpCount = new AtomicInteger();
    long earlierIndex = getCommitIndex() - 1;
    getLeader().reportArchivedIndex(earlierIndex, wakeUpCount::incrementAndGet);
    runForMillis(500);
    assertThat(wakeUpCount).hasValue(0);

    CompletableFuture<Void> wait = startWait();

    assertThat(wakeUpCount).hasValue(1);
    getLeader().reportArchivedIndex(earlierIndex, () -> {});
    runForMillis(1_000);
    assertThat(wait).isNotDone();
    getLeader().reportArchivedIndex(getCommitIndex(), () -> {});
    runForMillis(200);
    assertThat(wait).isCompleted();
  }

  @Test
  void waitsAtANewLeaderThatTheArchiverHasNotYetReached() {
    setArchiverRunning();
    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b", () -> {});
    waiter.requireCondition(
        "site b serves", () -> cluster.getView().getEpoch() == 2 && cluster.isFullyRedundant());

    CompletableFuture<Void> wait = startWait();

    assertThat(wait).isNotDone();
    getLeader().reportArchivedIndex(getCommitIndex(), () -> {});
    runForMillis(200);
    assertThat(wait).isCompleted();
  }

  @Test
  void completesAfterFourSecondsIfTheArchiverHasFailed() {
    setArchiverRunning();

    CompletableFuture<Void> wait = startWait();

    runForMillis(3_500);
    assertThat(wait).isNotDone();
    runForMillis(500);
    assertThat(wait).isCompleted();
  }

  private void setArchiverRunning() {
    cluster.getMachines(WitnessMachine.class).stream()
        .flatMap(machine -> machine.findLeader().stream())
        .forEach(witness -> witness.setArchiverRunning(true));
    runForMillis(1_000);
  }

  private CompletableFuture<Void> startWait() {
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    cluster
        .getMachines(GatewayMachine.class)
        .getFirst()
        .useShardClient(client -> waits.add(ArchiveBarrier.awaitShard(client, SHARD)));
    runForMillis(200);
    return waits.getFirst();
  }

  private long getCommitIndex() {
    List<Long> indexes = new ArrayList<>();
    getLeader().readEntries(Long.MAX_VALUE, range -> indexes.add(range.getCommitIndex()));
    return indexes.getFirst();
  }

  private BackupSource getLeader() {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .flatMap(machine -> machine.findBackupSource(SHARD).stream())
        .filter(BackupSource::isServingLeader)
        .findFirst()
        .orElseThrow();
  }

  private void runForMillis(long millis) {
    cluster.getWorld().runFor(MILLISECONDS.toNanos(millis));
  }
}
