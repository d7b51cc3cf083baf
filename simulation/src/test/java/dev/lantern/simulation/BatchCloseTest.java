package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_TRANSACTIONS;
import static dev.lantern.simulation.AcquirerContract.DRAIN_MARGIN_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.simulation.SettlementFixture.SentCall;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Reconciliation, submission and cutoffs in simulated time, judged by the acquirer's records. */
class BatchCloseTest {
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(5);

  /** When requests that the network held reach the acquirer. */
  enum Release {
    BEFORE_RECONCILIATION,
    DURING_RECONCILIATION,
    AFTER_SETTLEMENT
  }

  static Stream<Arguments> listContractsAndReleases() {
    return Stream.of(AcquirerContract.values())
        .flatMap(contract -> Stream.of(Release.values()).map(time -> Arguments.of(contract, time)));
  }

  @ParameterizedTest
  @MethodSource("listContractsAndReleases")
  void voidsRequestsThatArriveAfterTheirVoid(AcquirerContract contract, Release release) {
    SettlementFixture fixture = new SettlementFixture(contract, release.ordinal());
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    Runnable deliverRequests = holdRequestsOfSiteA(fixture);
    fixture.startPayments(30);
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofSeconds(6));
    fixture.waitUntilResolved(Duration.ofSeconds(90));
    assertThat(fixture.readOutcomes()).filteredOn(Outcome.VOIDED::equals).hasSize(30);

    if (release == Release.BEFORE_RECONCILIATION) {
      deliverRequests.run();
    } else if (release == Release.DURING_RECONCILIATION) {
      fixture.setCallListener(call -> {
        if (call.hasCloseBatch() && fixture.acquirer.getTransactions().size() == 20) {
          deliverRequests.run();
        }
      });
    }
    fixture.closeBatch();
    if (release == Release.AFTER_SETTLEMENT) {
      deliverRequests.run();
    }
    fixture.runFor(Duration.ofSeconds(65));
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions()).hasSize(50);
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @EnumSource
  void sendsNothingWhenAGatewayResumesAfterTheVoidOfItsIntents(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.startPayments(200);
    for (int i = 0; i < 200; i++) {
      fixture.submitPayment();
    }
    // The intents have left the gateway, and their grants wait in its socket.
    fixture.runFor(Duration.ofMillis(10));
    List<GatewayMachine> gateways =
        fixture.cluster.getMachines(GatewayMachine.class).stream()
            .filter(gateway -> gateway.getNode().location() == Location.A)
            .toList();
    gateways.forEach(gateway -> gateway.setPaused(true));
    fixture.runFor(Duration.ofSeconds(10));
    fixture.waitUntilResolved(Duration.ofSeconds(120));
    assertThat(fixture.readOutcomes()).filteredOn(Outcome.VOIDED::equals).hasSize(200);

    gateways.forEach(gateway -> gateway.setPaused(false));
    fixture.runFor(Duration.ofSeconds(5));
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions()).hasSize(200);
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @EnumSource(names = {"E", "F"})
  void settlesOneChargeOfEachDuplicatedRequest(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.acquirer.setMode(Mode.DUPLICATE_REQUESTS);
    fixture.startPayments(100);
    // Only reconciliation can find the copies whose responses are lost.
    fixture.runFor(Duration.ofMillis(700));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions()).hasSize(200);
    fixture.checkSettlement();
    assertThat(fixture.readExceptions())
        .isNotEmpty()
        .allMatch(exception -> exception.getRemedy() == Remedy.VOIDED && exception.getIsClosed());
  }

  /** Each run loses the site 45 ms later, which is less than one commit takes. */
  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void resumesACloseWhereverTheSiteStops(AcquirerContract contract) {
    boolean wasInterrupted = true;
    int runCount = 0;
    for (; wasInterrupted; runCount++) {
      SettlementFixture fixture = new SettlementFixture(contract, 3);
      fixture.startPayments(40);
      fixture.runFor(Duration.ofSeconds(75));
      fixture.startClose();
      fixture.runFor(Duration.ofMillis(45L * runCount));
      // What site a writes in its last moments arrives after site b has settled the batch.
      Runnable deliverRequests = holdRequestsOfSiteA(fixture);
      fixture.runFor(Duration.ofMillis(40));
      fixture.applyToSite(Location.A, machine -> machine.setPaused(true));
      wasInterrupted = !fixture.isCloseFinished();

      fixture.runFor(Duration.ofSeconds(8));
      fixture.waitUntil("site b settles", fixture::isCloseFinished, CLOSE_TIMEOUT);
      fixture.startPayments(10);
      fixture.applyToSite(Location.A, machine -> machine.setPaused(false));
      deliverRequests.run();
      fixture.runFor(Duration.ofSeconds(5));

      assertThat(fixture.readProgress().getState().getBatchId()).isEqualTo(2);
      fixture.closeBatch();
      fixture.checkSettlement();
      assertThat(fixture.readExceptions()).isEmpty();
    }
    assertThat(runCount).isGreaterThan(15);
  }

  @ParameterizedTest
  @CsvSource({
    "E, NORMAL, false",
    "D, NORMAL, false",
    "E, REJECT_RECOVERY, true",
    "F, NORMAL, true"
  })
  void meetsTheCutoffWithTenThousandPaymentsInDoubt(
      AcquirerContract contract, Mode firstMinute, boolean expectsVoids) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, Duration.ofMinutes(6));
    fixture.runUntilMs(fixture.cutoffMs - DRAIN_MARGIN_MS - 3_000);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(10_000);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(firstMinute);
    Runnable acceptLists =
        firstMinute == Mode.REJECT_RECOVERY
            ? LostHistoryTest.rejectCalls(fixture, LIST_TRANSACTIONS)
            : () -> {};
    fixture.runFor(Duration.ofMinutes(1));
    acceptLists.run();
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.runUntilMs(fixture.cutoffMs);
    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isNotEmpty();
    fixture.acquirer.runCutoff();
    fixture.runFor(Duration.ofSeconds(30));

    fixture.checkSettlement();
    assertThat(fixture.readOutcomes().contains(Outcome.VOIDED)).isEqualTo(expectsVoids);
  }

  @ParameterizedTest
  @CsvSource({"E, 0", "E, 5", "B, 5", "B, -5"})
  void followsTheAcquirersClockAtACutoff(AcquirerContract contract, int wallClockErrorHours) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, Duration.ofMinutes(8));
    long errorMs = Duration.ofHours(wallClockErrorHours).toMillis();
    fixture.setAllClockErrors(errorMs);
    long marginStartMs = fixture.cutoffMs - DRAIN_MARGIN_MS;

    while (fixture.getNowMs() < fixture.cutoffMs + 20_000) {
      fixture.submitPayment();
      fixture.runFor(Duration.ofSeconds(1));
    }

    assertThat(fixture.getSentCalls(CLOSE_BATCH))
        .singleElement()
        .satisfies(close -> assertThat(close.timeMs()).isBetween(marginStartMs, fixture.cutoffMs));
    List<Long> sendTimes = fixture.getSentCalls(AUTHORIZE).stream().map(SentCall::timeMs).toList();
    assertThat(sendTimes.getLast()).isGreaterThan(fixture.cutoffMs);
    assertThat(
            sendTimes.stream().noneMatch(ms -> ms > marginStartMs + 2_000 && ms < fixture.cutoffMs))
        .as("nothing is sent in the drain margin")
        .isEqualTo(contract.isHostCapture());
    fixture.readOutcomes();
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @EnumSource(names = {"A", "D"})
  void settlesOnceWhenTheResponseToTheCloseIsLost(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.startPayments(20);
    fixture.setCallListener(call -> {
      boolean isFirstClose = call.hasCloseBatch() && fixture.getSentCalls(CLOSE_BATCH).size() == 1;
      fixture.acquirer.setMode(isFirstClose ? Mode.DROP_RESPONSES : Mode.NORMAL);
    });

    fixture.closeBatch();

    assertThat(fixture.getSentCalls(CLOSE_BATCH)).hasSize(2);
    fixture.checkSettlement();
  }

  private static Runnable holdRequestsOfSiteA(SettlementFixture fixture) {
    return fixture.cluster.getAcquirerLinks().addCut(node -> node.location() == Location.A, true);
  }
}
