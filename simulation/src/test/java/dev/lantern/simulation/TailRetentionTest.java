package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** After a takeover from a tail, the new leader's follower catches up without a snapshot (R4). */
class TailRetentionTest {
  private static final int SHARD = 1;

  @Test
  void servesAFollowerThatStartsAfterTheTermIsInstalled() {
    StaleSite site = findStaleSite(0, stale -> stale.getMissingEntryCount() <= 0);

    site.takeOver(5);

    assertThat(site.snapshotMessages).isEmpty();
  }

  @Test
  void servesAFollowerThatStartsAfterItsLeaderHasSkippedTheTail() {
    StaleSite site = findStaleSite(0, stale -> stale.getMissingEntryCount() <= 0);
    site.cluster.useSmallSegments();

    site.takeOver(5);

    assertThat(site.snapshotMessages).isEmpty();
  }

  @Test
  void servesAFollowerThatLeftTheSetBeforeTheRestOfItsSite() {
    StaleSite site =
        findStaleSite(1, stale -> stale.getMissingEntryCount() > 0 && stale.doJournalsOverlap());

    site.takeOver(0);

    assertThat(site.snapshotMessages).isEmpty();
  }

  /** The seed draws the topology and the journals' sizes, so the first suitable one is used. */
  private static StaleSite findStaleSite(int earlyStopSeconds, Predicate<StaleSite> isSuitable) {
    return LongStream.range(1, 500)
        .mapToObj(seed -> new SimulatedCluster(new SimulatedWorld(seed), _ -> {}, 1))
        .filter(cluster -> cluster.getReplicasPerSite() == 2)
        .filter(cluster -> cluster.getTopology().getNodes(Role.STORE).size() == 4)
        .map(cluster -> new StaleSite(cluster, earlyStopSeconds))
        .filter(isSuitable)
        .findFirst()
        .orElseThrow();
  }

  /** Site b has stopped, its second store {@code earlyStopSeconds} before the rest. */
  private static final class StaleSite {
    private final SimulatedCluster cluster;
    private final ClusterWaiter waiter;
    private final Merchants merchants;
    private final ReplicaMachine leader;
    private final ReplicaMachine follower;
    private final List<ShardMessage> snapshotMessages = new ArrayList<>();

    private StaleSite(SimulatedCluster cluster, int earlyStopSeconds) {
      this.cluster = cluster;
      this.waiter = new ClusterWaiter(cluster);
      this.merchants = new Merchants(cluster);
      List<Machine> stores =
          findMachines(Location.B).stream().filter(m -> m.getNode().role() == Role.STORE).toList();
      this.leader = (ReplicaMachine) stores.getFirst();
      this.follower = (ReplicaMachine) stores.getLast();
      waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
      merchants.start();
      runFor(3);
      follower.kill();
      runFor(earlyStopSeconds);
      findMachines(Location.B).forEach(Machine::kill);
      runFor(3);
    }

    /** Returns by how many entries the follower's committed log ends before the base. */
    private long getMissingEntryCount() {
      return getConfiguration().getBase().getIndex() - getReplica(follower).getCommitIndex();
    }

    private boolean doJournalsOverlap() {
      return getReplica(leader).getStartIndex() < getReplica(follower).getCommitIndex();
    }

    /** Lets the tail outgrow the retained segments, and returns when the follower is a member. */
    private void takeOver(int followerDelaySeconds) {
      runFor(60);
      merchants.stop();
      cluster.setMessageObserver(message -> {
        if (message instanceof ShardMessage sent
            && sent.getShard() == SHARD
            && sent.getSnapshot().hasNeeded()) {
          snapshotMessages.add(sent);
        }
      });
      findMachines(Location.A).forEach(Machine::kill);
      findMachines(Location.B).stream().filter(m -> !m.equals(follower)).forEach(Machine::start);
      waiter.requireCondition("site b serves", () -> isMember(leader));
      runFor(followerDelaySeconds);
      follower.start();
      waiter.requireCondition("the follower joins", () -> isMember(follower));
    }

    private boolean isMember(ReplicaMachine store) {
      return getConfiguration().getInSyncList().contains(store.createReport().getMember());
    }

    private ShardConfiguration getConfiguration() {
      return cluster.getView().getShards(SHARD);
    }

    private List<Machine> findMachines(Location site) {
      return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
    }

    private void runFor(int seconds) {
      cluster.getWorld().runFor(SECONDS.toNanos(seconds));
    }

    private static ReplicaReport getReplica(ReplicaMachine store) {
      return store.createReport().getReplicasList().stream()
          .filter(replica -> replica.getShard() == SHARD)
          .findFirst()
          .orElseThrow();
    }
  }
}
