package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of a node with one loop, whose views come from the caller in place of witnesses. A
 * store's warm-up consists of these. Confined to that loop.
 */
public final class UnwitnessedReplicas {
  private final Member self;
  private final ShardHost host;

  /**
   * Starts the replicas.
   *
   * @param stateMachines null for a log replica
   * @param witness must not call {@link #updateView} before it returns
   */
  public UnwitnessedReplicas(
      Topology topology,
      ReplicaNode.Loop loop,
      Journal journal,
      @Nullable StateMachineFactory stateMachines,
      Consumer<MembershipChange> witness) {
    this.self =
        Member.newBuilder()
            .setNode(loop.network().getLocalAddress().node())
            .setIncarnation(loop.scheduler().getRandom().nextLong())
            .setDiskId(journal.getDiskId())
            .build();
    LoopContext context =
        new LoopContext(
            self,
            topology,
            ReplicationSettings.DEFAULT,
            loop.scheduler(),
            loop.network(),
            loop.rpc(),
            new SnapshotActivity(loop.scheduler()),
            witness);
    this.host =
        new ShardHost(
            context,
            journal,
            stateMachines == null ? null : shard -> stateMachines.openStateMachine(shard, loop));
    host.start();
  }

  public Member getMember() {
    return self;
  }

  public void updateView(ClusterView view) {
    host.updateView(view);
  }

  /** Closes the state machines. */
  public void close() {
    host.close();
  }
}
