package dev.lantern.acquirer.routing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Draws an acquirer by weight from those that are reachable, not draining, under their in-flight
 * cap and not behind an open circuit breaker. Of those it prefers the ones that do not decline
 * everything. Deterministic, given the scheduler.
 *
 * <p>If only open breakers remain, they are ignored: a payment that may go in doubt is better than
 * a certain refusal, and the cap still bounds how many do.
 */
public final class WeightedRouter implements AcquirerRouter {
  private record Route(
      String name,
      int weight,
      CircuitBreaker breaker,
      DeclineMonitor declines,
      RecoveryBudget budget) {}

  private final Scheduler scheduler;
  private final Predicate<String> isReachable;
  private final List<Route> routes;
  private final Map<String, Route> routesByName = new HashMap<>();
  private final RunLength runLength;
  private @Nullable Route runRoute;
  private int runCount;

  /**
   * Creates the router of one loop.
   *
   * @param siteLoopCount the number of gateway worker loops at this site, which share each cap
   */
  public WeightedRouter(
      Scheduler scheduler,
      List<AcquirerProfile> profiles,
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
                    new CircuitBreaker(),
                    new DeclineMonitor(),
                    new RecoveryBudget(profile, siteLoopCount)))
            .toList();
    routes.forEach(route -> routesByName.put(route.name(), route));
  }

  @Override
  public @Nullable String reserveAcquirer(Predicate<String> isDraining) {
    long nowNanos = scheduler.getMonotonicNanos();
    Route route = selectRoute(isDraining, nowNanos);
    if (route == null) {
      return null;
    }
    route.budget().reserveSlot();
    route.breaker().recordPayment(nowNanos);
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
    long nowNanos = scheduler.getMonotonicNanos();
    route.budget().releaseSlot();
    route.breaker().cancelPayment(nowNanos);
    route.declines().cancelPayment(nowNanos);
  }

  /** Takes account of how an authorization ended. NOT_SENT says nothing about the acquirer. */
  public void recordResult(String acquirer, Status status) {
    if (status == Status.NOT_SENT) {
      return;
    }
    Route route = getRoute(acquirer);
    boolean isFailure = status != Status.APPROVED && status != Status.DECLINED;
    route.breaker().recordResult(isFailure);
    if (!isFailure) {
      route.declines().recordDecision(status == Status.APPROVED);
    }
    if (isFailure && status != Status.REJECTED && !CallResults.isPostponed(status)) {
      route.budget().recordInDoubt(scheduler.getMonotonicNanos());
    }
  }

  /** Lowers the cap of a distant acquirer, whose inquiries and voids are sent more slowly. */
  public void updateRoundTrip(String acquirer, long roundTripNanos) {
    getRoute(acquirer).budget().updateRoundTrip(roundTripNanos);
  }

  public boolean isCircuitOpen(String acquirer) {
    return getRoute(acquirer).breaker().isOpen();
  }

  public int getInFlightCount(String acquirer) {
    return getRoute(acquirer).budget().getInFlightCount();
  }

  /** Continues the current run while its route is usable. A probe has none. */
  private @Nullable Route selectRoute(Predicate<String> isDraining, long nowNanos) {
    int maxRunLength = runLength.recordPayment(nowNanos);
    if (runRoute != null
        && ++runCount <= maxRunLength
        && !runRoute.breaker().isOpen()
        && !runRoute.declines().isDeclining()
        && isAvailable(runRoute, isDraining, nowNanos)) {
      return runRoute;
    }
    runCount = 1;
    Predicate<Route> isPermitted =
        route ->
            isAvailable(route, isDraining, nowNanos) && route.breaker().permitsPayment(nowNanos);
    runRoute =
        drawRoute(route -> route.declines().permitsPayment(nowNanos) && isPermitted.test(route));
    if (runRoute == null) {
      runRoute = drawRoute(isPermitted);
    }
    if (runRoute == null) {
      runRoute = drawRoute(route -> isAvailable(route, isDraining, nowNanos));
    }
    return runRoute;
  }

  private boolean isAvailable(Route route, Predicate<String> isDraining, long nowNanos) {
    return isReachable.test(route.name())
        && !isDraining.test(route.name())
        && route.budget().hasFreeSlot(nowNanos);
  }

  /** Weighted reservoir sampling, which tests each route once. */
  private @Nullable Route drawRoute(Predicate<Route> isEligible) {
    Route chosen = null;
    long totalWeight = 0;
    for (Route route : routes) {
      if (route.weight() > 0 && isEligible.test(route)) {
        totalWeight += route.weight();
        if (scheduler.getRandom().nextLong(totalWeight) < route.weight()) {
          chosen = route;
        }
      }
    }
    return chosen;
  }

  private Route getRoute(String acquirer) {
    Route route = routesByName.get(acquirer);
    if (route == null) {
      throw new IllegalArgumentException("acquirer=" + acquirer + " is not in the configuration");
    }
    return route;
  }
}
