package dev.lantern.acquirer.routing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.replication.proto.RoutingRule;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Draws an acquirer from those that are eligible, reachable, not draining and under their in-flight
 * cap. Of those it prefers the ones that do not decline everything. Deterministic, given the
 * scheduler.
 *
 * <p>Errors, latency and payments in doubt lower an acquirer's weight, but never exclude it: a
 * payment that may fail is better than a certain refusal, and the cap bounds those in doubt.
 */
public final class WeightedRouter implements AcquirerRouter, AutoCloseable {
  /** Limits the memory of runs, whose number grows with the variety of eligibility. */
  private static final int MAX_RUN_COUNT = 256;

  private static final PaymentTraits ANY_PAYMENT =
      new PaymentTraits(PaymentTraits.Kind.SALE, 0, "", "");

  private record Route(
      AcquirerProfile profile,
      int index,
      AcquirerHealth.Tracker health,
      DeclineMonitor declines,
      RecoveryBudget budget) {
    String name() {
      return profile.name();
    }
  }

  /** Successive payments that are eligible for the same routes, and share one draw. */
  private static final class Run {
    private final BitSet eligibleRoutes;
    private final RunLength length;
    private @Nullable Route route;
    private int remainingCount;

    Run(BitSet eligibleRoutes, long nowNanos) {
      this.eligibleRoutes = eligibleRoutes;
      this.length = new RunLength(nowNanos);
    }
  }

  private final Scheduler scheduler;
  private final Predicate<String> isReachable;
  private final List<Route> routes;
  private final Map<String, Route> routesByName = new HashMap<>();
  private final BiPredicate<String, PaymentTraits> isSupported;
  private final Cancellable evaluationTimer;
  private final Map<BitSet, Run> runsByEligibleRoutes = new HashMap<>();
  private final BitSet eligibleRoutes = new BitSet();

  /** By the index of the route. */
  private List<Eligibility> eligibilities = List.of();

  private List<RoutingRule> rules = List.of();

  /**
   * Creates the router of one loop.
   *
   * @param siteLoopCount the number of gateway worker loops at this site, which share each cap
   * @param isSupported whether an acquirer's host has the message and knows the merchant
   */
  public WeightedRouter(
      Scheduler scheduler,
      List<AcquirerProfile> profiles,
      AcquirerHealth health,
      int siteLoopCount,
      Predicate<String> isReachable,
      BiPredicate<String, PaymentTraits> isSupported) {
    this.scheduler = scheduler;
    this.isReachable = isReachable;
    this.isSupported = isSupported;
    this.routes =
        profiles.stream()
            .map(profile ->
                new Route(
                    profile,
                    profiles.indexOf(profile),
                    health.getTracker(profile.name()),
                    new DeclineMonitor(),
                    new RecoveryBudget(profile, siteLoopCount)))
            .toList();
    routes.forEach(route -> routesByName.put(route.name(), route));
    applyRules();
    this.evaluationTimer =
        scheduler.schedulePeriodically(
            AcquirerHealth.EVALUATION_PERIOD_NANOS,
            () -> health.evaluateResults(scheduler.getMonotonicNanos()));
  }

  /** Takes the operators' rules of a new view. They apply from the next payment on. */
  public void updateRules(List<RoutingRule> newRules) {
    if (!newRules.equals(rules)) {
      rules = newRules;
      applyRules();
    }
  }

  @Override
  public boolean hasEligibleAcquirer(PaymentTraits payment) {
    return !findRun(payment).eligibleRoutes.isEmpty();
  }

  @Override
  public @Nullable String reserveAcquirer(Predicate<String> isDraining) {
    return reserveAcquirer(ANY_PAYMENT, isDraining);
  }

  @Override
  public @Nullable String reserveAcquirer(PaymentTraits payment, Predicate<String> isDraining) {
    long nowNanos = scheduler.getMonotonicNanos();
    Route route = selectRoute(findRun(payment), isDraining, nowNanos);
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
      recordInDoubt(acquirer, reference);
    }
  }

  /** Counts a payment in doubt against the cap of {@code acquirer}, but not against its health. */
  public void recordInDoubt(String acquirer, long reference) {
    getRoute(acquirer).budget().recordInDoubt(reference, scheduler.getMonotonicNanos());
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

  private void applyRules() {
    Map<String, RoutingRule> rulesByName = new HashMap<>();
    rules.forEach(rule -> rulesByName.put(rule.getAcquirer(), rule));
    eligibilities =
        routes.stream()
            .map(route ->
                Eligibility.ofRule(
                    route.profile(),
                    rulesByName.getOrDefault(route.name(), RoutingRule.getDefaultInstance())))
            .toList();
    double totalWeight = Math.max(1, eligibilities.stream().mapToLong(Eligibility::weight).sum());
    routes.forEach(route ->
        route.health().setWeightShare(eligibilities.get(route.index()).weight() / totalWeight));
  }

  /** One run for all payments would let those with few routes choose for the others. */
  private Run findRun(PaymentTraits payment) {
    for (Route route : routes) {
      eligibleRoutes.set(
          route.index(),
          eligibilities.get(route.index()).admitsPayment(payment)
              && isSupported.test(route.name(), payment));
    }
    Run run = runsByEligibleRoutes.get(eligibleRoutes);
    if (run == null) {
      if (runsByEligibleRoutes.size() == MAX_RUN_COUNT) {
        runsByEligibleRoutes.clear();
      }
      run = new Run((BitSet) eligibleRoutes.clone(), scheduler.getMonotonicNanos());
      runsByEligibleRoutes.put(run.eligibleRoutes, run);
    }
    return run;
  }

  /** Continues {@code run} while its route is usable. A probe has none. */
  private @Nullable Route selectRoute(Run run, Predicate<String> isDraining, long nowNanos) {
    int maxRunLength = run.length.recordPayment(nowNanos);
    if (run.route != null
        && run.remainingCount-- > 0
        && !run.route.declines().isDeclining()
        && isAvailable(run.route, isDraining, nowNanos)) {
      return run.route;
    }
    Predicate<Route> isAvailable = route -> isAvailable(route, isDraining, nowNanos);
    drawRun(run, isAvailable.and(route -> route.declines().permitsPayment(nowNanos)), maxRunLength);
    if (run.route == null) {
      drawRun(run, isAvailable, maxRunLength);
    }
    return run.route;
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
  private void drawRun(Run run, Predicate<Route> isUsable, int maxRunLength) {
    run.route = null;
    double totalWeight = 0;
    for (Route route : routes) {
      if (run.eligibleRoutes.get(route.index()) && isUsable.test(route)) {
        double factor = route.health().getState().weight() * route.budget().getShareNotInDoubt();
        int length = (int) Math.ceil(factor * maxRunLength);
        double weight = eligibilities.get(route.index()).weight() * factor / length;
        totalWeight += weight;
        if (scheduler.getRandom().nextDouble(totalWeight) < weight) {
          run.route = route;
          run.remainingCount = length - 1;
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
