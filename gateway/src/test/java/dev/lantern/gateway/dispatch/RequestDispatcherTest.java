package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.testkit.SimulatedWorld;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestDispatcherTest {
  private static final String PAYMENT_ID =
      References.formatId("pi_", References.createReference(1, 1));
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("a", Role.GATEWAY, Location.A, 1),
              new Topology.Node("b1", Role.GATEWAY, Location.B, 1),
              new Topology.Node("b2", Role.GATEWAY, Location.B, 1)),
          1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway active = startGateway("a");
  private final SimulatedGateway standby = startGateway("b1");
  private final SimulatedGateway otherStandby = startGateway("b2");

  RequestDispatcherTest() {
    active.startServing(1);
    runFor(1_000);
  }

  @Test
  void aStandbyRefusesAtOnceAndClosesTheConnection() {
    standby.sendPayment();
    assertThat(standby.getStatuses()).containsExactly(503);

    runFor(100);
    assertThat(standby.submissionCount).isZero();
    assertThat(standby.connectionCloseCount).isEqualTo(1);
  }

  @Test
  void countsAPauseTowardsTheAgeOfTheRequestsThatFollowIt() {
    active.process.pause();
    runFor(900);
    active.process.resume();

    active.sendPayment();
    assertThat(active.submittedAgeNanos).isGreaterThanOrEqualTo(900_000_000);

    runFor(2_000);
    active.sendPayment();
    assertThat(active.submittedAgeNanos).isZero();
  }

  @Test
  void refusesAtOnceUntilTheMerchantsAreLoaded() {
    SimulatedGateway starting =
        new SimulatedGateway(world.startProcess("a"), TOPOLOGY, false, new MerchantDirectory());
    starting.startServing(1);

    starting.sendPayment();

    assertThat(starting.getStatuses()).containsExactly(503);
  }

  @Test
  void withholdsAnApprovalThatArrivesAfterTheLeaseEnded() {
    active.sendPayment();
    runFor(500);
    active.stopServing();
    runFor(1_000);

    assertThat(active.getStatuses()).containsExactly(503);
    assertThat(active.connectionCloseCount).isEqualTo(1);
  }

  @Test
  void refusesARequestInFlightAsSoonAsItIsDeposedAndOnlyOnce() {
    active.sendPayment();
    runFor(100);
    active.stopServing();
    assertThat(active.getStatuses()).containsExactly(503);

    active.startServing(1);
    runFor(1_000);
    assertThat(active.getStatuses()).containsExactly(503);
    assertThat(active.dispatcher.getUnansweredCount()).isZero();
  }

  @Test
  void withholdsAnApprovalAfterTheLeaseHasExpiredAlthoughTheModeLags() {
    active.sendPayment();
    runFor(500);
    active.lease.release();
    runFor(1_000);

    assertThat(active.getStatuses()).containsExactly(503);
  }

  @Test
  void startsNothingOnceTheLeaseHasExpiredAlthoughTheModeLags() {
    active.lease.release();
    active.sendPayment();
    runFor(100);
    active.dispatcher.updateMode(GatewayMode.STANDBY);

    assertThat(active.submissionCount).isZero();
    assertThat(active.getStatuses()).containsExactly(503);
  }

  @ParameterizedTest
  @CsvSource({
    "2031-01-01T23:59:58Z, 12, 200",
    "2031-01-02T00:00:00Z, 12, 503",
    "2031-01-02T00:00:59Z, 12, 503",
    "2031-01-02T00:01:00Z, 12, 402",
    "2031-01-02T00:00:00Z, 11, 402"
  })
  void refusesAnExpiredCardOnlyOnceNoEarlierAttemptCanCharge(
      Instant time, int expiryMonth, int expectedStatus) {
    active.process.setWallClockErrorMillis(time.toEpochMilli() - world.getWallClockMillis());

    active.sendPost(
        "/v1/payment_intents",
        "amount=50&currency=usd&confirm=true&payment_method_data[card][number]=4242424242424242"
            + "&payment_method_data[card][exp_year]=2030&payment_method_data[card][exp_month]="
            + expiryMonth);
    runFor(1_100);

    assertThat(active.getStatuses()).containsExactly(expectedStatus);
  }

  @Test
  void holdsABoundedNumberOfRequestsUntilTheEpochStarts() {
    standby.dispatcher.updateMode(GatewayMode.INCOMING);
    for (int count = 0; count <= SimulatedGateway.MAX_REQUEST_COUNT; count++) {
      standby.sendPayment();
    }
    runFor(2_000);
    assertThat(standby.getStatuses()).containsExactly(503);
    assertThat(standby.submissionCount).isZero();

    standby.startServing(2);
    runFor(2_000);
    assertThat(standby.getStatuses().stream().filter(status -> status == 200).count())
        .isEqualTo(SimulatedGateway.MAX_REQUEST_COUNT);
    assertThat(standby.dispatcher.getUnansweredCount()).isZero();
  }

  @Test
  void forwardsHeldRequestsToTheActiveSiteWhenATakeoverIsWithdrawn() {
    standby.dispatcher.updateMode(GatewayMode.INCOMING);
    standby.sendPayment();
    runFor(300);
    standby.dispatcher.updateMode(GatewayMode.STANDBY);
    runFor(1_200);

    assertThat(standby.getStatuses()).containsExactly(200);
    assertThat(active.submissionCount).isEqualTo(1);
    assertThat(standby.connectionCloseCount).isEqualTo(1);
  }

  @Test
  void anOutgoingGatewayForwardsWhatItHeldOnceDeposedAndRefusesLaterRequests() {
    active.dispatcher.updateMode(GatewayMode.OUTGOING);
    active.sendPayment();
    runFor(900);
    assertThat(active.responses).isEmpty();
    assertThat(active.connectionCloseCount).isEqualTo(1);

    active.stopServing();
    active.sendPayment();
    runFor(200);
    standby.startServing(2);
    otherStandby.startServing(2);
    runFor(1_200);

    assertThat(active.getStatuses()).containsExactly(503, 200);
    assertThat(active.submissionCount).isZero();
  }

  @Test
  void forwardsFromARetiredConnectionLongAfterASwitchoverUnlessTheWitnessesAreLost() {
    completeSwitchover();
    active.sendPayment();
    active.isConnectionRetired = true;
    active.sendPayment();
    runFor(1_200);
    active.reachesWitnesses = false;
    active.sendPayment();

    assertThat(active.getStatuses()).containsExactly(503, 200, 503);
    assertThat(active.submissionCount).isZero();
  }

  @Test
  void refusesOnceWhatItForwardedToAGatewayThatHasFrozen() {
    completeSwitchover();
    active.isConnectionRetired = true;
    active.sendPayment();
    active.sendPayment();
    runFor(500);
    standby.process.pause();
    runFor(2_600);
    assertThat(active.getStatuses()).containsExactly(200, 503);

    standby.process.resume();
    runFor(60_000);
    assertThat(active.getStatuses()).containsExactly(200, 503);
    assertThat(active.dispatcher.getUnansweredCount()).isZero();
  }

  @Test
  void doesNotTakeItsOwnPauseForTheSilenceOfTheOtherSite() {
    completeSwitchover();
    active.isConnectionRetired = true;
    active.sendPayment();
    // No probe is in flight then.
    runFor(250);
    active.process.pause();
    runFor(3_000);
    active.process.resume();
    runFor(100);

    assertThat(active.getStatuses()).containsExactly(200);
  }

  @Test
  void waitsForAGatewayThatAnswersEveryProbeLate() {
    completeSwitchover();
    active.isConnectionRetired = true;
    world.setLinkModel((_, _, _) -> new long[] {TimeUnit.MILLISECONDS.toNanos(600)});
    runFor(900);
    active.sendPayment();
    runFor(5_000);

    assertThat(active.getStatuses()).containsExactly(200);
  }

  @Test
  void aStoppingGatewayFinishesASlowForwardedRequestAndGetsNoMore() {
    active.dispatcher.updateMode(GatewayMode.DRAINING);
    active.sendPayment();
    active.sendPayment();
    standby.isStopping = true;
    runFor(10_000);
    active.sendPayment();
    active.sendPayment();
    standby.startServing(2);
    otherStandby.startServing(2);
    runFor(1_200);

    assertThat(active.getStatuses()).containsExactly(200, 200, 200, 200);
    assertThat(standby.submissionCount).isEqualTo(1);
  }

  @Test
  void anOutgoingGatewayWithoutWitnessesForwardsNothing() {
    standby.startServing(2);
    otherStandby.startServing(2);
    active.dispatcher.updateMode(GatewayMode.OUTGOING);
    active.sendPayment();
    active.reachesWitnesses = false;
    active.stopServing();

    assertThat(active.getStatuses()).containsExactly(503);
  }

  @Test
  void aTakeoverThatIsSoonWithdrawnCostsTheActiveSiteNoRequestAndNoConnection() {
    active.sendPayment();
    active.dispatcher.updateMode(GatewayMode.OUTGOING);
    active.sendPayment();
    runFor(150);
    active.dispatcher.updateMode(GatewayMode.SERVING);
    runFor(1_200);

    assertThat(active.getStatuses()).containsExactly(200, 200);
    assertThat(active.submissionCount).isEqualTo(2);
    assertThat(active.connectionCloseCount).isZero();
  }

  @Test
  void refusesAHeldRequestAfterFiveSeconds() {
    standby.dispatcher.updateMode(GatewayMode.INCOMING);
    standby.sendPayment();

    runFor(4_900);
    assertThat(standby.responses).isEmpty();
    runFor(200);
    assertThat(standby.getStatuses()).containsExactly(503);
  }

  @Test
  void aSwitchoverFailsNoRequestAndAvoidsADeadGateway() {
    otherStandby.process.kill();
    runFor(2_000);
    world.setLinkModel((_, _, message) -> {
      assertThat(message.toByteString().toString(ISO_8859_1)).doesNotContain("sk_test");
      return new long[] {TimeUnit.MILLISECONDS.toNanos(30)};
    });
    active.sendPayment();
    active.dispatcher.updateMode(GatewayMode.DRAINING);
    active.sendPayment();
    active.sendPayment();
    runFor(6_000);
    active.stopServing();
    standby.startServing(2);
    runFor(2_000);
    active.sendPayment();
    runFor(1_100);

    assertThat(active.getStatuses()).containsExactly(200, 200, 200, 200);
    assertThat(active.submissionCount).isEqualTo(1);
    assertThat(String.join(" ", active.responses.getLast().getHeaderNamesAndValues()))
        .containsOnlyOnce("lantern-site")
        .contains("lantern-site b lantern-epoch 2", "idempotency-key key");
    active.sendPayment();
    assertThat(active.getStatuses()).endsWith(503);
  }

  @Test
  void refusesTestTokensInLiveMode() {
    SimulatedGateway live = new SimulatedGateway(world.startProcess("a"), TOPOLOGY, true);
    live.startServing(1);
    live.sendPayment();
    runFor(100);

    assertThat(live.getStatuses()).containsExactly(400);
    assertThat(new String(live.responses.getFirst().getBody(), UTF_8)).contains("resource_missing");
  }

  @Test
  void refundsAtADrainingAcquirerDoNotLimitPayments() {
    for (int tick = 0; tick < 500; tick++) {
      active.sendPost("/v1/refunds", "payment_intent=" + PAYMENT_ID);
      for (int count = 0; count < 5; count++) {
        active.sendPayment();
      }
      runFor(10);
    }
    runFor(1_100);

    assertThat(active.getStatuses().stream().filter(status -> status == 200).count())
        .isEqualTo(2_500);
  }

  @Test
  void refusesAnEmptyAmountInPlaceOfMovingTheWholeAmount() {
    active.sendPost("/v1/refunds", "amount=&payment_intent=" + PAYMENT_ID);
    active.sendPost("/v1/payment_intents/" + PAYMENT_ID + "/capture", "amount_to_capture=");
    runFor(10);

    assertThat(active.getStatuses()).containsExactly(400, 400);
    assertThat(active.submissionCount).isZero();
  }

  @Test
  void tagsEachDirectCancellationSoThatItsRetransmissionIsNoReplay() {
    active.sendPost("/v1/payment_intents/" + PAYMENT_ID + "/cancel", "");
    active.sendPost("/v1/payment_intents/" + PAYMENT_ID + "/cancel", "");

    assertThat(active.submissions)
        .map(operation -> operation.getCallTag())
        .hasSize(2)
        .doesNotContain(0)
        .doesNotHaveDuplicates();
  }

  @Test
  void countsALargeStoredPaymentMethodAgainstTheMemoryLimit() {
    ObjectDetails.Builder details = ObjectDetails.newBuilder();
    details.getPaymentMethodBuilder().addMetadataBuilder().setValue("x".repeat(100_000));
    FindOperationResponse.Builder found = FindOperationResponse.newBuilder();
    found
        .getViewBuilder()
        .getOperationBuilder()
        .setKind(OperationKind.PAYMENT_METHOD)
        .setReference(References.parseId("pi_", PAYMENT_ID).orElseThrow())
        .setEncryptedCard(
            new CardCipher(() -> SimulatedGateway.CARD_KEYS).encryptNumber("4242424242424242"))
        .setDetails(details.build().toByteString());
    active.findResponse = found.build();
    String form =
        "amount=50&currency=usd&confirm=true&payment_method=" + PAYMENT_ID.replace("pi_", "pm_");

    for (int round = 1; round <= 2; round++) {
      for (int count = 0; count < 50; count++) {
        active.sendPost("/v1/payment_intents", form);
      }
      runFor(1_500);

      // Large requests share 1 MB at this gateway's limit, and an answer returns its part.
      assertThat(active.submissionCount).isEqualTo(round * 10);
    }
    assertThat(active.getStatuses()).hasSize(100).containsOnly(200, 503);
  }

  private void completeSwitchover() {
    active.dispatcher.updateMode(GatewayMode.DRAINING);
    active.stopServing();
    standby.startServing(2);
    otherStandby.startServing(2);
    runFor(60_000);
  }

  private SimulatedGateway startGateway(String node) {
    return new SimulatedGateway(world.startProcess(node), TOPOLOGY, false);
  }

  private void runFor(long millis) {
    world.runFor(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
