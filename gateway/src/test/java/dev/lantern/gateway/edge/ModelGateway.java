package dev.lantern.gateway.edge;

import dev.lantern.common.health.PeerSignal;
import dev.lantern.gateway.dispatch.EdgeService;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A real {@link EdgeService} in front of a script that answers after {@link #LATENCY_MILLIS}. */
final class ModelGateway implements EdgeService.Host {
  static final long LATENCY_MILLIS = 500;

  final SimulatedProcess process;
  final List<MerchantRequest> requests = new ArrayList<>();
  final List<Runnable> watches = new ArrayList<>();

  /** By default the response's body is the request's. */
  Function<MerchantRequest, MerchantResponse> script =
      request -> new MerchantResponse(200, request.getBody());

  long latencyMillis = LATENCY_MILLIS;
  long intentLatencyNanos = PeerSignal.UNKNOWN_LATENCY;

  private final EdgeService service;
  private boolean isServing;

  ModelGateway(SimulatedProcess process) {
    this(process, 1);
  }

  ModelGateway(SimulatedProcess process, int loopIndex) {
    this.process = process;
    this.service = new EdgeService(process, process.getNetwork(loopIndex), this);
    adoptView(1, "a", "a1", "a2");
  }

  void adoptView(long revision, String activeSite, String... liveGateways) {
    service.updateView(
        ClusterView.newBuilder()
            .setRevision(revision)
            .addAllLiveGateways(List.of(liveGateways))
            .setEpoch(revision)
            .setActiveSite(activeSite)
            .build());
  }

  void setServing(boolean serves) {
    isServing = serves;
    service.publishStatus();
  }

  @Override
  public boolean isServing() {
    return isServing;
  }

  @Override
  public long getBacklogNanos() {
    return 0;
  }

  @Override
  public long getIntentLatencyNanos() {
    return intentLatencyNanos;
  }

  @Override
  public void serveRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    requests.add(request);
    process.schedule(
        TimeUnit.MILLISECONDS.toNanos(latencyMillis),
        () ->
            responder.accept(
                isServing ? script.apply(request) : RefusalReason.NOT_ACTIVE.createResponse()));
  }

  @Override
  public void watchOperation(long reference, Runnable onOver) {
    watches.add(onOver);
  }
}
