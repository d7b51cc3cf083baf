package dev.lantern.replication.witness;

import dev.lantern.replication.gateway.GatewayHost;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.GatewayWitnessClient;
import dev.lantern.replication.gateway.IntentLatencies;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ResponseCounts;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** A real {@link GatewayWitnessClient} with a scripted gateway around it. */
final class ModelGateway implements GatewayHost {
  static final List<String> ACQUIRERS = List.of("a", "b", "c", "d", "e", "f");

  final SimulatedProcess process;
  final GatewayWitnessClient client;
  final List<GatewayMode> modes = new ArrayList<>();
  List<String> reachableAcquirers = ACQUIRERS;
  ClusterView view = ClusterView.getDefaultInstance();
  boolean receivesRequests;
  boolean isSaturated;
  int requestsPerReport = 1;
  int inFlightCount;
  int servedPerReport;
  int unservedPerReport;
  int decidedAuthorizationCount;
  int undecidedAuthorizationCount;
  long workerDelayNanos;
  ToLongFunction<ShardConfiguration> intentLatencyMillis = _ -> 65;
  private final WitnessCluster cluster;
  private final ResponseCounts.Builder responses = ResponseCounts.newBuilder();
  private final IntentLatencies intentLatencies;
  private long requestCount;

  ModelGateway(WitnessCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.process = process;
    this.intentLatencies = new IntentLatencies(cluster.topology.getPaymentShardCount() + 1);
    Executor workerLoop = task -> process.schedule(workerDelayNanos, task);
    this.client =
        new GatewayWitnessClient(
            process,
            process.getNetwork(0),
            cluster.getTopology(process.getNetwork(0).getLocalAddress().node()),
            List.of(workerLoop),
            this);
  }

  @Override
  public void updateView(ClusterView view) {
    cluster.checker.recordView(view);
    this.view = view;
  }

  @Override
  public void updateMode(GatewayMode mode) {
    modes.add(mode);
  }

  @Override
  public List<String> getReachableAcquirers() {
    return reachableAcquirers;
  }

  @Override
  public long getMerchantRequestCount() {
    requestCount += receivesRequests ? requestsPerReport : 0;
    return requestCount;
  }

  @Override
  public NodeSettings getSettings() {
    return cluster.settingsByNode.getOrDefault(
        process.getNetwork(0).getLocalAddress().node(), NodeSettings.getDefaultInstance());
  }

  @Override
  public ResponseCounts getResponseCounts() {
    return responses
        .setServedCount(responses.getServedCount() + servedPerReport)
        .setUnservedCount(responses.getUnservedCount() + unservedPerReport)
        .setDecidedAuthorizationCount(decidedAuthorizationCount)
        .setUndecidedAuthorizationCount(undecidedAuthorizationCount)
        .build();
  }

  @Override
  public List<IntentLatencies> getIntentLatencies() {
    for (int shard = 1; receivesRequests && shard < view.getShardsCount(); shard++) {
      long latencyMillis = intentLatencyMillis.applyAsLong(view.getShards(shard));
      intentLatencies.recordGrant(shard, TimeUnit.MILLISECONDS.toNanos(latencyMillis));
    }
    return List.of(intentLatencies);
  }

  @Override
  public boolean isSaturated() {
    return isSaturated;
  }

  @Override
  public int getInFlightCount() {
    return inFlightCount;
  }
}
