package dev.lantern.acquirer;

import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.acquirer.routing.WeightedRouter;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The connectors and the router of one gateway worker loop. Created and used on that loop's thread,
 * except for {@link #getReachableAcquirers}.
 */
public final class Acquirers implements AcquirerPort, AutoCloseable {
  private static final long METRICS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final Map<String, AcquirerConnector> connectors = new LinkedHashMap<>();
  private final Map<String, AcquirerMetrics.Contribution> metrics = new HashMap<>();
  private final AcquirerHealth health;
  private final WeightedRouter router;
  private final Cancellable metricsTimer;
  private LateResultHandler lateResultHandler = (acquirer, reference, result) -> {};

  /**
   * Starts to connect to every acquirer in {@code profiles}.
   *
   * @param siteLoopCount the number of gateway worker loops at this site
   */
  public Acquirers(List<AcquirerProfile> profiles, ConnectorContext context, int siteLoopCount) {
    scheduler = context.scheduler();
    health = context.health();
    for (AcquirerProfile profile : profiles) {
      connectors.put(
          profile.name(),
          new AcquirerConnector(HostSettings.readFiles(profile), context, this::deliverLate));
      metrics.put(profile.name(), context.metrics().new Contribution(profile.name()));
    }
    router =
        new WeightedRouter(
            scheduler,
            profiles,
            health,
            siteLoopCount,
            this::acceptsPayment,
            (acquirer, payment) ->
                Objects.requireNonNull(connectors.get(acquirer)).supportsPayment(payment));
    metricsTimer = scheduler.schedulePeriodically(METRICS_PERIOD_NANOS, this::sampleState);
  }

  public WeightedRouter getRouter() {
    return router;
  }

  /** Returns the acquirers that were heard from within 700 ms. Callable from any thread. */
  public List<String> getReachableAcquirers() {
    return connectors.keySet().stream().filter(this::isReachable).toList();
  }

  @Override
  public void send(
      AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
    String acquirer = call.getAcquirer();
    AcquirerConnector connector = connectors.get(acquirer);
    if (connector == null) {
      // While a configuration change rolls out, a store can know an acquirer before this gateway.
      scheduler.execute(
          () -> onResult.accept(AcquirerResult.newBuilder().setStatus(Status.NOT_SENT).build()));
    } else if (call.hasAuthorize()) {
      long reference = call.getAuthorize().getOperation().getReference();
      connector.send(
          call,
          sendGuard,
          result -> {
            recordAuthorization(acquirer, reference, result);
            onResult.accept(result);
          });
    } else {
      connector.send(call, sendGuard, onResult);
    }
  }

  /** Counts the result of an authorization in routing and metrics, whichever node wrote it. */
  public void recordAuthorization(String acquirer, long reference, AcquirerResult result) {
    router.recordResult(acquirer, reference, result);
    Objects.requireNonNull(metrics.get(acquirer)).recordAuthorization(result);
  }

  /** Adds {@code delta} to the router's payments in flight that a relay writes. */
  public void addRelayedCount(String acquirer, int delta) {
    Objects.requireNonNull(connectors.get(acquirer)).addRelayedCount(delta);
  }

  @Override
  public long getRoundTripNanos(String acquirer) {
    AcquirerConnector connector = connectors.get(acquirer);
    return connector == null ? 0 : connector.getRoundTripNanos();
  }

  @Override
  public boolean hasSpareStreams(String acquirer, int extraCount) {
    AcquirerConnector connector = connectors.get(acquirer);
    return connector != null
        && connector.acceptsPayment(router.getInFlightCount(acquirer) + extraCount);
  }

  @Override
  public void setLateResultHandler(LateResultHandler handler) {
    lateResultHandler = handler;
  }

  /** Closes every connection. Open calls end as UNKNOWN. */
  @Override
  public void close() {
    metricsTimer.cancel();
    router.close();
    connectors.values().forEach(AcquirerConnector::close);
  }

  private void sampleState() {
    connectors.forEach(
        (acquirer, connector) -> router.updateRoundTrip(acquirer, connector.getRoundTripNanos()));
    publishMetrics();
  }

  private void publishMetrics() {
    metrics.forEach((acquirer, contribution) ->
        contribution.updateState(
            isReachable(acquirer), health.getState(acquirer), router.getInFlightCount(acquirer)));
  }

  @Override
  public boolean isReachable(String acquirer) {
    AcquirerConnector connector = connectors.get(acquirer);
    return connector != null && connector.isReachable();
  }

  private boolean acceptsPayment(String acquirer) {
    return hasSpareStreams(acquirer, 0);
  }

  private void deliverLate(String acquirer, long reference, AcquirerResult result) {
    router.recordLateResult(acquirer, reference, result);
    lateResultHandler.handleLateResult(acquirer, reference, result);
  }
}
