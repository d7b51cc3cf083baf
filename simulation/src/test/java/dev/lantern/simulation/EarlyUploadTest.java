package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
