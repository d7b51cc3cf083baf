package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_TRANSACTIONS;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.createDuplicatedSales;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.proto.Operation;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Inquiries find the copies of decided payments that no list shows. */
class InquirySweepTest {
  private static final Duration SWEEP_TIME = Duration.ofMinutes(2);

  @Test
  void voidsOnlyTheCopyAfterATakeover() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    List<Operation> payments = fixture.createAuthorizations(20);
    long copyId = sendUnrecordedSale(fixture, payments.getFirst().getReference());

    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(SWEEP_TIME);

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
    assertThat(payments)
        .allMatch(payment ->
            fixture.acquirer.getTransaction(payment.getDecision().getTransactionId()).isLive());
    assertThat(fixture.getSentCalls(INQUIRE)).hasSize(20);
  }

  @Test
  void skipsNoPaymentWhileInquiriesAreRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    long copyId =
        sendUnrecordedSale(fixture, fixture.createAuthorizations(5).getFirst().getReference());
    Runnable acceptInquiries = rejectCalls(fixture, INQUIRE);
    fixture.runFor(SWEEP_TIME);

    acceptInquiries.run();
    fixture.runFor(Duration.ofSeconds(10));

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  @Test
  void continuesPastPaymentsWhoseInquiriesAlwaysFail() {
    SettlementFixture fixture = createSlowFixture(AcquirerContract.C, 10, Duration.ofHours(12));
    fixture.startPayments(60);
    fixture.runFor(Duration.ofSeconds(3));
    long copyId = refuseInquiriesAndCopyALaterPayment(fixture);

    fixture.runFor(Duration.ofMinutes(8));

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  @Test
  void keepsHalfItsRateBehindPaymentsWhoseInquiriesAlwaysFail() {
    SettlementFixture fixture = createSlowFixture(AcquirerContract.C, 20, Duration.ofHours(12));
    sendSales(fixture, 400);
    long copyId = refuseInquiriesAndCopyALaterPayment(fixture);

    // The copy's delay of 63 s, and 430 payments at a quarter of the limit.
    fixture.runFor(Duration.ofSeconds(160));

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  @Test
  void leavesTheRateLimitToPaymentsInDoubt() {
    SettlementFixture fixture = createSlowFixture(AcquirerContract.C, 4, Duration.ofHours(12));
    fixture.startPayments(100);
    fixture.runFor(Duration.ofSeconds(65));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(1));
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.runFor(Duration.ofSeconds(7));

    fixture.readOutcomes();
    List<Long> timesMs =
        fixture.getSentCalls(INQUIRE).stream().map(SettlementFixture.SentCall::timeMs).toList();
    assertThat(timesMs).hasSizeBetween(20, 60);
    assertThat(IntStream.range(4, timesMs.size()))
        .allMatch(index -> timesMs.get(index) - timesMs.get(index - 4) >= 1_000);
  }

  @Test
  void sendsNoInquiryDuringARecoveryHold() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    long reference = fixture.createAuthorizations(5).getFirst().getReference();
    long copyId = sendUnrecordedSale(fixture, reference);

    LostHistoryTest.setHold(fixture);
    fixture.runFor(SWEEP_TIME);

    assertThat(fixture.getSentCalls(INQUIRE))
        .noneMatch(sent -> sent.call().getInquire().getReference() == reference);
    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isTrue();
  }

  @Test
  void sendsNoInquiryToAHostThatServesItsList() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.startPayments(20);

    fixture.closeBatch();
    fixture.runFor(SWEEP_TIME);

    assertThat(fixture.getSentCalls(INQUIRE)).isEmpty();
  }

  @ExpectedToFail("1.1: the inquiry limit does not reach every sale before the cutoff")
  @Test
  void settlesNoDuplicateAtAHostWithoutAListThatTakesOneInquiryASecond() {
    SettlementFixture fixture = createSlowFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    rejectCalls(fixture, LIST_TRANSACTIONS);
    sendSales(fixture, 400);
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);

    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ExpectedToFail("1.9: each payment gets one inquiry, which a later copy escapes")
  @Test
  void voidsACopyThatArrivesAfterTheInquiry() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    long reference = fixture.createAuthorizations(3).getFirst().getReference();
    fixture.runFor(SWEEP_TIME);
    long copyId = sendUnrecordedSale(fixture, reference);

    fixture.closeBatch();
    fixture.runFor(SWEEP_TIME);

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  @ExpectedToFail("1.9: a new leader's sweep starts only 10 minutes back")
  @Test
  void voidsACopyAfterALongOutageOfInquiriesAndATakeover() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    long copyId =
        sendUnrecordedSale(fixture, fixture.createAuthorizations(3).getFirst().getReference());
    Runnable acceptInquiries = rejectCalls(fixture, INQUIRE);
    fixture.runFor(Duration.ofMinutes(11));
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofSeconds(10));

    acceptInquiries.run();
    fixture.runFor(SWEEP_TIME);

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  /** Refuses every inquiry about the payments so far, and returns the copy's transaction id. */
  private static long refuseInquiriesAndCopyALaterPayment(SettlementFixture fixture) {
    Set<Long> refusedReferences =
        fixture.getSentCalls(AcquirerCall.KindCase.AUTHORIZE).stream()
            .map(sent -> sent.call().getAuthorize().getOperation().getReference())
            .collect(Collectors.toSet());
    Operation payment =
        fixture.createAuthorizations(30).stream()
            .filter(approval -> !refusedReferences.contains(approval.getReference()))
            .findFirst()
            .orElseThrow();
    long copyId = sendUnrecordedSale(fixture, payment.getReference());
    // A fault covers a whole kind of call, so it is set anew as each call is sent.
    List<Runnable> faultRemovers = new ArrayList<>();
    fixture.setCallListener(call -> {
      faultRemovers.forEach(Runnable::run);
      faultRemovers.clear();
      if (refusedReferences.contains(call.getInquire().getReference())) {
        faultRemovers.add(rejectCalls(fixture, INQUIRE));
      }
    });
    return copyId;
  }

  private static void sendSales(SettlementFixture fixture, int count) {
    for (int sentCount = 0; sentCount < count; sentCount += 100) {
      fixture.startPayments(100);
      fixture.runFor(Duration.ofSeconds(3));
    }
  }

  private static SettlementFixture createSlowFixture(
      AcquirerContract contract, int inquiriesPerSecond, Duration timeToCutoff) {
    Recovery limits = new Recovery(inquiriesPerSecond, 100, 0, ReversalKey.REFERENCE, 0, false);
    return new SettlementFixture(contract, limits, 1, timeToCutoff);
  }
}
