package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.List;

/**
 * Hides the members that this node's configuration file lacks, such as a log replica that was added
 * at the other site first. The node cannot reach them, so it could seal none of them anyway (R5).
 * The set of its own term never has one, because a leader proposes only its followers.
 */
final class KnownMembers {
  private KnownMembers() {}

  static ClusterView removeUnknownMembers(ClusterView view, Topology topology) {
    ClusterView.Builder known = view.toBuilder();
    for (ShardConfiguration shard : view.getShardsList()) {
      List<Member> members =
          shard.getInSyncList().stream()
              .filter(member -> topology.findNode(member.getNode()).isPresent())
              .toList();
      // An empty set would mean that the shard has never committed an entry.
      if (!members.isEmpty() && members.size() < shard.getInSyncCount()) {
        known.getShardsBuilder(shard.getShard()).clearInSync().addAllInSync(members);
      }
    }
    return known.build();
  }
}
