package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A terminal-capture batch that is too large to upload and list after its drain. */
class EarlyUploadTest {
  private static final int PAYMENT_COUNT = 6_000;

  /** A list of over 3,000 lines takes over a tenth of it. */
  private static final long DRAIN_MARGIN_MS = 3_000;

  private final SettlementFixture fixture =
      new SettlementFixture(EarlyUploadTest::createProfile, 1, Duration.ofMinutes(14));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsOnlyTheLastLinesAfterTheDrain(boolean losesSite) {
    uploadEarly();
    int earlyLineCount = countUploadedLines();
    if (losesSite) {
      fixture.applyToSite(Location.A, Machine::kill);
      fixture.runFor(Duration.ofSeconds(10));
    }

    fixture.closeBatch();

    long settledCount =
        fixture.acquirer.getTransactions().stream().filter(ModelTransaction::isSettled).count();
    assertThat(earlyLineCount).isGreaterThan(PAYMENT_COUNT / 3);
    assertThat(countUploadedLines()).as("each line is sent once").isEqualTo(settledCount);
    assertThat(fixture.getSentCalls(KindCase.CLOSE_BATCH)).hasSize(1);
    fixture.checkSettlement();
  }

  @Test
  void repeatsThePartsThatTheAcquirerHasDiscarded() {
    uploadEarly();
    fixture.acquirer.discardParts();

    fixture.closeBatch();

    assertThat(findUnsettled(fixture)).isEmpty();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    fixture.checkSettlement();
  }

  /** The model acquirer throws if a part's lines change. */
  @Test
  void addsAResubmittedLineWithoutChangingAPart() {
    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(3));
    long omittedId = findUnsettled(fixture).getFirst().getId();
    fixture.acquirer.getOmittedIds().add(omittedId);
    fixture.closeBatch();
    fixture.acquirer.getOmittedIds().clear();
    uploadEarly();

    SettlementScenarios.resolveException(
        fixture, findOpenExceptions(fixture).getFirst(), Action.RESUBMIT);
    // The close then sends every part again.
    fixture.acquirer.discardParts();
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransaction(omittedId).isSettled()).isTrue();
    assertThat(findUnsettled(fixture)).isEmpty();
  }

  /** The lost history has uploaded each of its sales in a part of its own. */
  @ParameterizedTest
  @CsvSource({"ADOPT, 0", "VOID, 40"})
  void replacesTheEarlyPartsOfALostHistory(Action action, int skippedPartCount) {
    uploadEarly();
    long firstPartId =
        fixture.getSentCalls(KindCase.UPLOAD_BATCH_PART).stream()
                .mapToLong(sent -> sent.call().getUploadBatchPart().getPartId())
                .max()
                .orElseThrow()
            + 1
            + skippedPartCount;
    fixture.acquirer.allowReplacedParts();
    List<ModelTransaction> lostSales = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      long reference = References.createReference(1, 2L * PAYMENT_COUNT + index);
      long id = SettlementScenarios.sendUnrecordedSale(fixture, reference);
      lostSales.add(fixture.acquirer.getTransaction(id));
      var part = UploadBatchPartCall.newBuilder().setBatchId(1).setPartId(firstPartId + index);
      part.addItemsBuilder().setTransactionId(id).setAmount(500).setCurrency("usd");
      SettlementScenarios.sendUnrecordedCall(
          fixture, AcquirerCall.newBuilder().setUploadBatchPart(part));
    }

    for (SettlementException item : LostHistoryTest.searchGap(fixture)) {
      var command = ResolveException.newBuilder().setAction(action).setMerchant(1);
      assertThat(SettlementScenarios.resolveException(fixture, item, command)).isEmpty();
    }
    LostHistoryTest.releaseHold(fixture);
    fixture.runFor(Duration.ofSeconds(10));
    fixture.closeBatch();

    assertThat(lostSales).allMatch(sale -> sale.isSettled() == (action == Action.ADOPT));
    assertThat(findUnsettled(fixture)).isEmpty();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    LostHistoryTest.assertBalanceIsSettled(fixture);
    assertThat(fixture.getSentCalls(KindCase.UPLOAD_BATCH_PART))
        .flatExtracting(sent -> sent.call().getUploadBatchPart().getItemsList())
        .as("the merchant of each uploaded line")
        .allMatch(line -> line.getMerchant() == 1);
  }

  @Test
  void uploadsTheOpenBatchOnlyAfterAnUpgrade() {
    List<RollingUpgrade> upgrades = new ArrayList<>();
    SettlementFixture upgraded =
        new SettlementFixture(
            1,
            Duration.ofMinutes(14),
            cutoffTime -> List.of(createProfile(cutoffTime)),
            cluster -> upgrades.add(new RollingUpgrade(cluster)));
    upgraded.startPayments(PAYMENT_COUNT);
    upgraded.runFor(Duration.ofSeconds(20));
    assertThat(upgraded.getSentCalls(KindCase.UPLOAD_BATCH_PART)).isEmpty();

    upgrades.getFirst().finishUpgrade();
    upgraded.runFor(Duration.ofSeconds(20));
    assertThat(upgraded.getSentCalls(KindCase.UPLOAD_BATCH_PART)).isNotEmpty();
    upgraded.closeBatch();

    assertThat(upgraded.getSentCalls(KindCase.CLOSE_BATCH)).hasSize(1);
    upgraded.checkSettlement();
  }

  @Test
  void settlesTheEarlyPartsOfASkippedIdOnceInTheNextBatch() {
    uploadEarly();
    fixture.acquirer.getRefusals().refuseBatch(1);
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(90));

    SettlementScenarios.resolveException(
        fixture, findOpenExceptions(fixture).getFirst(), Action.RESUBMIT);
    fixture.waitUntil(
        "the next batch settles",
        () -> fixture.readProgress().getBatchId() == 3,
        Duration.ofMinutes(10));

    assertThat(findUnsettled(fixture)).isEmpty();
    LostHistoryTest.assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesBeforeItReadsTheListAndStillVoidsTheStrays(boolean losesSiteAfterClose) {
    uploadEarly();
    SettlementScenarios.sendUnrecordedSale(
        fixture, findUnsettled(fixture).getFirst().getReference());

    fixture.startClose();
    fixture.waitUntil(
        "the close is sent",
        () -> !fixture.getSentCalls(KindCase.CLOSE_BATCH).isEmpty(),
        Duration.ofSeconds(5));
    assertThat(findUnsettled(fixture)).as("strays at the close").hasSize(1);
    if (losesSiteAfterClose) {
      fixture.applyToSite(Location.A, Machine::kill);
    }
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(5));

    assertThat(findUnsettled(fixture)).isEmpty();
    fixture.checkSettlement();
  }

  private void uploadEarly() {
    fixture.startPayments(PAYMENT_COUNT);
    fixture.runFor(Duration.ofSeconds(20));
  }

  private int countUploadedLines() {
    return fixture.getSentCalls(KindCase.UPLOAD_BATCH_PART).stream()
        .mapToInt(sent -> sent.call().getUploadBatchPart().getItemsCount())
        .sum();
  }

  private static AcquirerProfile createProfile(LocalTime cutoffTime) {
    return AcquirerContract.B.createProfile(cutoffTime, DRAIN_MARGIN_MS);
  }
}
