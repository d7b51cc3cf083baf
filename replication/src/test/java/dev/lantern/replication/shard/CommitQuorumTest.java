package dev.lantern.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commit rule (R1), and the seals that it demands of a new term (R5, R6). */
final class CommitQuorumTest {
  private static final long INSTALLED_TERM = 3;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("a1", Role.STORE, Location.A, 1),
              new Topology.Node("a2", Role.STORE, Location.A, 1),
              new Topology.Node("b1", Role.STORE, Location.B, 1),
              new Topology.Node("b2", Role.STORE, Location.B, 1),
              new Topology.Node("l1", Role.LOG_REPLICA, Location.THIRD, 1),
              new Topology.Node("l2", Role.LOG_REPLICA, Location.THIRD, 1)),
          1);

  @ParameterizedTest
  @CsvSource({
    "a1=9 a2=9 b1=3 b2=2 l1=8 l2=7, a, 7",
    "a1=9 a2=9 b1=8 b2=6 l1=9 l2=1, a, 6",
    "a1=9 a2=4 b1=8 b2=8 l1=9 l2=9, a, 4",
    "a1=9 a2=9 b1=9 b2=2 l1=9 l2=1, a, 2",
    "a1=2 b1=9 l1=8, b, 8",
    "a1=9 b1=8 b2=5, '', 5",
    "b1=4 l1=8, '', 4",
    "a1=9 a2=7, '', 7"
  })
  void commitsThroughTheLeadersSiteAndOneOtherLocation(
      String acknowledgements, String installedSite, long expectedIndex) {
    Map<String, Long> indexesByNode = new HashMap<>();
    for (String acknowledgement : acknowledgements.split(" ", -1)) {
      indexesByNode.put(
          acknowledgement.substring(0, 2), Long.valueOf(acknowledgement.substring(3)));
    }
    CommitQuorum quorum =
        CommitQuorum.fromConfiguration(
            createConfiguration(indexesByNode.keySet().stream(), installedSite), TOPOLOGY);

    assertThat(quorum.getCommittedValue(member -> indexesByNode.getOrDefault(member.getNode(), 0L)))
        .isEqualTo(expectedIndex);
  }

  /** A sealed node that ends in * has restarted. */
  @ParameterizedTest
  @CsvSource({
    "a1 a2 b1 b2 l1 l2, a, a2, CONTINUOUS_MEMBERS",
    "a1 a2 b1 b2 l1 l2, a, b2 l1, CONTINUOUS_MEMBERS",
    "a1 a2 b1 b2 l1 l2, a, b1 b2, INSUFFICIENT",
    "a1 a2 b1 b2 l1 l2, a, l1 l2, INSUFFICIENT",
    "a1 a2 b1 b2 l1 l2, a, b1 l1*, INSUFFICIENT",
    "a1 a2 b1 b2 l1 l2, a, a1* a2* b1, INSUFFICIENT",
    "a1 a2 b1 b2 l1 l2, a, a1* b1*, INSUFFICIENT",
    "a1 a2 b1 b2 l1 l2, a, a1* b1* l2*, RESTARTED_MEMBERS",
    "a1 a2 b1 b2 l1 l2, b, b1, CONTINUOUS_MEMBERS",
    "a1 a2 b1 b2 l1 l2, b, a1, INSUFFICIENT",
    "a1 b1 l1 unknown, a, b1 l1, CONTINUOUS_MEMBERS",
    "a1 b1 unknown, a, b1, INSUFFICIENT",
    "a1 l1 unknown, a, l1, INSUFFICIENT",
    "a1 b1, '', b1, CONTINUOUS_MEMBERS",
    "a1 b1, '', b1* l1, INSUFFICIENT",
    "a1 l1, '', a1* l1*, RESTARTED_MEMBERS",
    "a1 a2, '', a1* a2*, INSUFFICIENT"
  })
  void requiresSealsThatBlockEveryPath(
      String members, String installedSite, String sealedNodes, SealQuorum expected) {
    Map<Member, Long> lastTermsByProcess = new HashMap<>();
    for (String node : sealedNodes.split(" ", -1)) {
      lastTermsByProcess.put(
          createMember(node.substring(0, 2), node.endsWith("*") ? 2 : 1), INSTALLED_TERM);
    }
    ClusterView view =
        ClusterView.newBuilder()
            .addShards(createConfiguration(Stream.of(members.split(" ", -1)), installedSite))
            .build();
    ShardConfiguration configuration =
        KnownMembers.removeUnknownMembers(view, TOPOLOGY).getShards(0);

    assertThat(SealQuorum.evaluate(configuration, lastTermsByProcess, TOPOLOGY))
        .isEqualTo(expected);
  }

  private static ShardConfiguration createConfiguration(Stream<String> nodes, String site) {
    return ShardConfiguration.newBuilder()
        .addAllInSync(nodes.map(node -> createMember(node, 1)).toList())
        .setInstalledSite(site)
        .setInstalledTerm(INSTALLED_TERM)
        .build();
  }

  private static Member createMember(String node, long incarnation) {
    return Member.newBuilder().setNode(node).setIncarnation(incarnation).build();
  }
}
