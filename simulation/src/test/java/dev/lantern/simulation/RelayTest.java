package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.RelayCall;
import dev.lantern.payments.proto.RelayResult;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.RelayMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments that go through relays (A1 to A4). */
class RelayTest {
  private static final int PAYMENT_COUNT = 40;

  @ParameterizedTest
  @CsvSource({"replication, 200", "settlement, 20", "edge, 60"})
  void keepsEveryInvariant(String kind, int scheduleCount) {
    Simulator simulator = new Simulator(Simulator.findRunner(kind));

    simulator.runSchedules(SimulatedCluster.FIRST_RELAY_SEED, scheduleCount);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 " + kind).isEmpty();
    assertThat(simulator.formatSummary()).contains("passed=" + scheduleCount);
  }

  @Nested
  class SingleFaults {
    private final SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, SimulatedCluster.FIRST_RELAY_SEED);
    private final List<RelayMachine> relays = fixture.cluster.getMachines(RelayMachine.class);

    @Test
    void keepsTheResponsesThroughTheLossOfTheActiveSite() {
      fixture.cluster.dropMessages(RelayResult.class::isInstance);
      fixture.startPayments(PAYMENT_COUNT);

      fixture.applyToSite(Location.A, Machine::losePower);
      fixture.runFor(Duration.ofSeconds(5));

      assertDecidedWithoutInquiry(PAYMENT_COUNT);
    }

    @Test
    void keepsTheResponsesThroughTheLossOfTheirGateway() {
      fixture.startPayments(PAYMENT_COUNT);

      Machine gateway = fixture.getServingGateway();
      gateway.kill();
      gateway.start();
      fixture.runFor(Duration.ofSeconds(5));

      assertDecidedWithoutInquiry(PAYMENT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(classes = {RelayCall.class, RelayResult.class})
    void repeatsALostMessage(Class<? extends Message> type) {
      fixture.cluster.dropMessages(type::isInstance);
      submitPayments();
      fixture.cluster.dropMessages(_ -> false);
      fixture.runFor(Duration.ofSeconds(5));

      assertThat(fixture.results).hasSize(PAYMENT_COUNT);
      assertDecidedWithoutInquiry(PAYMENT_COUNT);
    }

    @Test
    void failsWithoutAnInquiryThePaymentsThatNeverLeftTheLostSite() {
      fixture.cluster.dropMessages(RelayCall.class::isInstance);
      submitPayments();

      fixture.applyToSite(Location.A, Machine::losePower);
      fixture.runFor(Duration.ofSeconds(5));

      assertThat(fixture.readOutcomes()).containsOnly(Outcome.NOT_SENT);
      assertThat(fixture.getSentCalls(AUTHORIZE)).isEmpty();
      assertThat(fixture.getSentCalls(INQUIRE)).isEmpty();
    }

    @Test
    void acceptsNoProofFromARestartedRelay() {
      fixture.cluster.dropMessages(RelayResult.class::isInstance);
      fixture.startPayments(PAYMENT_COUNT);

      relays.forEach(Machine::kill);
      relays.forEach(Machine::start);
      fixture.runFor(Duration.ofSeconds(3));
      fixture.waitUntilResolved(Duration.ofMinutes(2));

      assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
      assertThat(fixture.getSentCalls(INQUIRE)).hasSizeGreaterThanOrEqualTo(PAYMENT_COUNT);
    }

    @Test
    void sendsDirectlyWhileNoRelayHasALease() {
      fixture
          .cluster
          .getNetwork()
          .addCut((from, to) -> from.role() == Role.RELAY && to.role() == Role.WITNESS);
      fixture.runFor(Duration.ofSeconds(2));

      fixture.startPayments(PAYMENT_COUNT);
      fixture.runFor(Duration.ofSeconds(3));

      assertDecidedWithoutInquiry(0);
    }

    @Test
    void sendsDirectlyWhileNoRelayRuns() {
      relays.forEach(Machine::kill);
      fixture.runFor(Duration.ofMillis(300));

      fixture.startPayments(PAYMENT_COUNT);
      fixture.runFor(Duration.ofSeconds(3));

      assertDecidedWithoutInquiry(0);
    }

    /** Returns once the intents are granted. */
    private void submitPayments() {
      for (int index = 0; index < PAYMENT_COUNT; index++) {
        fixture.submitPayment();
      }
      fixture.runFor(Duration.ofMillis(900));
    }

    private void assertDecidedWithoutInquiry(int expectedRelayedCount) {
      assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
      assertThat(fixture.getSentCalls(INQUIRE)).isEmpty();
      assertThat(fixture.cluster.getRelayChecker().getWriteCount()).isEqualTo(expectedRelayedCount);
    }
  }
}
