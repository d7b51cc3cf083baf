package dev.lantern.store.warmup;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.settlement.ShardSettlement;
import dev.lantern.payments.shard.BulkReadQueue;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.shard.UnwitnessedReplicas;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One payment shard on three stores and a log replica, all on one loop, and the views that
 * witnesses would give them. Every class from the journal to the storage engine is the real one,
 * because the JIT compiles for the types that it has seen. Confined to that loop.
 */
final class WarmUpCluster {
  static final int SHARD = 1;

  private static final String GATEWAY = "warm-up-gateway";
  private static final List<String> STORES = List.of("warm-up-a", "warm-up-b", "warm-up-b-2");
  private static final String LOG_REPLICA = "warm-up-log-replica";
  private static final Journal.Settings JOURNAL_SETTINGS =
      new Journal.Settings(4 << 20, 2, 512 << 10);

  private final Topology topology =
      new Topology(
          List.of(
              new Topology.Node(GATEWAY, Role.GATEWAY, Location.B, 1),
              new Topology.Node(STORES.get(0), Role.STORE, Location.A, 1),
              new Topology.Node(STORES.get(1), Role.STORE, Location.B, 1),
              new Topology.Node(STORES.get(2), Role.STORE, Location.B, 1),
              new Topology.Node(LOG_REPLICA, Role.LOG_REPLICA, Location.THIRD, 1)),
          1);
  private final NodeLoop loop;
  private final StorageEngine storageEngine;
  private final List<AcquirerProfile> acquirers;
  private final WarmUpNetwork network;
  private final Rpc gatewayRpc;
  private final Map<String, UnwitnessedReplicas> replicasByNode = new LinkedHashMap<>();
  private final ClusterView.Builder view =
      ClusterView.newBuilder().setFormatVersion(ClusterFormat.CURRENT);
  private final ShardConfiguration.Builder shard =
      ShardConfiguration.newBuilder().setShard(SHARD).addAllReplicas(STORES);
  private Runnable installationListener = () -> {};

  WarmUpCluster(
      NodeLoop loop, Path directory, StorageEngine storageEngine, List<AcquirerProfile> acquirers)
      throws IOException {
    this.loop = loop;
    this.storageEngine = storageEngine;
    this.acquirers = acquirers;
    this.network = new WarmUpNetwork(loop, topology);
    this.gatewayRpc = new Rpc(loop, network.connectNode(GATEWAY));
    for (AcquirerProfile acquirer : acquirers) {
      view.getSettingsBuilder().addAcquirersBuilder().getIdentityBuilder().setName(acquirer.name());
    }
    for (String store : STORES) {
      startNode(store, directory);
    }
    startNode(LOG_REPLICA, directory);
  }

  Rpc getGatewayRpc() {
    return gatewayRpc;
  }

  long getEpoch() {
    return view.getEpoch();
  }

  Address getLeaderAddress() {
    return topology.getShardAddress(shard.getLeader().getNode(), SHARD);
  }

  /**
   * Starts an epoch at the other site, and runs {@code onInstalled} when its leader has an in-sync
   * set. In every other takeover by site b, site a is lost.
   */
  void startTakeover(Runnable onInstalled) {
    installationListener = onInstalled;
    long epoch = view.getEpoch() + 1;
    String leader = STORES.get((int) (epoch % 2));
    network.setCutNode(epoch % 4 == 3 ? STORES.getFirst() : null);
    view.setEpoch(epoch).setActiveSite(topology.getNode(leader).location().getLabel());
    shard
        .setEpoch(epoch)
        .setTerm(epoch)
        .setLeader(Objects.requireNonNull(replicasByNode.get(leader)).getMember());
    publishView();
  }

  void close() {
    network.disconnectNodes();
    replicasByNode.values().forEach(UnwitnessedReplicas::close);
  }

  private void startNode(String node, Path directory) throws IOException {
    Network nodeNetwork = network.connectNode(node);
    Journal.Environment environment =
        new Journal.Environment(
            new UnsyncedDisk(new FileDisk(directory.resolve(node))),
            loop,
            loop,
            loop::getMonotonicNanos,
            loop.getRandom());
    replicasByNode.put(
        node,
        new UnwitnessedReplicas(
            topology,
            new ReplicaNode.Loop(loop, nodeNetwork, new Rpc(loop, nodeNetwork)),
            new Journal(environment, JOURNAL_SETTINGS),
            STORES.contains(node) ? (_, nodeLoop) -> openShard(node, nodeLoop.rpc()) : null,
            change -> loop.execute(() -> installMembers(change))));
  }

  /** The stores share one engine, in which each has a shard number of its own. */
  private StateMachine openShard(String store, Rpc rpc) {
    return PaymentShard.createStateMachine(
        SHARD,
        storageEngine.openShard(1 + STORES.indexOf(store), loop),
        new PaymentShard.Environment(
            loop,
            rpc,
            new BulkReadQueue(loop),
            topology,
            acquirers,
            ShardSettlement.createLoader(loop, acquirers)));
  }

  private void installMembers(MembershipChange change) {
    if (change.getExpectedVersion() != shard.getVersion()) {
      return;
    }
    if (shard.getInstalledTerm() != shard.getTerm()) {
      loop.execute(installationListener);
    }
    shard.clearInSync().addAllInSync(change.getInSyncList()).setInstalledTerm(shard.getTerm());
    shard.clearInstalledSite().clearInitialBase().clearBase();
    long locationCount =
        change.getInSyncList().stream()
            .map(member -> topology.getNode(member.getNode()).location())
            .distinct()
            .count();
    if (locationCount == Location.values().length) {
      shard.setInstalledSite(view.getActiveSite()).setInitialBase(change.getBase());
    } else if (change.hasBase()) {
      shard.setBase(change.getBase());
    }
    publishView();
  }

  private void publishView() {
    shard.setVersion(shard.getVersion() + 1);
    ClusterView published =
        view.clearShards()
            .addShards(ShardConfiguration.getDefaultInstance())
            .addShards(shard)
            .setRevision(view.getRevision() + 1)
            .build();
    replicasByNode.values().forEach(replicas -> replicas.updateView(published));
  }
}
