package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.check.JournalChecker;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The base of a set with two commit paths is in memory only, so a restart can lose it (R4). */
class AdoptionBaseTest {
  private final List<String> trace = new ArrayList<>();
  private final SimulatedCluster cluster =
      new SimulatedCluster(new SimulatedWorld(1), trace::add, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);

  @Test
  void adoptsTrimmedLogsWithEmptyLogReplicasAndNoStandby() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    runFor(40);
    merchants.stop();
    cluster.getMachines(ReplicaMachine.class).forEach(Machine::losePower);
    listReplicas(Location.THIRD).forEach(replica -> replica.damageDisk(Machine.DiskDamage.WIPE));
    listReplicas(Location.A).forEach(Machine::start);
    listReplicas(Location.THIRD).forEach(Machine::start);
    runFor(10);

    adoptSurvivors();

    assertThat(cluster.getView().getRecoveryHold()).isTrue();
    assertThat(cluster.getView().getShardsList())
        .allMatch(shard -> shard.getInstalledTerm() == shard.getTerm());
    listReplicas(Location.B).forEach(Machine::start);
    waiter.requireCondition("the standby joins", cluster::isFullyRedundant);
  }

  @Test
  void waitsForTheStandbyIfOnlyARebuiltJournalIncludesTheLatestEntries() {
    loseJournalsWhileTheStandbyLags();

    adoptSurvivors();

    assertThat(cluster.getView().getRecoveryHold()).isFalse();
    assertThat(trace).anyMatch(line -> line.contains("Refused") && line.contains("retire-site b"));
    listReplicas(Location.B).forEach(Machine::start);
    runFor(10);
    adoptSurvivors();
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
  }

  @Test
  void installsNoSetIfTheStandbyFailsAgainBeforeItHasTheLatestEntries() {
    loseJournalsWhileTheStandbyLags();
    listReplicas(Location.B).forEach(Machine::start);
    runFor(10);

    cluster.submitCommand(
        OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS,
        "",
        () -> listReplicas(Location.B).forEach(Machine::kill));
    runFor(30);

    assertThat(cluster.getView().getShards(1).getAdoptSurvivors()).isTrue();
    listReplicas(Location.B).forEach(Machine::start);
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
  }

  @Test
  void adoptsARebuiltJournalOnceTheStandbyIsRetired() {
    loseJournalsWhileTheStandbyLags();
    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_SITE, "b", () -> {});
    runFor(1);

    adoptSurvivors();

    assertThat(cluster.getView().getShardsList())
        .allMatch(shard -> shard.getInstalledTerm() == shard.getTerm());
  }

  /** Leaves site b stopped, and the entries that it lacks only in the checkpoints of site a. */
  private void loseJournalsWhileTheStandbyLags() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    runFor(3);
    // The standby stays in the sets, and entries commit through the log replicas.
    cluster
        .getWorld()
        .setMessageRewriter(message ->
            message instanceof MembershipChange change
                ? change.toBuilder().clearExpectedTerm().build()
                : message);
    listReplicas(Location.B).forEach(Machine::kill);
    runFor(12);
    merchants.stop();
    cluster.getMachines(ReplicaMachine.class).forEach(Machine::losePower);
    cluster.getWorld().setMessageRewriter(message -> message);
    listReplicas(Location.THIRD).forEach(replica -> replica.damageDisk(Machine.DiskDamage.WIPE));
    listReplicas(Location.A).forEach(ReplicaMachine::wipeJournal);
    listReplicas(Location.A).forEach(Machine::start);
    listReplicas(Location.THIRD).forEach(Machine::start);
    runFor(10);
    for (int shard = 0; shard <= 1; shard++) {
      JournalChecker checker = cluster.getJournalChecker(shard);
      checker.truncateHistory(
          (int) Math.min(checker.getCommittedEntries().size(), findHighestIndex(shard)));
    }
  }

  private long findHighestIndex(int shard) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .flatMap(machine -> machine.createReport().getReplicasList().stream())
        .filter(replica -> replica.getShard() == shard)
        .mapToLong(replica -> replica.getLast().getIndex())
        .max()
        .orElseThrow();
  }

  private void adoptSurvivors() {
    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS, "", () -> {});
    runFor(30);
  }

  private List<ReplicaMachine> listReplicas(Location location) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().location() == location)
        .toList();
  }

  private void runFor(int seconds) {
    cluster.getWorld().runFor(TimeUnit.SECONDS.toNanos(seconds));
  }
}
