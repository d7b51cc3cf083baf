package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.UPLOAD_BATCH_PART;
import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.RefusedBatches;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelRefusals;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A terminal-capture acquirer never accepts a batch, or one of its lines. */
class RefusedBatchTest {
  @ParameterizedTest
  @EnumSource(names = {"A", "B"})
  void movesARefusedBatchIntoTheNextScheduledClose(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, Duration.ofMinutes(9));
    fixture.acquirer.getRefusals().refuseBatch(1);
    sendPayments(fixture);
    awaitRefusal(fixture);
    sendPayments(fixture);
    assertThat(readBalance(fixture).getAvailable()).isZero();

    fixture.runUntilMs(fixture.cutoffMs);

    assertThat(fixture.readProgress().getBatchId()).isEqualTo(3);
    assertEverythingSettled(fixture);
  }

  @ParameterizedTest
  @EnumSource(names = {"UPLOAD_BATCH_PART", "CLOSE_BATCH"})
  void movesARejectedBatchOnTheOperatorsCommand(AcquirerCall.KindCase kind) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptCalls = rejectCalls(fixture, kind);
    sendPayments(fixture);

    assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    assertThat(readBalance(fixture).getAvailable()).isZero();
    acceptCalls.run();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @Test
  void settlesNothingIfTheAcquirerClosesASkippedBatchLater() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.getRefusals().refuseBatch(1);
    sendPayments(fixture);
    assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 3);
    fixture.acquirer.getRefusals().clear();
    AcquirerCall lastClose =
        fixture.getSentCalls(CLOSE_BATCH).stream()
            .map(SettlementFixture.SentCall::call)
            .filter(call -> call.getCloseBatch().getBatchId() == 1)
            .toList()
            .getLast();

    var result = SettlementScenarios.sendUnrecordedCall(fixture, lastClose.toBuilder());

    assertThat(result.getTotalsList()).isEmpty();
    assertEverythingSettled(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesOnceIfTheCloseOfASkippedBatchIsDelayed(boolean precedesNextBatch) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptCloses = rejectCalls(fixture, CLOSE_BATCH);
    sendPayments(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    AcquirerCall delayedClose = fixture.getSentCalls(CLOSE_BATCH).getLast().call();
    Runnable acceptUploads = rejectCalls(fixture, UPLOAD_BATCH_PART);
    sendPayments(fixture);
    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    acceptCloses.run();

    if (precedesNextBatch) {
      SettlementScenarios.sendUnrecordedCall(fixture, delayedClose.toBuilder());
    }
    acceptUploads.run();
    awaitBatch(fixture, 3);
    SettlementScenarios.sendUnrecordedCall(fixture, delayedClose.toBuilder());

    assertEverythingSettled(fixture);
  }

  @ParameterizedTest
  @CsvSource({
    "UPLOAD_BATCH_PART, RATE_LIMITED",
    "UPLOAD_BATCH_PART, NOT_PROCESSED",
    "CLOSE_BATCH, RATE_LIMITED",
    "CLOSE_BATCH, NOT_PROCESSED"
  })
  void reportsAndSkipsABatchWhoseCallsArePostponed(AcquirerCall.KindCase kind, Status status) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptCalls = fixture.acquirer.getRefusals().forceStatus(kind, status);
    sendPayments(fixture);

    assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    acceptCalls.run();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @Test
  void needsNoFenceForABatchIdThatNeverHadACloseCall() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    rejectUploadsOfFirstBatch(fixture);
    sendPayments(fixture);

    assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @Test
  void needsNoSecondFenceForABatchIdThatWasFencedAtItsSkip() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptCloses = rejectCalls(fixture, CLOSE_BATCH);
    sendPayments(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    AcquirerCall delayedClose = fixture.getSentCalls(CLOSE_BATCH).getLast().call();
    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    rejectUploadsOfFirstBatch(fixture);
    acceptCloses.run();

    awaitBatch(fixture, 3);

    SettlementScenarios.sendUnrecordedCall(fixture, delayedClose.toBuilder());
    assertEverythingSettled(fixture);
  }

  @Test
  void needsNoSecondFenceForABatchIdThatAnEarlierSiteFenced() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptCloses = rejectCalls(fixture, CLOSE_BATCH);
    sendPayments(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    Runnable acceptUploads = rejectCalls(fixture, UPLOAD_BATCH_PART);
    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    acceptUploads.run();
    fixture.waitUntil(
        "batch 2 is uploaded",
        () -> fixture.getSentCalls(CLOSE_BATCH).getLast().call().getCloseBatch().getBatchId() == 2,
        Duration.ofMinutes(1));
    rejectUploadsOfFirstBatch(fixture);

    fixture.applyToSite(Location.A, Machine::kill);
    acceptCloses.run();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @Test
  void uploadsPastAnUnfencedBatchIdOnlyOnTheOperatorsCommand() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.getRefusals().refuseBatch(1);
    sendPayments(fixture);
    SettlementException firstRefusal = awaitRefusal(fixture);
    rejectUploadsOfFirstBatch(fixture);
    assertThat(resolveException(fixture, firstRefusal, Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    SettlementException refusal = awaitRefusal(fixture);
    assertThat(fixture.getSentCalls(CLOSE_BATCH))
        .allMatch(sent -> sent.call().getCloseBatch().getBatchId() == 1);

    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @Test
  void omitsNoLineBecauseOfServerErrors() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Runnable endErrors =
        fixture.acquirer.getRefusals().forceStatus(UPLOAD_BATCH_PART, Status.UNKNOWN);
    long endMs = fixture.getNowMs() + 50_000;
    fixture.setCallListener(call -> {
      if (call.getUploadBatchPart().getItemsCount() > 0 && fixture.getNowMs() < endMs) {
        fixture.acquirer.getRefusals().forceStatus(UPLOAD_BATCH_PART, Status.UNKNOWN);
      } else {
        endErrors.run();
      }
    });

    fixture.closeBatch();

    assertEverythingSettled(fixture);
  }

  @Test
  void closesTheExceptionWhenTheAcquirerAcceptsTheBatch() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.getRefusals().refuseBatch(1);
    sendPayments(fixture);
    awaitRefusal(fixture);

    fixture.acquirer.getRefusals().clear();

    awaitBatch(fixture, 2);
    assertEverythingSettled(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesEveryLineButTheOneThatIsRefused(boolean isRejected) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    ModelTransaction refused = findUnsettled(fixture).get(3);
    if (isRejected) {
      fixture.acquirer.getRefusals().rejectLine(refused.getId());
    } else {
      fixture.acquirer.getRefusals().ignoreLine(refused.getId());
    }

    fixture.closeBatch();

    assertThat(findUnsettled(fixture)).containsExactly(refused);
    if (isRejected) {
      assertThat(readBalance(fixture).getPending()).isEqualTo(refused.getAmount());
      // The line is resubmitted automatically only once.
      fixture.closeBatch();
      assertThat(findUnsettled(fixture)).containsExactly(refused);
    }
    SettlementException missing =
        findException(fixture, ExceptionKind.MISSING_FROM_REPORT).orElseThrow();
    fixture.acquirer.getRefusals().clear();
    assertThat(resolveException(fixture, missing, Action.RESUBMIT)).isEmpty();
    fixture.closeBatch();
    fixture.checkSettlement();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void settlesARejectedLineOnceTheAcquirerAcceptsIt() {
    assertThatARefusedLineSettlesInTheNextBatch(ModelRefusals::rejectLine);
  }

  @ExpectedToFail("1.10: only an operator resubmits a line that was uploaded and did not settle")
  @Test
  void settlesAnUncountedLineOnceTheAcquirerCountsIt() {
    assertThatARefusedLineSettlesInTheNextBatch(ModelRefusals::ignoreLine);
  }

  private static void assertThatARefusedLineSettlesInTheNextBatch(
      BiConsumer<ModelRefusals, Long> refuseLine) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    refuseLine.accept(fixture.acquirer.getRefusals(), findUnsettled(fixture).getFirst().getId());
    fixture.closeBatch();
    fixture.acquirer.getRefusals().clear();

    fixture.closeBatch();

    assertThat(findUnsettled(fixture)).isEmpty();
    fixture.checkSettlement();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void resubmitsNoCaptureThatSettledWithALowerAmount() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    RecoveryScenarios.submitFollowUps(
        fixture, OperationKind.CAPTURE, fixture.createAuthorizations(5));
    fixture.runFor(Duration.ofSeconds(3));
    findUnsettled(fixture).getFirst().setAmount(800);

    fixture.closeBatch();
    fixture.closeBatch();

    assertThat(fixture.readExceptions())
        .extracting(exception -> exception.getKey().getKind())
        .contains(ExceptionKind.AMOUNT_MISMATCH)
        .doesNotContain(ExceptionKind.MISSING_FROM_REPORT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void resubmitsNoLineThatOnlyALaterReadOfTheReportLacks(int emptyPageCount) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    ModelRefusals refusals = fixture.acquirer.getRefusals();
    refusals.rejectLine(findUnsettled(fixture).getFirst().getId());
    fixture.setCallListener(call -> {
      if (call.hasListSettled()
          && fixture.getSentCalls(AcquirerCall.KindCase.LIST_SETTLED).size() == 2) {
        refusals.emptyReportPages(emptyPageCount);
      }
    });

    fixture.closeBatch();

    assertThat(fixture.readExceptions())
        .filteredOn(exception -> exception.getRemedy() == Remedy.RESUBMITTED)
        .extracting(exception -> exception.getKey().getSubject())
        .containsExactly(findUnsettled(fixture).getFirst().getId());
  }

  @Test
  void resubmitsNoLineIfTheReportLacksMoreThanTheCloseLeftOut() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    fixture.acquirer.getRefusals().rejectLine(findUnsettled(fixture).getFirst().getId());
    fixture.acquirer.getOmittedIds().add(findUnsettled(fixture).getLast().getId());

    fixture.closeBatch();

    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.MISSING_FROM_REPORT, ExceptionKind.MISSING_FROM_REPORT);
  }

  @Test
  void settlesOnceIfTheReportOfADelayedCloseIsMissing() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptUploads = deliverCloseOfSkippedBatch(fixture);
    rejectCalls(fixture, AcquirerCall.KindCase.LIST_SETTLED);
    acceptUploads.run();
    fixture.runFor(Duration.ofSeconds(90));

    SettlementException missing =
        findException(fixture, ExceptionKind.REPORT_MISSING).orElseThrow();
    assertThat(resolveException(fixture, missing, Action.MARK_APPROVED)).isEmpty();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @Test
  void reportsTheLineThatADelayedCloseLeftOutIfItsReportIsMissing() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    ModelTransaction rejected = findUnsettled(fixture).getFirst();
    fixture.acquirer.getRefusals().rejectLine(rejected.getId());
    Runnable acceptUploads = deliverCloseOfSkippedBatch(fixture);
    fixture.acquirer.getRefusals().clear();
    Runnable deliverReports = rejectCalls(fixture, AcquirerCall.KindCase.LIST_SETTLED);
    acceptUploads.run();
    fixture.runFor(Duration.ofSeconds(90));
    SettlementException report = findException(fixture, ExceptionKind.REPORT_MISSING).orElseThrow();

    assertThat(resolveException(fixture, report, Action.MARK_APPROVED)).isEmpty();
    awaitBatch(fixture, 3);

    assertThat(findUnsettled(fixture)).containsExactly(rejected);
    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getSubject())
        .containsExactly(rejected.getId());
    deliverReports.run();
    SettlementException missing = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, missing, Action.RESUBMIT)).isEmpty();
    fixture.closeBatch();
    assertEverythingSettled(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesOnceIfTheReportOfADelayedCloseIsIncomplete(boolean isStatusLate) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptUploads = deliverCloseOfSkippedBatch(fixture);
    fixture.acquirer.getRefusals().emptyReportPages(4);
    Runnable updateStatus =
        isStatusLate
            ? fixture
                .acquirer
                .getRefusals()
                .forceStatus(AcquirerCall.KindCase.INQUIRE_BATCH, Status.NOT_FOUND)
            : () -> {};

    acceptUploads.run();
    fixture.runFor(Duration.ofSeconds(20));
    updateStatus.run();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @ExpectedToFail("1.7: only an operator rules out a delayed close of an id that cannot be fenced")
  @Test
  void settlesWithoutACommandAfterASkippedIdWhoseFenceIsRejected() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.getRefusals().refuseBatch(1);
    sendPayments(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    rejectUploadsOfFirstBatch(fixture);

    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();

    awaitBatch(fixture, 3);
    assertEverythingSettled(fixture);
  }

  @ExpectedToFail("1.7: the next batch's own lines wait with those of the unfenced id")
  @Test
  void settlesLaterLinesWhileASkippedIdCannotBeFenced() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.getRefusals().refuseBatch(1);
    sendPayments(fixture);
    List<ModelTransaction> skippedLines = findUnsettled(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    sendPayments(fixture);
    rejectUploadsOfFirstBatch(fixture);

    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(findUnsettled(fixture)).isEqualTo(skippedLines);
  }

  @Test
  void settlesAfterFourRefusedBatchIds() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    List.of(1L, 2L, 3L, 4L).forEach(fixture.acquirer.getRefusals()::refuseBatch);
    sendPayments(fixture);
    for (int batchId = 1; batchId <= 4; batchId++) {
      assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();
      awaitBatch(fixture, batchId + 1);
    }

    awaitBatch(fixture, 6);
    assertEverythingSettled(fixture);
  }

  @Test
  void closesWithHigherTotalsOnlyOnTheOperatorsCommand() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.getRefusals().miscountBatch(1);
    sendPayments(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    fixture.runFor(Duration.ofMinutes(3));
    assertThat(fixture.acquirer.getTransactions()).noneMatch(ModelTransaction::isSettled);

    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();

    awaitBatch(fixture, 2);
    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.TOTALS_MISMATCH);
  }

  @Test
  void skipsNoMoreBatchesThanARestoreSearches() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1, Duration.ofHours(12));
    LongStream.rangeClosed(1, 9).forEach(fixture.acquirer.getRefusals()::refuseBatch);
    sendPayments(fixture);
    for (int batchId = 1; batchId <= 8; batchId++) {
      assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();
      awaitBatch(fixture, batchId + 1);
    }

    assertThat(resolveException(fixture, awaitRefusal(fixture), Action.RESUBMIT)).isEmpty();
    fixture.runFor(Duration.ofSeconds(90));
    assertThat(fixture.readProgress().getBatchId()).isEqualTo(9);

    fixture.world.skipTime(Duration.ofMillis(fixture.cutoffMs - fixture.getNowMs()).toNanos());
    awaitBatch(fixture, 11);
    assertEverythingSettled(fixture);
  }

  @Test
  void searchesOneMoreBatchIdForEachDayThatALostHistoryCanHaveRun() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    BatchProgress progress = fixture.readProgress();
    long laterMs = fixture.getNowMs() + Duration.ofDays(30).toMillis();

    assertThat(RefusedBatches.computeMaxSkippedCount(progress, laterMs)).isEqualTo(8 + 2 + 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5})
  void submitsNoBatchThatALostHistorySkipped(int closedBatchId) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendPayments(fixture);
    closeUnrecordedBatch(fixture, closedBatchId, true);

    assertThat(searchGap(fixture)).isEmpty();
    releaseHold(fixture);
    sendPayments(fixture);
    fixture.closeBatch();

    assertThat(fixture.getSentCalls(CLOSE_BATCH))
        .extracting(sent -> sent.call().getCloseBatch().getBatchId())
        .containsExactly(closedBatchId + 1L);
    assertEverythingSettled(fixture);
  }

  /** Skips batch 1, delivers its close, and returns the task that lets batch 2 be uploaded. */
  private static Runnable deliverCloseOfSkippedBatch(SettlementFixture fixture) {
    Runnable acceptCloses = rejectCalls(fixture, CLOSE_BATCH);
    sendPayments(fixture);
    SettlementException refusal = awaitRefusal(fixture);
    AcquirerCall delayedClose = fixture.getSentCalls(CLOSE_BATCH).getLast().call();
    Runnable acceptUploads = rejectCalls(fixture, UPLOAD_BATCH_PART);
    sendPayments(fixture);
    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();
    awaitBatch(fixture, 2);
    acceptCloses.run();
    SettlementScenarios.sendUnrecordedCall(fixture, delayedClose.toBuilder());
    return acceptUploads;
  }

  private static void rejectUploadsOfFirstBatch(SettlementFixture fixture) {
    ModelRefusals refusals = fixture.acquirer.getRefusals();
    fixture.setCallListener(call -> {
      Runnable acceptUploads = refusals.forceStatus(UPLOAD_BATCH_PART, Status.REJECTED);
      if (call.getUploadBatchPart().getBatchId() != 1) {
        acceptUploads.run();
      }
    });
  }

  private static void sendPayments(SettlementFixture fixture) {
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
  }

  /** Closes the oldest batch, and returns the exception of its refusal. */
  private static SettlementException awaitRefusal(SettlementFixture fixture) {
    fixture.startClose();
    fixture.waitUntil(
        "the refusal is reported",
        () -> findException(fixture, ExceptionKind.BATCH_REFUSED).isPresent(),
        Duration.ofMinutes(2));
    return findException(fixture, ExceptionKind.BATCH_REFUSED).orElseThrow();
  }

  private static void awaitBatch(SettlementFixture fixture, long batchId) {
    fixture.waitUntil(
        "batch " + batchId + " is the oldest",
        () -> fixture.readProgress().getBatchId() == batchId,
        Duration.ofSeconds(90));
  }

  private static Optional<SettlementException> findException(
      SettlementFixture fixture, ExceptionKind kind) {
    return findOpenExceptions(fixture).stream()
        .filter(exception -> exception.getKey().getKind() == kind)
        .findFirst();
  }

  private static void assertEverythingSettled(SettlementFixture fixture) {
    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }
}
