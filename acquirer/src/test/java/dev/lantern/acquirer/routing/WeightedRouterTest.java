package dev.lantern.acquirer.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.acquirer.TestProfiles;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.resolution.RateLimitedSender;
import dev.lantern.replication.proto.RoutingRule;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class WeightedRouterTest {
  /** Each of 2 loops resolves 1 / (1/20 + 1/20) / 2 = 5 a second, for 540 s - 40 s of lag. */
  private static final int CAP = 2_500;

  /** 12,000 payments a second that each take 2 s. */
  private static final int PEAK_IN_FLIGHT_COUNT = 24_000;

  private static final int UNKNOWN_MERCHANT = 99;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Set<String> unreachable = new HashSet<>();
  private final Set<String> draining = new HashSet<>();
  private final WeightedRouter router =
      createRouter(
          "gateway",
          List.of(createProfile("x", 3), createProfile("y", 1), createProfile("unused", 0)),
          2);
  private long lastReference;

  @Test
  void routesByWeight() {
    List<String> choices = reserveAcquirers(2_000);

    assertThat(Collections.frequency(choices, "x")).isBetween(1_420, 1_580);
    assertThat(choices).containsOnly("x", "y");
  }

  @Test
  void keepsTheWeightsWhenABusyLoopRoutesInRuns() {
    List<String> choices = routePayments(200_000, 2_000);

    long changeCount =
        IntStream.range(1, choices.size())
            .filter(index -> !choices.get(index).equals(choices.get(index - 1)))
            .count();
    assertThat(Collections.frequency(choices, "x")).isBetween(147_000, 153_000);
    // One draw for 16 payments, of which 2 * 3/4 * 1/4 select the other acquirer.
    assertThat(changeCount).isBetween(4_400L, 5_000L);
  }

  @Test
  void appliesAnOperatorsWeightAndMaintenanceToTheNextPayment() {
    routePayments(2_000, 10_000);
    RoutingRule maintenance =
        RoutingRule.newBuilder().setAcquirer("x").setIsInMaintenance(true).build();

    router.updateRules(
        List.of(maintenance, RoutingRule.newBuilder().setAcquirer("unused").setWeight(3).build()));

    List<String> choices = routePayments(4_000, 100);
    assertThat(choices).containsOnly("y", "unused");
    assertThat(Collections.frequency(choices, "unused")).isBetween(2_850, 3_150);
    router.updateRules(List.of());
    assertThat(routePayments(200, 100)).containsOnly("x", "y");
  }

  @Test
  void routesOnlyEligiblePayments() {
    RoutingRule.Builder first = RoutingRule.newBuilder().setAcquirer("x");
    first.getCurrenciesBuilder().addValues("usd");
    first.getBrandsBuilder().addValues("amex").setIsExclusion(true);
    RoutingRule.Builder second = RoutingRule.newBuilder().setAcquirer("y");
    second.getMerchantsBuilder().addValues(MerchantIds.formatId(7)).setIsExclusion(true);
    router.updateRules(List.of(first.build(), second.build()));

    assertThat(listChoices(1, "usd", "visa")).containsOnly("x", "y");
    assertThat(listChoices(1, "eur", "visa")).containsOnly("y");
    assertThat(listChoices(1, "usd", "amex")).containsOnly("y");
    assertThat(listChoices(7, "usd", "visa")).containsOnly("x");
    assertThat(listChoices(7, "eur", "visa")).containsOnlyNulls();
    assertThat(listChoices(UNKNOWN_MERCHANT, "usd", "visa")).containsOnlyNulls();
    assertThat(router.hasEligibleAcquirer(createSale(7, "eur", "visa"))).isFalse();
    unreachable.add("y");
    assertThat(router.hasEligibleAcquirer(createSale(1, "eur", "visa"))).isTrue();
  }

  @Test
  void keepsTheWeightsWhileSomePaymentsHaveOneRoute() {
    RoutingRule.Builder rule = RoutingRule.newBuilder().setAcquirer("x");
    rule.getCurrenciesBuilder().addValues("usd");
    router.updateRules(List.of(rule.build()));
    List<String> choices = new ArrayList<>();

    for (int round = 0; round < 20_000; round++) {
      router.releaseAcquirer(
          Objects.requireNonNull(router.reserveAcquirer(createSale(1, "eur", "visa"), _ -> false)));
      choices.addAll(routePayments(2, 2_000));
    }

    assertThat(Collections.frequency(choices, "x")).isBetween(28_500, 31_500);
  }

  @Test
  void endsARunAtADrain() {
    routePayments(2_000, 10_000);
    draining.add("y");
    assertThat(routePayments(2, 10_000)).containsOnly("x");
    draining.clear();
    draining.add("x");
    assertThat(routePayments(2, 10_000)).containsOnly("y");
  }

  @Test
  void prefersAnotherAcquirerToOneThatDeclinesEverything() {
    recordResults("x", Status.DECLINED, 1_000);
    recordResults("y", Status.APPROVED, 1_000);

    assertThat(Collections.frequency(reserveAcquirers(1_000), "x")).isLessThan(500);
  }

  @Test
  void probesADecliningAcquirerUntilItApproves() {
    recordResults("x", Status.DECLINED, 100);
    world.runFor(SECONDS.toNanos(1));
    assertThat(reserveAcquirers(100)).containsOnlyOnce("x");

    recordResults("x", Status.APPROVED, 1);

    assertThat(Collections.frequency(reserveAcquirers(100), "x")).isGreaterThan(50);
  }

  @Test
  void refusesNoPaymentWhenEveryAcquirerDeclines() {
    recordResults("x", Status.DECLINED, 100);
    recordResults("y", Status.DECLINED, 100);

    assertThat(reserveAcquirers(100)).hasSize(100).containsOnly("x", "y");
  }

  @Test
  void repeatsAProbeThatARetryReserved() {
    recordResults("x", Status.DECLINED, 100);
    world.runFor(SECONDS.toNanos(1));
    assertThat(reserveAcquirers(100)).containsOnlyOnce("x");

    router.cancelReservation("x");

    assertThat(reserveAcquirers(100)).containsOnlyOnce("x");
  }

  @Test
  void skipsUnreachableAndDrainingAcquirers() {
    unreachable.add("x");
    assertThat(reserveAcquirers(50)).hasSize(50).containsOnly("y");

    draining.add("y");
    assertThat(reserveAcquirers(1)).isEmpty();
  }

  @Test
  void capsPaymentsInFlightAtEachAcquirer() {
    assertThat(reserveAcquirers(3 * CAP)).hasSize(2 * CAP);

    router.releaseAcquirer("y");

    assertThat(reserveAcquirers(2)).containsExactly("y");
  }

  @Test
  void countsPaymentsInDoubtUntilTheyCanBeResolved() {
    unreachable.add("y");
    for (String acquirer : reserveAcquirers(CAP)) {
      recordResult(router, acquirer, Status.UNKNOWN);
      router.releaseAcquirer(acquirer);
    }
    assertThat(reserveAcquirers(1)).isEmpty();

    world.runFor(SECONDS.toNanos(10));

    assertThat(reserveAcquirers(CAP)).hasSizeBetween(49, 50);
  }

  @Test
  void freesASlotOnceForALateResponse() {
    unreachable.add("y");
    recordResults("x", Status.UNKNOWN, CAP);
    world.runFor(MILLISECONDS.toNanos(2_100));
    assertThat(reserveAcquirers(CAP)).hasSize(10);

    // The first ten have left already, and the last reference was never in doubt.
    for (long reference : new long[] {1, 10, 11, 11, CAP, CAP + 1}) {
      router.recordLateResult("x", reference, createResult(Status.APPROVED));
    }

    assertThat(reserveAcquirers(CAP)).hasSize(2);
  }

  @Test
  void prefersAnAcquirerWithFewerPaymentsInDoubt() {
    recordResults("x", Status.UNKNOWN, 2 * CAP / 3);

    assertThat(Collections.frequency(reserveAcquirers(1_000), "x")).isBetween(450, 550);
  }

  @Test
  void ignoresCallsThatWereNotSent() {
    recordResults("x", Status.NOT_SENT, 1_000);
    recordResults("y", Status.APPROVED, 1_000);
    world.runFor(MILLISECONDS.toNanos(200));

    assertThat(Collections.frequency(reserveAcquirers(2_000), "x")).isBetween(1_420, 1_580);
  }

  @Test
  void admitsNoMoreThanADistantAcquirerIsAskedAboutBeforeTheDecisionTimeout() {
    long roundTripNanos = MILLISECONDS.toNanos(200);
    Recovery limits = new Recovery(500, 5_000, 8_000, ReversalKey.REFERENCE, 0, false);
    WeightedRouter site =
        createRouter("site", List.of(TestProfiles.createProfile("x", 1, limits)), 1);

    site.updateRoundTrip("x", roundTripNanos);

    assertThat(
            reserveAcquirers(site, 250_000).size()
                * RateLimitedSender.computeIntervalNanos(500, roundTripNanos))
        .isBetween(SECONDS.toNanos(400), SECONDS.toNanos(420));
  }

  @Test
  void hasRoomForThePeak30SecondsAfterFiveTakeovers() {
    assertThat(countFreeSlotsAfterTakeovers(5)).isEqualTo(PEAK_IN_FLIGHT_COUNT);
  }

  @Test
  @ExpectedToFail("5.3: takeovers put payments in doubt faster than inquiries resolve them")
  void hasRoomForThePeak30SecondsAfterTwelveTakeovers() {
    assertThat(countFreeSlotsAfterTakeovers(12)).isEqualTo(PEAK_IN_FLIGHT_COUNT);
  }

  /** Every 15 s, all payments in flight go in doubt. The limits are the six simulators' sums. */
  private int countFreeSlotsAfterTakeovers(int takeoverCount) {
    Recovery limits = new Recovery(500, 850, 8_000, ReversalKey.REFERENCE, 0, false);
    WeightedRouter site =
        createRouter("site", List.of(TestProfiles.createProfile("x", 1, limits)), 1);
    for (int index = 0; index < takeoverCount; index++) {
      for (String acquirer : reserveAcquirers(site, PEAK_IN_FLIGHT_COUNT)) {
        recordResult(site, acquirer, Status.UNKNOWN);
        site.releaseAcquirer(acquirer);
      }
      world.runFor(SECONDS.toNanos(15));
    }
    world.runFor(SECONDS.toNanos(15));
    return reserveAcquirers(site, PEAK_IN_FLIGHT_COUNT).size();
  }

  private List<String> routePayments(int count, int ratePerSecond) {
    List<String> choices = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      choices.addAll(reserveAcquirers(1));
      router.releaseAcquirer(choices.getLast());
      world.runFor(SECONDS.toNanos(1) / ratePerSecond);
    }
    return choices;
  }

  private void recordResults(String acquirer, Status status, int count) {
    for (int index = 0; index < count; index++) {
      recordResult(router, acquirer, status);
    }
  }

  private void recordResult(WeightedRouter target, String acquirer, Status status) {
    target.recordResult(acquirer, ++lastReference, createResult(status));
  }

  private static AcquirerResult createResult(Status status) {
    return AcquirerResult.newBuilder().setStatus(status).build();
  }

  private WeightedRouter createRouter(String node, List<AcquirerProfile> profiles, int loopCount) {
    Scheduler scheduler = world.startProcess(node);
    return new WeightedRouter(
        scheduler,
        profiles,
        new AcquirerHealth(profiles, scheduler.getMonotonicNanos()),
        loopCount,
        name -> !unreachable.contains(name),
        (name, payment) -> payment.merchant() != UNKNOWN_MERCHANT);
  }

  private List<String> reserveAcquirers(int attemptCount) {
    return reserveAcquirers(router, attemptCount);
  }

  /** Returns the reservations that succeeded. */
  private List<String> reserveAcquirers(WeightedRouter source, int attemptCount) {
    List<String> choices = new ArrayList<>();
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      String acquirer = source.reserveAcquirer(draining::contains);
      if (acquirer != null) {
        choices.add(acquirer);
      }
    }
    return choices;
  }

  private List<String> listChoices(int merchant, String currency, String brand) {
    return Stream.generate(
            () -> router.reserveAcquirer(createSale(merchant, currency, brand), _ -> false))
        .limit(50)
        .toList();
  }

  private static PaymentTraits createSale(int merchant, String currency, String brand) {
    return new PaymentTraits(PaymentTraits.Kind.SALE, merchant, currency, brand);
  }

  private static AcquirerProfile createProfile(String name, int weight) {
    return TestProfiles.createProfile(
        name, weight, new Recovery(20, 20, 38_000, ReversalKey.REFERENCE, 0, false));
  }
}
