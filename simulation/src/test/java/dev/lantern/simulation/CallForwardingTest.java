package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.machine.GatewayMachine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Recovery and settlement at an acquirer that only another gateway reaches. */
class CallForwardingTest {
  private static final Duration TIME_TO_CUTOFF = Duration.ofMinutes(10);
  private static final Predicate<Topology.Node> IS_AT_SITE_A = it -> it.location() == Location.A;

  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void resolvesAndSettlesWhileOnlyTheStandbyReachesTheAcquirer(AcquirerContract contract) {
    SettlementFixture fixture = createFixture(contract);
    RecoveryScenarios.createDuplicatedSales(fixture);
    closeActiveLinks(fixture);

    checkCutoff(fixture);

    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isNotEmpty();
  }

  @Test
  void resolvesAndSettlesWhileEachSiteLacksAnotherAcquirer() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    createSalesInDoubt(fixture, 40);
    closeActiveLinks(fixture);
    ModelAcquirer other = fixture.cluster.getAcquirerLinks().getAcquirers().getLast();
    fixture.cluster.getAcquirerLinks().closeLinks(IS_AT_SITE_A.negate(), other);

    checkCutoff(fixture);
  }

  @Test
  void resolvesAndSettlesWhileTheActiveSitesLinkAnswersOnlyHeartbeats() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    createSalesInDoubt(fixture, 40);
    fixture.cluster.getAcquirerLinks().dropCalls(IS_AT_SITE_A);

    checkCutoff(fixture);
  }

  @Test
  void resolvesAndSettlesWhileOneGatewayLacksTheAcquirerAndItsPeerLacksALeader() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    createSalesInDoubt(fixture, 40);
    fixture
        .cluster
        .getAcquirerLinks()
        .closeLinks(node -> !node.name().equals("a-gateway-1"), fixture.acquirer);
    Set<String> nodes =
        Set.of("a-gateway-1", fixture.cluster.getView().getShards(1).getLeader().getNode());
    Runnable healCut =
        fixture
            .cluster
            .getNetwork()
            .addCut((from, to) -> nodes.contains(from.name()) && nodes.contains(to.name()));
    fixture.runUntilMs(fixture.cutoffMs);
    healCut.run();

    checkCutoff(fixture);
  }

  @Test
  void usesAnotherGatewayAfterTheForwarderDies() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    createSalesInDoubt(fixture, 1_000);
    closeActiveLinks(fixture);
    fixture.waitUntil(
        "inquiries are forwarded",
        () -> fixture.getSentCalls(INQUIRE).size() > 100,
        Duration.ofSeconds(10));
    findGateway(fixture, "b-gateway-1").kill();

    fixture.waitUntilResolved(Duration.ofSeconds(40));

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
  }

  @Test
  void keepsTheInquiryLimitWhileTheLinkFlapsAndTheForwarderStalls() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    createSalesInDoubt(fixture, 2_000);
    fixture.runFor(Duration.ofSeconds(10));
    GatewayMachine forwarder = findGateway(fixture, "b-gateway-1");
    for (int cycle = 0; cycle < 10; cycle++) {
      Runnable openLinks = closeActiveLinks(fixture);
      fixture.runFor(Duration.ofMillis(1_500));
      forwarder.setPaused(true);
      fixture.runFor(Duration.ofMillis(400));
      forwarder.setPaused(false);
      fixture.runFor(Duration.ofMillis(1_100));
      openLinks.run();
      fixture.runFor(Duration.ofMillis(100L * cycle));
    }

    fixture.waitUntilResolved(Duration.ofSeconds(30));

    assertThat(RecoveryScenarios.countMostCallsInASecond(fixture.getSentCalls(INQUIRE)))
        .isLessThanOrEqualTo(AcquirerContract.E.recovery.inquiriesPerSecond());
    assertThat(fixture.cluster.getView().getEpoch()).isEqualTo(1);
  }

  /** The cluster's checker reports a call that the standby writes twice, or after a second. */
  @Test
  void forwardsEachCallOnceAndInTimeOverANetworkThatDuplicatesAndDelays() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    createSalesInDoubt(fixture, 2_000);
    closeActiveLinks(fixture);
    fixture.cluster.getNetwork().setAnomalyProbability(0.03);

    fixture.waitUntilResolved(Duration.ofMinutes(2));

    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("a");
  }

  @Test
  void sendsARefundOnlyAfterTheLinkIsRepaired() {
    SettlementFixture fixture = createFixture(AcquirerContract.E);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(3));
    Runnable openLinks = closeActiveLinks(fixture);
    Operation sale = RecoveryScenarios.findApprovals(fixture, OperationKind.SALE).getFirst();
    fixture.submitOperation(RecoveryScenarios.createRefundRequest(sale, 50));
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(fixture.getSentCalls(REFUND)).isEmpty();

    openLinks.run();
    fixture.runFor(Duration.ofSeconds(40));

    fixture.readOutcomes();
    assertThat(RecoveryScenarios.findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
  }

  private static void checkCutoff(SettlementFixture fixture) {
    RecoveryScenarios.runPastCutoff(fixture);

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
    assertThat(RecoveryScenarios.countSettledStrays(fixture)).isZero();
    assertThat(fixture.cluster.getView().getEpoch()).isEqualTo(1);
    fixture.checkSettlement();
  }

  private static void createSalesInDoubt(SettlementFixture fixture, int count) {
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(count);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);
  }

  private static Runnable closeActiveLinks(SettlementFixture fixture) {
    return fixture.cluster.getAcquirerLinks().closeLinks(IS_AT_SITE_A, fixture.acquirer);
  }

  private static GatewayMachine findGateway(SettlementFixture fixture, String name) {
    return fixture.cluster.getMachines(GatewayMachine.class).stream()
        .filter(gateway -> gateway.getNode().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Each site has two gateways. The second acquirer gets no payment, and prevents a takeover. */
  private static SettlementFixture createFixture(AcquirerContract contract) {
    for (long seed = 1; ; seed++) {
      SettlementFixture fixture =
          new SettlementFixture(
              seed,
              TIME_TO_CUTOFF,
              cutoffTime ->
                  List.of(
                      contract.createProfile(cutoffTime, contract.recovery),
                      AcquirerContract.B.createUnusedProfile("y", cutoffTime)));
      if (fixture.cluster.getTopology().getNodes(Role.GATEWAY, Location.A).size() == 2) {
        return fixture;
      }
    }
  }
}
