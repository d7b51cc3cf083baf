package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.OperatorAction;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults of the witnesses themselves. */
class WitnessGroupTest {
  private final WitnessCluster cluster = WitnessCluster.startCluster(1);
  private final String leader = cluster.getLeader();
  private final List<String> followers =
      cluster.findNodes("witness").stream().filter(node -> !node.equals(leader)).toList();

  @Test
  void keepsLeasesAndTermsWhenTheLeaderDies() {
    cluster.killNodes(leader);

    assertUndisturbedFor(10_000);
    assertThat(cluster.findLeader()).isPresent();
  }

  @Test
  void keepsTheSiteWhenOnlyTheLeaderIsCutFromIt() {
    cluster.cutBothWays(leader, "a-");

    assertUndisturbedFor(10_000);
    cluster.killNodes("a-store-1");
    cluster.waitUntilServing("a", 1500);
  }

  @Test
  void blamesNoNodeForItsOwnPause() {
    long termSum = cluster.sumTerms();
    cluster.pauseNodes("witness");
    cluster.cutOneWay("a-", "witness");
    cluster.runFor(5000);
    assertThat(cluster.holdsLease("a")).isFalse();

    cluster.resumeNodes("witness");
    cluster.cuts.clear();
    cluster.waitUntilServing("a", 500);

    assertUndisturbedFor(5000);
    assertThat(cluster.sumTerms()).isEqualTo(termSum);
  }

  @Test
  void electsALeaderWhenEveryWriteOutlastsTheElectionTimeout() {
    followers.forEach(witness -> cluster.getWitnessDisk(witness).setWriteMillis(1000, 2000));
    cluster.killNodes(leader);

    cluster.waitUntil(() -> cluster.findLeader().isPresent(), 10_000);
  }

  @Test
  void commitsWhileTheLeadersDiskHangs() {
    cluster.getWitnessDisk(leader).setMaxWriteMillis(3_600_000);
    cluster.killNodes("a-store-1");

    cluster.waitUntilServing("a", 1500);
  }

  @Test
  void restartedWitnessDoesNotFormAMajorityWithAStaleOne() {
    String staleWitness = followers.getFirst();
    cluster.cutBothWays(staleWitness, "");
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SET_HOLD, "");
    cluster.killNodes(leader);
    cluster.getWitnessDisk(followers.getLast()).erase();
    cluster.startNodes(followers.getLast());
    cluster.cuts.clear();

    assertThat(cluster.runUntil(() -> cluster.findLeader().isPresent(), 10_000)).isFalse();
    assertThat(cluster.getWitness(followers.getLast()).describeObstacle()).contains(leader);

    cluster.startNodes(leader);
    cluster.waitUntilServing("a", 2000);
    assertThat(cluster.getStatus().recoveryHold()).isTrue();
  }

  /** To these two witnesses, this equals a restart with an intact disk while the third is lost. */
  @Test
  void restartedWitnessDoesNotTrustAPeerThatHasTheSameOldRecord() {
    String restartedWitness = followers.getLast();
    cluster.runFor(1000);
    ByteString oldContent = cluster.getWitnessDisk(restartedWitness).getContent();
    cluster.cutBothWays(followers.getFirst(), "");
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.waitUntilServing("b", 3000);
    cluster.killNodes(leader);
    cluster.killNodes(restartedWitness);
    cluster.getWitnessDisk(restartedWitness).setContent(oldContent);
    cluster.startNodes(restartedWitness);
    cluster.cuts.clear();

    assertThat(cluster.runUntil(() -> cluster.findLeader().isPresent(), 10_000)).isFalse();

    cluster.startNodes(leader);
    cluster.waitUntilServing("b", 5000);
  }

  @Test
  void keepsSiteAWhenItStartsLastAfterAPowerLoss() {
    cluster.killNodes("");
    List.of("witness", "log", "b-").forEach(cluster::startNodes);
    cluster.runFor(10_000);
    cluster.startNodes("a-");

    cluster.waitUntilServing("a", 2000);
    assertUndisturbedFor(20_000);
  }

  @Test
  void takesOverSoonFromASiteThatWasLostWhileTheWitnessesRestarted() {
    cluster.killNodes("witness");
    cluster.killNodes("a-");
    cluster.startNodes("witness");

    cluster.waitUntilServing("b", 5000);
  }

  @Test
  void doesNotStartWithoutInitialization() {
    WitnessCluster emptyCluster = new WitnessCluster(1, 3, 12);
    emptyCluster.getWitnessDisk("witness-1").erase();
    emptyCluster.startNodes("");
    emptyCluster.runFor(5000);

    assertThat(emptyCluster.getView().getRevision()).isZero();
    assertThat(emptyCluster.getWitness("witness-2").describeObstacle()).contains("lantern init");

    emptyCluster
        .getWitnessDisk("witness-3")
        .setContent(InitialState.createContent(emptyCluster.topology, 2));
    emptyCluster.startNodes("witness-3");
    emptyCluster.waitUntilServing("a", 2000);
  }

  @Test
  void decidesNothingAfterBeingInitializedAgain() {
    cluster.killNodes("witness");
    cluster.findNodes("witness").forEach(witness -> cluster.getWitnessDisk(witness).erase());
    cluster.getWitnessDisk(leader).setContent(InitialState.createContent(cluster.topology, 2));
    cluster.checker.forgetViews();
    cluster.startNodes("witness");
    cluster.runFor(20_000);

    WitnessNode newLeader = cluster.getWitness(cluster.getLeader());
    assertThat(newLeader.getView().getShardsList()).noneMatch(shard -> shard.hasLeader());
    assertThat(newLeader.describeObstacle()).contains("lost state");
  }

  private void assertUndisturbedFor(long durationMillis) {
    long termSum = cluster.sumTerms();
    assertThat(cluster.runUntil(() -> !cluster.isServing("a"), durationMillis)).isFalse();
    assertThat(cluster.sumTerms()).isEqualTo(termSum);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }
}
