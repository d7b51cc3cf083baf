package dev.lantern.gateway;

import dev.lantern.gateway.admission.HeaviestMerchants;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.replication.gateway.GatewayWitnessClient;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.ToIntFunction;

/** The Prometheus metrics of the merchant API. Safe to use from any thread. */
final class GatewayMetrics {
  private final PrometheusRegistry registry;
  private final List<GatewayWorker> workers;
  private final ResponseCounter responses;
  private final Counter replays;
  private final Histogram addedLatency;

  GatewayMetrics(
      PrometheusRegistry registry,
      List<GatewayWorker> workers,
      GatewayWitnessClient witnessClient,
      ResponseCounter responses) {
    this.registry = registry;
    this.workers = workers;
    this.responses = responses;
    replays =
        Counter.builder()
            .name("lantern_gateway_replays_total")
            .help("Responses that repeat an earlier outcome")
            .withoutExemplars()
            .register(registry);
    addedLatency =
        Histogram.builder()
            .name("lantern_gateway_added_latency_seconds")
            .help("Time from a request to its first final response, minus the acquirer's time")
            .classicOnly()
            .classicUpperBounds(
                0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.135, 0.145, 0.17, 0.25, 0.5, 1, 2.5, 5)
            .withoutExemplars()
            .register(registry);
    registerGauge(
        "lease_epoch",
        "Epoch of the gateway's lease, or 0 without one",
        () -> witnessClient.getLease().getValidEpoch());
    registerSum(
        "connections", "Open merchant connections", w -> w.getConnections().getConnectionCount());
    registerSum(
        "in_flight_requests",
        "Admitted requests whose outcome is not committed",
        worker -> worker.getStatistics().inFlightCount());
    registerSum(
        "held_requests",
        "Requests that wait for the gateway's lease",
        worker -> worker.getStatistics().heldCount());
    registerSum(
        "queued_requests",
        "Requests that wait because their shard is overloaded or unavailable",
        worker -> worker.getStatistics().queuedCount());
    registerSum(
        "edge_credits",
        "Requests that each edge loop may have on their way to this gateway",
        worker -> worker.getStatistics().edgeCreditCount());
    GaugeWithCallback.builder()
        .name("lantern_gateway_merchant_request_rate")
        .help("Requests a second of the ten heaviest merchants, over about 5 s")
        .labelNames("merchant")
        .callback(callback ->
            listHeaviestMerchants()
                .forEach(rate ->
                    callback.call(
                        rate.requestsPerSecond(), MerchantIds.formatId(rate.merchantNumber()))))
        .register(registry);
  }

  List<HeaviestMerchants.Rate> listHeaviestMerchants() {
    return HeaviestMerchants.mergeRankings(
        workers.stream().map(GatewayWorker::getHeaviestMerchants));
  }

  void recordResponse(MerchantResponse response, long durationNanos) {
    responses.countResponse(response);
    if (response.hasHeader(MerchantResponse.SERVER_TIMING)) {
      addedLatency.observe(durationNanos / 1e9 - response.getAcquirerMicros() / 1e6);
    } else if (response.hasHeader(MerchantResponse.IDEMPOTENT_REPLAYED)) {
      replays.inc();
    }
  }

  private void registerSum(String name, String help, ToIntFunction<GatewayWorker> value) {
    registerGauge(name, help, () -> workers.stream().mapToInt(value).sum());
  }

  private void registerGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("lantern_gateway_" + name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }
}
