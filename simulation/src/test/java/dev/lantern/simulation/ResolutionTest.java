package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.RecoveryScenarios.countMostCallsInASecond;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In-doubt payments and the void queue, in simulated time. */
class ResolutionTest {
  @Test
  void voidsTheCopyOfAnApprovedRequestAtAnAcquirerWithoutAList() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    Operation payment = fixture.createAuthorizations(3).getFirst();
    long copyId = SettlementScenarios.sendUnrecordedSale(fixture, payment.getReference());

    fixture.closeBatch();
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  @Test
  void queuesAboutAMinuteOfVoidsForRejectedPayments() {
    Recovery recovery = new Recovery(100, 1, 15_000, ReversalKey.REFERENCE, 60_000, false);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.C, recovery, 1, Duration.ofHours(12));
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(AUTHORIZE), 1, false));

    for (int round = 0; round < 25; round++) {
      IntStream.range(0, 6).forEach(_ -> fixture.submitPayment());
      fixture.runFor(Duration.ofSeconds(2));
    }

    assertThat(fixture.getSentCalls(AUTHORIZE)).hasSize(150);
    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isBetween(30L, 80L);
  }

  @Test
  void voidsTheApprovedCopyOfARejectedRequestAtAnAcquirerWithoutAList() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    Runnable removeFault =
        fixture.acquirer.addCallFault(
            new CallFault(
                CallFault.Effect.REJECTION, Set.of(AcquirerCall.KindCase.AUTHORIZE), 1, false));
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(3));
    removeFault.run();
    Operation payment = fixture.cluster.getPaymentChecker().getFinalOperations().getFirst();
    long copyId = SettlementScenarios.sendUnrecordedSale(fixture, payment.getReference());

    fixture.runFor(Duration.ofMinutes(2));

    assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse();
  }

  private static final Duration FINAL_ANSWER_TIMEOUT = Duration.ofMinutes(10);

  /** The counts are each acquirer's payments in flight at 12,000 a second. */
  @ParameterizedTest
  @CsvSource({"A,1294", "B,1581", "C,2026", "D,1860", "E,1746", "F,1436"})
  void resolvesALostSiteNearTheFloorWithinTheRateLimit(AcquirerContract contract, int count) {
    SettlementFixture fixture = new SettlementFixture(contract, count);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(count);
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.acquirer.setMode(Mode.NORMAL);
    long faultMs = fixture.getNowMs();
    fixture.waitUntil(
        "site b inquires", () -> !fixture.getSentCalls(INQUIRE).isEmpty(), Duration.ofSeconds(30));
    long takeoverMs = fixture.getNowMs() - faultMs;

    fixture.waitUntilResolved(FINAL_ANSWER_TIMEOUT);

    int rate = contract.recovery.inquiriesPerSecond();
    long floorMs =
        Math.max(takeoverMs, contract.recovery.visibilityLagMs()) + 1_000L * count / rate;
    assertThat(fixture.getNowMs() - faultMs).isLessThan(floorMs * 12 / 10);
    // The rest of the limit is for the calls that a healed network delivers late.
    assertThat(countMostCallsInASecond(fixture.getSentCalls(INQUIRE)))
        .isLessThanOrEqualTo(rate * 96 / 100);
    assertThat(fixture.getSentCalls(INQUIRE)).allMatch(sent -> sent.call().getPaced());
    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  @Test
  void voidsNoApprovalForItsAgeAfterSeveralTakeovers() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.F, 1);
    for (Location site : List.of(Location.A, Location.B, Location.A, Location.B)) {
      fixture.acquirer.setMode(Mode.DROP_RESPONSES);
      IntStream.range(0, 3_300).forEach(_ -> fixture.submitPayment());
      fixture.runFor(Duration.ofSeconds(1));
      fixture.applyToSite(site, Machine::kill);
      fixture.runFor(Duration.ofSeconds(2));
      fixture.acquirer.setMode(Mode.NORMAL);
      fixture.runFor(Duration.ofSeconds(5));
      assertThat(fixture.cluster.getView().getActiveSite())
          .isEqualTo(site.getOtherSite().getLabel());
      fixture.applyToSite(site, Machine::start);
      fixture.runFor(Duration.ofSeconds(20));
    }

    fixture.waitUntilResolved(FINAL_ANSWER_TIMEOUT);

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
  }

  @Test
  void needsNoInquiryWhenOnlyTheDatabaseIsCut() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    fixture.startPayments(1_000);
    fixture.cluster.getNetwork().addCut((from, to) -> isStoreOfA(from) || isStoreOfA(to));

    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("b");
    assertThat(fixture.getSentCalls(INQUIRE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void answersInTimeAndVoidsLaterWhenRecoveryIsRefused(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, contract.ordinal());
    long startMs = fixture.getNowMs();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(200);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    // The takeover must not restart the ten minutes.
    fixture.runFor(Duration.ofMinutes(6));
    fixture.applyToSite(Location.A, Machine::kill);

    fixture.runUntilMs(startMs + FINAL_ANSWER_TIMEOUT.minusSeconds(5).toMillis());
    assertThat(fixture.readOutcomes()).containsOnly(Outcome.VOIDED);

    fixture.runFor(Duration.ofMinutes(8));
    CutoffSchedule schedule = new CutoffSchedule(fixture.acquirer.getProfile());
    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isEqualTo(200);
    assertThat(schedule.isCutoffAtRisk(fixture.readProgress(), fixture.getNowMs())).isTrue();

    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(fixture.acquirer.getTransactions()).hasSize(200).noneMatch(ModelTransaction::isLive);
    assertThat(schedule.isCutoffAtRisk(fixture.readProgress(), fixture.getNowMs())).isFalse();
    assertThat(countMostCallsInASecond(fixture.getSentCalls(REVERSE)))
        .isLessThanOrEqualTo(contract.recovery.reversalsPerSecond());
  }

  @ParameterizedTest
  @EnumSource(names = "DOWN")
  void resubmitsCapturesWhileInquiriesAreRefused(Mode modeAtSubmission) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    List<Operation> authorizations = fixture.createAuthorizations(10);
    fixture.acquirer.setMode(modeAtSubmission);
    for (Operation authorization : authorizations) {
      fixture.submitOperation(
          Operation.newBuilder()
              .setKind(OperationKind.CAPTURE)
              .setPaymentReference(authorization.getReference())
              .setAmount(400));
    }
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);

    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readOutcomes())
        .filteredOn(Outcome.APPROVED::equals)
        .hasSize(2 * authorizations.size());
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  @Test
  @ExpectedToFail("3.5: a duplicate does not tell whether the first capture was approved")
  void approvesUnansweredCapturesWhileInquiriesAreRefused() {
    resubmitsCapturesWhileInquiriesAreRefused(Mode.DROP_RESPONSES);
  }

  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void approvesUnansweredCapturesOnceWhenInquiriesReturn(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    List<Operation> authorizations = fixture.createAuthorizations(10);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    RecoveryScenarios.submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(fixture.readExceptions()).hasSameSizeAs(authorizations);

    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readOutcomes())
        .filteredOn(Outcome.APPROVED::equals)
        .hasSize(2 * authorizations.size());
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isSettled)
        .hasSameSizeAs(authorizations);
    assertThat(fixture.readExceptions()).allMatch(exception -> exception.getIsClosed());
  }

  @Test
  void keepsServingWhileTheStoresLackAnAcquirer() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.cluster.restartStores(List.of());
    fixture.runFor(Duration.ofSeconds(20));

    fixture.submitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.CANCEL)
            .setPaymentReference(authorization.getReference()));
    fixture.submitPayment();
    fixture.runFor(Duration.ofSeconds(20));
    assertThat(fixture.getSentCalls(AUTHORIZE)).hasSize(3 + 5);
    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isEqualTo(1);

    fixture.cluster.restartStores(List.of(fixture.acquirer.getProfile()));
    fixture.runFor(Duration.ofSeconds(40));
    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isZero();
    assertThat(fixture.readOutcomes())
        .containsAnyOf(Outcome.APPROVED)
        .doesNotContain(Outcome.VOIDED);
  }

  @Test
  void repeatsAnAcknowledgedVoidThatWasTooEarly() {
    Duration minReversalAge = Duration.ofMinutes(12);
    Recovery recovery =
        new Recovery(100, 100, 0, ReversalKey.REFERENCE, minReversalAge.toMillis(), true);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.C, recovery, 1, Duration.ofHours(12));
    fixture.acquirer.hideReversalResults();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(1));
    fixture.setAllClockErrors(20_000);
    // A response that is not dropped approves its sale, which then needs no void.
    fixture.runFor(Duration.ofSeconds(1));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    fixture.runFor(FINAL_ANSWER_TIMEOUT.minusSeconds(1));
    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.runFor(Duration.ofMinutes(4));

    assertThat(fixture.acquirer.getTransactions()).hasSize(10).noneMatch(ModelTransaction::isLive);
  }

  @Test
  void keepsARefusedVoidWithoutDelayingTheOthers() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(100);
    fixture.runFor(Duration.ofSeconds(2));
    ModelTransaction refused = findLive(fixture).getFirst();
    fixture.acquirer.getIrreversibleIds().add(refused.getId());
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.runFor(FINAL_ANSWER_TIMEOUT);
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.runFor(Duration.ofSeconds(30));
    assertThat(findLive(fixture)).containsExactly(refused);

    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(5));
    assertThat(fixture.isCloseFinished()).isFalse();

    fixture.acquirer.getIrreversibleIds().clear();
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(30));
    fixture.checkSettlement();
  }

  @Test
  void watchesAnUnmatchedVoidThroughTwoClosesWhereNoReportExists() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    fixture.cluster.getAcquirerLinks().addCut(node -> node.location() == Location.A, false);
    fixture.startPayments(50);
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.closeBatch();
    assertThat(fixture.readProgress().getSum(BatchStatus::getWatchedVoidCount)).isEqualTo(50);

    fixture.closeBatch();
    assertThat(fixture.readProgress().getSum(BatchStatus::getWatchedVoidCount)).isZero();
  }

  private static boolean isStoreOfA(Topology.Node node) {
    return node.role() == Role.STORE && node.location() == Location.A;
  }

  private static List<ModelTransaction> findLive(SettlementFixture fixture) {
    return fixture.acquirer.getTransactions().stream().filter(ModelTransaction::isLive).toList();
  }

  @Test
  void adoptsAnApprovalIfEveryInquiryIsSlowerThanTheCallTimeout() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    fixture.acquirer.approveAuthorizations();
    fixture.cluster.getAcquirerLinks().setInquiryDelayMs(12_000);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(5));
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.waitUntilResolved(Duration.ofSeconds(90));

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED);
  }
}
