package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static dev.lantern.sandbox.acquirer.Calls.createInquiry;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static dev.lantern.sandbox.acquirer.Calls.createReversal;
import static dev.lantern.sandbox.acquirer.Calls.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connector promises its caller, for ISO 8583 (a) and for JSON (b). */
final class ConnectorTest extends SharedFixtureTest {
  ConnectorTest() {
    super(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void sendsNothingWhenGuardRefuses(String acquirer) {
    AcquirerOperation sale = createOperation();

    AcquirerResult result = fixture.startCall(acquirer, createSale(sale), () -> false).join();

    assertThat(result.getStatus()).isEqualTo(Status.NOT_SENT);
    assertThat(fixture.getStatus(acquirer, createInquiry(sale))).isEqualTo(Status.NOT_FOUND);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale)).isEmpty();
  }

  @Test
  void sendsNothingThatIsoCannotExpress() {
    assertThat(fixture.getStatus("a", createSale(createOperation(1_000_000_000_000L))))
        .isEqualTo(Status.NOT_SENT);
    fixture.obtainApproval("a", createSale(createOperation(999_999_999_999L)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void deliversResponseAfterTimeoutAsLateResult(String acquirer) {
    fixture.setLatency(acquirer, 4_500);
    AcquirerOperation sale = createOperation();

    assertThat(fixture.getStatus(acquirer, createSale(sale))).isEqualTo(Status.UNKNOWN);

    AcquirerResult lateResult = awaitLateResult(sale);
    assertThat(lateResult.getStatus()).isEqualTo(Status.APPROVED);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale))
        .extracting(AcquirerEvent::transactionId)
        .containsExactly(lateResult.getTransactionId());
  }

  /** No other test of this class sends to this acquirer, so its longer timeout affects none. */
  @Test
  void extendsTheTimeoutOfAnAcquirerThatAnswersLate() {
    fixture.setLatency("c", 4_500);
    List<AcquirerOperation> sales = Stream.generate(Calls::createOperation).limit(3).toList();
    List<CompletableFuture<AcquirerResult>> results =
        sales.stream().map(sale -> fixture.startCall("c", createSale(sale))).toList();
    assertThat(results)
        .extracting(result -> result.join().getStatus())
        .containsOnly(Status.UNKNOWN);
    sales.forEach(this::awaitLateResult);

    assertThat(fixture.getStatus("c", createSale(createOperation()))).isEqualTo(Status.APPROVED);
    assertThat(getGauge("lantern_acquirer_error_ratio", "c")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void reportsUnknownAndNeverResendsWhenConnectionBreaks(String acquirer) {
    fixture.setMode(acquirer, "drop-responses");
    AcquirerOperation sale = createOperation();
    CompletableFuture<AcquirerResult> result = fixture.startCall(acquirer, createSale(sale));
    waitUntil("the sale arrives", () -> !fixture.findEvents(Type.AUTHORIZATION, sale).isEmpty());

    fixture.setMode(acquirer, "down");

    assertThat(result.join().getStatus()).isEqualTo(Status.UNKNOWN);
    waitUntil("the link is down", () -> !fixture.isReachable(acquirer));
    assertThat(fixture.getStatus(acquirer, createSale(createOperation())))
        .isEqualTo(Status.NOT_SENT);
    fixture.obtainApproval("e", createSale(createOperation()));

    fixture.resetFaults();
    assertThat(fixture.getStatus(acquirer, createInquiry(sale))).isEqualTo(Status.APPROVED);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale))
        .extracting(AcquirerEvent::respondedAtMs)
        .containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void detectsSilentCutAndKeepsConnectionForHeldRequest(String acquirer) {
    fixture.getRelay(acquirer).holdBytes();
    AcquirerOperation sale = createOperation();

    assertThat(fixture.getStatus(acquirer, createSale(sale))).isEqualTo(Status.UNKNOWN);
    assertThat(fixture.isReachable(acquirer)).isFalse();
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale)).isEmpty();

    fixture.getRelay(acquirer).releaseBytes();
    assertThat(awaitLateResult(sale).getStatus()).isEqualTo(Status.APPROVED);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void stopsPacedCallsThatTheNetworkWouldHold(String acquirer) throws InterruptedException {
    AcquirerCall.Builder inquiry = createInquiry(createOperation()).setPaced(true);
    fixture.getRelay(acquirer).holdBytes();
    CompletableFuture<AcquirerResult> heldResult = fixture.startCall(acquirer, inquiry);
    // Calls are written in order, so the held one has been written when this one is refused.
    fixture.startCall(acquirer, inquiry, () -> false).join();
    Thread.sleep(100);

    assertThat(fixture.getStatus(acquirer, inquiry)).isEqualTo(Status.NOT_SENT);

    fixture.getRelay(acquirer).releaseBytes();
    heldResult.join();
    waitUntil("paced calls resume", () -> fixture.getStatus(acquirer, inquiry) == Status.NOT_FOUND);
  }

  @Test
  void deliversSecondIsoResponseAsLateResult() {
    fixture.setMode("e", "duplicate-requests");
    AcquirerOperation sale = createOperation();

    long firstId = fixture.obtainApproval("e", createSale(sale));

    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale))
        .extracting(AcquirerEvent::transactionId)
        .containsExactlyInAnyOrder(firstId, awaitLateResult(sale).getTransactionId());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void matchesThousandsOfReorderedResponses(String acquirer) {
    new SimulatorControl(fixture.settings).setMode(new ModeRequest(acquirer, "slow", 0, 300));
    List<AcquirerOperation> sales = Stream.generate(Calls::createOperation).limit(3_000).toList();

    List<CompletableFuture<AcquirerResult>> results =
        sales.stream().map(sale -> fixture.startCall(acquirer, createSale(sale))).toList();

    List<Long> receivedIds =
        results.stream().map(result -> result.join().getTransactionId()).toList();
    List<Long> recordedIds = new ArrayList<>();
    AcquirerLog.readEvents(
        fixture.settings.recordDirectory(),
        event -> {
          if (event.reference() >= sales.getFirst().getReference()) {
            recordedIds.add(event.transactionId());
          }
        });
    assertThat(receivedIds).isEqualTo(recordedIds);
  }

  @Test
  void reversesOnlyItsOwnOriginalAfterStanWrapsAround() {
    AcquirerOperation first = createOperation();
    AcquirerOperation wrapped =
        first.toBuilder().setReference(first.getReference() - 999_999).build();
    assertThat(AcquirerReferences.getStan(wrapped.getReference()))
        .isEqualTo(AcquirerReferences.getStan(first.getReference()));
    fixture.obtainApproval("a", createSale(first));
    fixture.obtainApproval("a", createSale(wrapped));

    assertThat(fixture.getStatus("a", createReversal(wrapped))).isEqualTo(Status.MATCHED);

    assertThat(fixture.getStatus("a", createInquiry(first))).isEqualTo(Status.APPROVED);
    assertThat(fixture.getStatus("a", createInquiry(wrapped))).isEqualTo(Status.REVERSED);
  }

  @Test
  void publishesReachabilityAsMetric() {
    waitUntil("the loop counts as connected", () -> getConnectedLoopCount("f") == 1);

    fixture.setMode("f", "down");

    waitUntil("the loop counts as disconnected", () -> getConnectedLoopCount("f") == 0);
  }

  private double getConnectedLoopCount(String acquirer) {
    return getGauge("lantern_acquirer_connected_loops", acquirer);
  }

  private double getGauge(String name, String acquirer) {
    return fixture.metrics.scrape(name::equals).stream()
        .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
        .filter(point -> acquirer.equals(point.getLabels().get("acquirer")))
        .mapToDouble(GaugeSnapshot.GaugeDataPointSnapshot::getValue)
        .sum();
  }

  private AcquirerResult awaitLateResult(AcquirerOperation operation) {
    waitUntil("a late result arrives", () -> !findLateResults(operation).isEmpty());
    return findLateResults(operation).getFirst();
  }

  private List<AcquirerResult> findLateResults(AcquirerOperation operation) {
    return fixture.lateResults.stream()
        .filter(late -> late.reference() == operation.getReference())
        .map(AcquirerFixture.LateResult::result)
        .toList();
  }
}
