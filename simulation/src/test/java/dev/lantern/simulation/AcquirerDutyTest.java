package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery and settlement while one of a site's two gateways has lost a link. */
class AcquirerDutyTest {
  @ParameterizedTest
  @ValueSource(strings = {"a-gateway-2", "a-gateway-1"})
  void resolvesPaymentsWhileOneGatewayLacksItsAcquirerLink(String cutGateway) {
    SettlementFixture fixture = createFixture(AcquirerContract.E, Duration.ofMinutes(20));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(40);
    fixture.cluster.getAcquirerLinks().addCut(node -> node.name().equals(cutGateway), false);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);

    RecoveryScenarios.runPastCutoff(fixture);

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("a");
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a-gateway-2", "a-gateway-1"})
  void closesTheBatchWhileOneGatewayIsIsolatedFromAStore(String cutGateway) {
    SettlementFixture fixture = createFixture(AcquirerContract.B, Duration.ofMinutes(8));
    fixture.startPayments(40);
    fixture.runFor(Duration.ofSeconds(3));
    cutFromLeader(fixture, cutGateway);

    fixture.runUntilMs(fixture.cutoffMs);

    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isNotEmpty();
  }

  @Test
  void keepsTheInquiryLimitWhileTheDutyMovesAwayAndBack() {
    SettlementFixture fixture = createFixture(AcquirerContract.E, Duration.ofHours(12));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(3_000);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(12));

    Runnable healCut = cutFromLeader(fixture, "a-gateway-1");
    fixture.runFor(Duration.ofSeconds(5));
    assertThat(fixture.cluster.getView().getAcquirerExclusionsList()).hasSize(1);
    healCut.run();
    fixture.runFor(Duration.ofSeconds(35));
    assertThat(fixture.cluster.getView().getAcquirerExclusionsList()).isEmpty();
    fixture.waitUntilResolved(Duration.ofSeconds(40));

    assertThat(RecoveryScenarios.countMostCallsInASecond(fixture.getSentCalls(INQUIRE)))
        .isLessThanOrEqualTo(AcquirerContract.E.recovery.inquiriesPerSecond());
  }

  private static Runnable cutFromLeader(SettlementFixture fixture, String gateway) {
    Set<String> nodes =
        Set.of(gateway, fixture.cluster.getView().getShards(1).getLeader().getNode());
    return fixture
        .cluster
        .getNetwork()
        .addCut((from, to) -> nodes.contains(from.name()) && nodes.contains(to.name()));
  }

  private static SettlementFixture createFixture(AcquirerContract contract, Duration timeToCutoff) {
    return RecoveryScenarios.createFixture(
        contract,
        timeToCutoff,
        topology -> topology.getNodes(Role.GATEWAY, Location.A).size() == 2);
  }
}
