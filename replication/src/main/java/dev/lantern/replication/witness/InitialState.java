package dev.lantern.replication.witness;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.consensus.RecordFormat;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.Proposal;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessRecord;
import dev.lantern.replication.proto.WitnessState;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The state of a new cluster: epoch 1 at site a, with replicas placed and no leaders. It precedes
 * every proposal, so one initialized witness suffices, and initializing a witness of a running
 * cluster is no worse than erasing its disk.
 */
public final class InitialState {
  private static final long NUMBERS_PER_EPOCH = 1_000_000_000;

  private InitialState() {}

  /** Returns the content of a witness file. */
  public static ByteString createContent(Topology topology, int replicasPerSite) {
    return encodeState(createState(topology, replicasPerSite));
  }

  /**
   * Returns the content of a witness file for a new cluster whose stores were all given the same
   * state, with {@code clusterId}, as if by the leaders of {@code term}.
   */
  public static ByteString createPrefilledContent(
      Topology topology, int replicasPerSite, long clusterId, long term) {
    WitnessState.Builder state = createState(topology, replicasPerSite).toBuilder();
    state
        .getViewBuilder()
        .setClusterId(clusterId)
        .getShardsBuilderList()
        .forEach(shard -> shard.setTerm(term));
    return encodeState(state.build());
  }

  /**
   * Returns the content of a witness file for stores whose witnesses are lost. No in-sync set is
   * known, so every shard adopts the best log that it can seal, under the recovery hold (R6).
   *
   * @param rebuild the command's audit record. Its epoch is above every epoch that the stores have
   *     seen, and its target is the site that becomes active.
   */
  public static ByteString createRecoveryContent(
      Topology topology, int replicasPerSite, AuditRecord rebuild) {
    long epoch = rebuild.getEpoch();
    // Revisions, terms and versions restart above any that an earlier epoch can have reached.
    long firstNumber = Math.multiplyExact(epoch, NUMBERS_PER_EPOCH);
    List<Member> unknownMembers =
        topology.getNodes().stream()
            .filter(node -> node.role() == Role.STORE || node.role() == Role.LOG_REPLICA)
            .map(node -> Member.newBuilder().setNode(node.name()).build())
            .toList();
    WitnessState.Builder state = createState(topology, replicasPerSite).toBuilder();
    state
        .addAuditLog(rebuild)
        .getViewBuilder()
        .setRevision(firstNumber)
        .setEpoch(epoch)
        .setActiveSite(rebuild.getCommand().getTarget())
        // The time distinguishes two restores with the same epoch.
        .setRecoveryId(firstNumber + rebuild.getTimeMillis())
        .setRecoveryHold(true)
        .getSettingsBuilder()
        .setReplacesStoredValues(rebuild.getCommand().getForgetsKeys())
        .setForgetEpoch(rebuild.getCommand().getForgetsKeys() ? epoch : 0);
    for (ShardConfiguration.Builder shard : state.getViewBuilder().getShardsBuilderList()) {
      shard
          .setEpoch(epoch)
          .setTerm(firstNumber)
          .setVersion(firstNumber)
          .setChangeRevision(firstNumber)
          .addAllInSync(unknownMembers)
          .setAdoptSurvivors(true);
    }
    // Proposals are ordered by term, and this one must follow any on a disk that returns later.
    return encodeState(
        state.build(), firstNumber + TimeUnit.MILLISECONDS.toSeconds(rebuild.getTimeMillis()));
  }

  /** Returns the shards that {@code store} hosts in either kind of initial state. */
  public static List<Integer> listHostedShards(
      Topology topology, int replicasPerSite, String store) {
    return createState(topology, replicasPerSite).getView().getShardsList().stream()
        .filter(shard -> shard.getReplicasList().contains(store))
        .map(ShardConfiguration::getShard)
        .toList();
  }

  static ByteString encodeState(WitnessState state) {
    return encodeState(state, 0);
  }

  private static ByteString encodeState(WitnessState state, long term) {
    Proposal.Builder proposal = Proposal.newBuilder().setTerm(term).setState(state);
    return RecordFormat.encodeRecord(
        WitnessRecord.newBuilder().setPromisedTerm(term).setAccepted(proposal).build());
  }

  static WitnessState createState(Topology topology, int replicasPerSite) {
    int paymentShardCount = topology.getPaymentShardCount();
    WitnessState.Builder state = WitnessState.newBuilder().setReplicasPerSite(replicasPerSite);
    state.addAllWitnesses(topology.getWitnessNames().stream().sorted().toList());
    ClusterView.Builder view =
        state.getViewBuilder().setRevision(1).setEpoch(1).setActiveSite(Location.A.getLabel());
    view.setFormatVersion(ClusterFormat.CURRENT);
    for (int shard = 0; shard <= paymentShardCount; shard++) {
      view.addShards(
          ShardConfiguration.newBuilder().setShard(shard).setEpoch(1).setChangeRevision(1));
    }
    for (Location site : List.of(Location.A, Location.B)) {
      List<String> stores =
          topology.getNodes(Role.STORE, site).stream().map(Topology.Node::name).toList();
      state.addAllStoresInService(stores);
      for (ShardConfiguration.Builder shard : view.getShardsBuilderList()) {
        shard.addAllReplicas(
            ReplicaPlacement.placeShard(
                shard.getShard(), paymentShardCount, stores, replicasPerSite));
      }
      // Even out any remainder now, while a move copies no data.
      WitnessState previousState;
      do {
        previousState = state.build();
        new ReplicaPlacement(topology, state, site, _ -> true, _ -> {})
            .advancePlacement((_, _) -> true);
      } while (!state.build().equals(previousState));
    }
    return state.build();
  }
}
