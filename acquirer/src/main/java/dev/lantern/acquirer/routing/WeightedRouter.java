package dev.lantern.acquirer.routing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Draws an acquirer from those that are reachable, not draining and under their in-flight cap. Of
 * those it prefers the ones that do not decline everything. Deterministic, given the scheduler.
 *
 * <p>Errors, latency and payments in doubt lower an acquirer's weight, but never exclude it: a
 * payment that may fail is better than a certain refusal, and the cap bounds those in doubt.
 */
public final class WeightedRouter implements AcquirerRouter, AutoCloseable {
  private record Route(
      String name,
      int weight,
      AcquirerHealth.Tracker health,
      DeclineMonitor declines,
      RecoveryBudget budget) {}

  private final Scheduler scheduler;
  private final Predicate<String> isReachable;
  private final List<Route> routes;
  private final Map<String, Route> routesByName = new HashMap<>();
  private final RunLength runLength;
  private final Cancellable evaluationTimer;
  private @Nullable Route runRoute;
  private int remainingRunCount;

  /**
   * Creates the router of one loop.
   *
   * @param siteLoopCount the number of gateway worker loops at this site, which share each cap
   */
  public WeightedRouter(
      Scheduler scheduler,
      List<AcquirerProfile> profiles,
      AcquirerHealth health,
      int siteLoopCount,
      Predicate<String> isReachable) {
    this.scheduler = scheduler;
    this.isReachable = isReachable;
    this.runLength = new RunLength(scheduler.getMonotonicNanos());
    this.routes =
        profiles.stream()
            .map(profile ->
                new Route(
                    profile.name(),
                    profile.weight(),
                    health.getTracker(profile.name()),
                    new DeclineMonitor(),
                    new RecoveryBudget(profile, siteLoopCount)))
            .toList();
    routes.forEach(route -> routesByName.put(route.name(), route));
    this.evaluationTimer =
        scheduler.schedulePeriodically(
            AcquirerHealth.EVALUATION_PERIOD_NANOS,
            () -> health.evaluateResults(scheduler.getMonotonicNanos()));
  }

  @Override
  public @Nullable String reserveAcquirer(Predicate<String> isDraining) {
    long nowNanos = scheduler.getMonotonicNanos();
    Route route = selectRoute(isDraining, nowNanos);
    if (route == null) {
      return null;
    }
    route.budget().reserveSlot();
    route.declines().recordPayment(nowNanos);
    return route.name();
  }

  @Override
  public void releaseAcquirer(String acquirer) {
    getRoute(acquirer).budget().releaseSlot();
  }

  @Override
  public void cancelReservation(String acquirer) {
    Route route = getRoute(acquirer);
    route.budget().releaseSlot();
    route.declines().cancelPayment(scheduler.getMonotonicNanos());
  }

  /** Takes account of how an authorization ended. NOT_SENT says nothing about the acquirer. */
  public void recordResult(String acquirer, long reference, AcquirerResult result) {
    Status status = result.getStatus();
    if (status == Status.NOT_SENT) {
      return;
    }
    Route route = getRoute(acquirer);
    boolean isDecided = status == Status.APPROVED || status == Status.DECLINED;
    route.health().recordResult(isDecided);
    if (isDecided) {
      route.health().recordLatency(result.getDurationMicros());
      route.declines().recordDecision(status == Status.APPROVED);
    } else if (status != Status.REJECTED && !CallResults.isPostponed(status)) {
      route.budget().recordInDoubt(reference, scheduler.getMonotonicNanos());
    }
  }

  /** Takes account of a decision that no call waited for. It needs no inquiry any more. */
  public void recordLateResult(String acquirer, long reference, AcquirerResult result) {
    Route route = getRoute(acquirer);
    route.budget().recordLateDecision(reference);
    if (result.getDurationMicros() > 0) {
      route.health().recordLatency(result.getDurationMicros());
    }
  }

  /** Lowers the cap of a distant acquirer, whose inquiries and voids are sent more slowly. */
  public void updateRoundTrip(String acquirer, long roundTripNanos) {
    getRoute(acquirer).budget().updateRoundTrip(roundTripNanos);
  }

  @Override
  public void close() {
    evaluationTimer.cancel();
  }

  public int getInFlightCount(String acquirer) {
    return getRoute(acquirer).budget().getInFlightCount();
  }

  /** Continues the current run while its route is usable. A probe has none. */
  private @Nullable Route selectRoute(Predicate<String> isDraining, long nowNanos) {
    int maxRunLength = runLength.recordPayment(nowNanos);
    if (runRoute != null
        && remainingRunCount-- > 0
        && !runRoute.declines().isDeclining()
        && isAvailable(runRoute, isDraining, nowNanos)) {
      return runRoute;
    }
    Predicate<Route> isAvailable = route -> isAvailable(route, isDraining, nowNanos);
    drawRun(isAvailable.and(route -> route.declines().permitsPayment(nowNanos)), maxRunLength);
    if (runRoute == null) {
      drawRun(isAvailable, maxRunLength);
    }
    return runRoute;
  }

  private boolean isAvailable(Route route, Predicate<String> isDraining, long nowNanos) {
    return isReachable.test(route.name())
        && !isDraining.test(route.name())
        && route.budget().hasFreeSlot(nowNanos);
  }

  /**
   * Weighted reservoir sampling, which tests each route once. A degraded route gets shorter runs
   * before it gets fewer, so that its failures do not come in bursts.
   */
  private void drawRun(Predicate<Route> isEligible, int maxRunLength) {
    runRoute = null;
    double totalWeight = 0;
    for (Route route : routes) {
      if (route.weight() > 0 && isEligible.test(route)) {
        double factor = route.health().getState().weight() * route.budget().getShareNotInDoubt();
        int length = (int) Math.ceil(factor * maxRunLength);
        double weight = route.weight() * factor / length;
        totalWeight += weight;
        if (scheduler.getRandom().nextDouble(totalWeight) < weight) {
          runRoute = route;
          remainingRunCount = length - 1;
        }
      }
    }
  }

  private Route getRoute(String acquirer) {
    Route route = routesByName.get(acquirer);
    if (route == null) {
      throw new IllegalArgumentException("acquirer=" + acquirer + " is not in the configuration");
    }
    return route;
  }
}
