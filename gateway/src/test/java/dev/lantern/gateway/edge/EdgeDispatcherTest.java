package dev.lantern.gateway.edge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.dispatch.EdgeService;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EdgeDispatcherTest implements EdgeDispatcher.Host {
  private static final int MAX_REQUEST_COUNT = 10_000;
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("edge", Role.EDGE, Location.THIRD, 1),
              new Topology.Node("a1", Role.GATEWAY, Location.A, 1),
              new Topology.Node("a2", Role.GATEWAY, Location.A, 1),
              new Topology.Node("b", Role.GATEWAY, Location.B, 1)),
          1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess edgeProcess = world.startProcess("edge");
  private final EdgeDispatcher edge =
      new EdgeDispatcher(edgeProcess, edgeProcess.getNetwork(1), TOPOLOGY, MAX_REQUEST_COUNT, this);
  private final ModelGateway active = new ModelGateway(world.startProcess("a1"));
  private final ModelGateway sibling = new ModelGateway(world.startProcess("a2"));
  private final ModelGateway standby = new ModelGateway(world.startProcess("b"));
  private final List<MerchantResponse> responses = new ArrayList<>();
  private String connectionKey = "first";
  private int sentCount;
  private int connectionCloseCount;
  private boolean isAbandoned;
  private boolean isStopping;

  EdgeDispatcherTest() {
    world.setLinkModel((_, _, _) -> new long[] {DELAY_NANOS});
    active.setServing(true);
    runFor(3_000);
  }

  @Test
  void spreadsRequestsOverTheServingGatewaysAndAddsOnlyItsDistance() {
    sibling.setServing(true);
    runFor(20);

    sendRequests(100);
    runFor(ModelGateway.LATENCY_MILLIS + 30);

    assertEveryRequestApprovedOnce();
    assertThat(List.of(active.requests.size(), sibling.requests.size(), standby.requests.size()))
        .containsExactly(50, 50, 0);
  }

  @Test
  void replaysTheRequestsOfADeadSiteWithTheSameCallId() {
    sendRequests(1);
    runFor(100);
    active.process.kill();
    sibling.process.kill();
    runFor(1_700);
    assertThat(responses).isEmpty();

    standby.setServing(true);
    runFor(700);

    assertEveryRequestApprovedOnce();
    assertThat(standby.requests.getFirst().getHead().callId()).isNotNull();
    assertThat(standby.requests.getFirst().getHead())
        .isEqualTo(active.requests.getFirst().getHead());
  }

  @Test
  void tellsAPausedGatewayWhenTheRequestArrivedAtTheEdge() {
    long arrivalNanos = active.process.getMonotonicNanos();
    active.process.pause();
    sendRequests(1);
    runFor(900);

    active.process.resume();

    assertThat(active.requests.getFirst().getEarliestArrivalNanos())
        .isEqualTo(arrivalNanos - DELAY_NANOS);
  }

  @Test
  void releasesABacklogByCreditsOldestFirstAndLetsNewRequestsPass() {
    active.setServing(false);
    runFor(20);
    sendRequests(5_000);
    // The backlog is too old for its checkouts, so it no longer precedes every new request.
    runFor(3_000);
    standby.setServing(true);
    runFor(100);
    // Up to three round trips with the credits of a cold gateway.
    assertThat(standby.requests.size()).isBetween(2 * 256, 3 * 256);
    assertThat(standby.requests)
        .extracting(request -> Integer.parseInt(new String(request.getBody(), UTF_8)))
        .isSorted();

    sendRequests(1);
    runFor(15);
    assertThat(standby.requests)
        .anyMatch(request -> Arrays.equals(request.getBody(), "5000".getBytes(UTF_8)));

    runFor(900);
    assertEveryRequestApprovedOnce();
  }

  @Test
  void releasesTheBacklogOfAGapAtPeakWithin500Millis() {
    active.setServing(false);
    runFor(20);
    // 1.7 s of 12,000 payments a second, for one of 16 gateway loops.
    sendRequests(1_275);
    standby.setServing(true);
    runFor(500);

    assertThat(standby.requests.size()).isEqualTo(1_275);
  }

  @Test
  void aFrozenGatewayIgnoresTheRequestsThatWereSentElsewhereMeanwhile() {
    sibling.setServing(true);
    runFor(20);
    active.process.pause();
    sendRequests(10);
    runFor(1_300);
    assertEveryRequestApprovedOnce();

    active.process.resume();
    // The gateway is an outlier for 3 s, and its weight then rises for 3 s.
    runFor(7_000);
    assertThat(active.requests).isEmpty();
    sendRequests(10);
    runFor(600);

    assertThat(active.requests).hasSize(5);
    assertEveryRequestApprovedOnce();
  }

  @Test
  void aPauseOfTheEdgeCausesNoLoss() {
    sendRequests(10);
    edgeProcess.pause();
    runFor(5_000);
    edgeProcess.resume();
    runFor(1_000);

    assertEveryRequestApprovedOnce();
    assertThat(active.requests).hasSize(10);
  }

  @Test
  void doesNotReplayARequestWhoseMerchantHasGone() {
    sendRequests(1);
    runFor(100);
    active.process.kill();
    isAbandoned = true;
    standby.setServing(true);
    runFor(2_000);

    assertThat(standby.requests).isEmpty();
    assertThat(edge.getStatistics().openCount()).isZero();
  }

  @Test
  void waitsForAPushedDecisionWithoutPolling() {
    Function<MerchantRequest, MerchantResponse> approve = active.script;
    answerPending(true);
    sendRequests(1);
    runFor(20_000);
    assertThat(responses).isEmpty();
    assertThat(active.requests).hasSize(1);

    active.script = approve;
    active.watches.getFirst().run();
    runFor(ModelGateway.LATENCY_MILLIS + 100);

    assertEveryRequestApprovedOnce();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true||60000",
        "false||530",
        "true|wait=0|530",
        "false|respond-async, Wait = 5|5000",
        "true|wait=999|70000",
        "false|wait=soon|530"
      })
  void answersPendingAfterTheWait(
      boolean isOwnOperation, @Nullable String preference, long expectedMillis) {
    answerPending(isOwnOperation);
    sendRequest("/v1/payment_intents", preference);

    runFor(expectedMillis - 1);
    assertThat(responses).isEmpty();
    runFor(251);
    assertThat(getStatuses()).containsExactly(202);
  }

  /** The operation of a held call's key is created before or after the call's arrival. */
  @ParameterizedTest
  @CsvSource({"-500, 202", "500, 200"})
  void waitsForTheDecisionOnlyIfARetryHasOvertakenTheCall(long createdAfterMillis, int status) {
    Function<MerchantRequest, MerchantResponse> approve = active.script;
    long createdAtMillis = active.process.getWallClockMillis() + createdAfterMillis;
    active.script =
        _ ->
            new MerchantResponse(202, new byte[0])
                .setPendingOperation(
                    new MerchantResponse.PendingOperation(7, 0, 60, createdAtMillis));
    active.setServing(false);
    runFor(20);
    sendRequests(1);
    runFor(2_000);
    active.setServing(true);
    runFor(1_000);

    active.script = approve;
    active.watches.forEach(Runnable::run);
    runFor(1_000);

    assertThat(getStatuses()).containsExactly(status);
  }

  @Test
  void endsACallThatItsGatewayNeverAnswersBeforeCommonClientsTimeOut() {
    active.latencyMillis = 100_000;
    sendRequests(1);
    runFor(54_900);
    assertThat(responses).isEmpty();
    runFor(400);

    assertThat(getStatuses()).containsExactly(503);
  }

  @Test
  void passesOnALastingRefusalOfAServingGatewayAfterAFewAttempts() {
    active.script = _ -> RefusalReason.NO_ACQUIRER.createResponse();
    sendRequests(1);
    runFor(10_000);

    assertThat(active.requests).hasSize(6);
    assertThat(responses)
        .singleElement()
        .satisfies(
            response -> assertThat(response.getBody()).asString().contains("acquirer_unavailable"));
  }

  @Test
  void doesNotCountAHoldAsPartOfALastingRefusal() {
    Function<MerchantRequest, MerchantResponse> approve = standby.script;
    active.script = _ -> RefusalReason.NO_ACQUIRER.createResponse();
    standby.script = active.script;
    sendRequests(1);
    runFor(ModelGateway.LATENCY_MILLIS + 40);
    active.setServing(false);
    runFor(4_500);
    standby.setServing(true);
    runFor(ModelGateway.LATENCY_MILLIS + 200);
    standby.script = approve;
    runFor(2_000);

    assertEveryRequestApprovedOnce();
    assertThat(standby.requests).hasSize(2);
  }

  @Test
  void passesOnARateLimitAtOnce() {
    active.script = _ -> RefusalReason.MERCHANT_EXCESS.createResponse();
    sendRequests(1);
    runFor(600);

    assertThat(getStatuses()).containsExactly(429);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 429})
  void passesOnNoClientErrorThatIgnoresTheKeyAfterALostAttempt(int status) {
    sendRequests(1);
    runFor(100);
    active.process.kill();
    sibling.script = _ -> ApiError.ofStatus(status, "").createResponse();
    sibling.setServing(true);
    runFor(10_000);

    assertThat(getStatuses()).containsExactly(503);
  }

  @Test
  void oneConnectionCannotTakeTheBudgetFromOthersDuringATakeover() {
    active.setServing(false);
    runFor(20);
    sendRequests(MAX_REQUEST_COUNT);
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < MAX_REQUEST_COUNT / 2; index++) {
      MerchantRequest.Head head = new MerchantRequest.Head("POST", "/", "", "", null, null);
      edge.handleRequest(
          new MerchantRequest(head, new byte[500], index, () -> false),
          response -> statuses.add(response.getStatus()));
      sendRequests(1);
    }
    runFor(300);
    assertThat(edge.getStatistics().heldCount()).isEqualTo(MAX_REQUEST_COUNT);
    standby.setServing(true);
    runFor(5_000);

    assertThat(statuses).hasSize(MAX_REQUEST_COUNT / 2).containsOnly(200);
    assertThat(getStatuses()).hasSize(sentCount).containsOnly(200, 503);
  }

  /** Each invented key counts as a small merchant, whose queued calls are shed last. */
  @Test
  void oneConnectionWithManyKeysCannotDisplaceAMerchantsQueuedCallsDuringATakeover() {
    active.process.kill();
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < MAX_REQUEST_COUNT + 200; index++) {
      boolean isMerchant = index >= MAX_REQUEST_COUNT && index % 2 == 0;
      MerchantRequest.Head head =
          new MerchantRequest.Head(
              "POST", "/", "Bearer " + (isMerchant ? "key" : index), "", null, null);
      edge.handleRequest(
          new MerchantRequest(head, new byte[500], isMerchant ? index : connectionKey, () -> false),
          isMerchant ? response -> statuses.add(response.getStatus()) : responses::add);
    }
    runFor(1_700);
    standby.adoptView(2, "b", "b");
    standby.setServing(true);
    runFor(5_000);

    assertThat(statuses).hasSize(100).containsOnly(200);
    assertThat(getStatuses()).hasSize(MAX_REQUEST_COUNT + 100).containsOnly(200, 503);
  }

  @Test
  void waitingCallsOfOneConnectionYieldToAPaymentAndGetTheirPendingResponse() {
    Function<MerchantRequest, MerchantResponse> approve = active.script;
    answerPending(false);
    for (int count = 0; count < MAX_REQUEST_COUNT; count++) {
      sendRequest("/v1/refunds", "wait=70");
    }
    runFor(10_000);
    active.script = approve;
    connectionKey = "second";
    sendRequests(1);
    runFor(600);

    assertThat(getStatuses()).containsExactly(202, 200);
  }

  @Test
  void passesOnTheLargePendingResponsesThatExceedAConnectionsShare() {
    active.script =
        _ ->
            new MerchantResponse(202, new byte[100_000])
                .setPendingOperation(new MerchantResponse.PendingOperation(7, 0, 0, 0));
    for (int round = 0; round < 2; round++) {
      responses.clear();
      connectionKey = "first";
      for (int count = 0; count < 200; count++) {
        sendRequest("/v1/refunds", "wait=60");
        runFor(10);
      }
      connectionKey = "second";
      sendRequest("/v1/refunds", "wait=60");
      runFor(1_000);
      // Half of the 10 MB holds 52 responses, and the second connection's call waits too.
      assertThat(getStatuses()).hasSize(200 - 52).containsOnly(202);

      runFor(60_000);
      assertThat(getStatuses()).hasSize(201).containsOnly(202);
    }
  }

  @Test
  void boundsTheWatchesThatOutliveTheirCalls() {
    answerPending(false);
    for (int count = 0; count < 20_000; count++) {
      sendRequest("/v1/refunds", "wait=1");
      runFor(1);
    }
    runFor(2_000);

    assertThat(getStatuses()).hasSize(sentCount).containsOnly(202);
    assertThat(active.watches).hasSize(EdgeService.MAX_WATCH_COUNT);
  }

  @Test
  void largeResponsesDoNotOverflowTheLinkThatPaymentsShare() {
    // The transport drops what exceeds 16 MiB of unsent frames.
    long[] queuedBytes = {0};
    world.setLinkModel((_, _, message) -> {
      int sizeBytes = message.getSerializedSize();
      assertThat(queuedBytes[0] += sizeBytes).isLessThan(16 << 20);
      world.schedule(DELAY_NANOS, () -> queuedBytes[0] -= sizeBytes);
      return new long[] {DELAY_NANOS};
    });
    active.script = _ -> new MerchantResponse(203, new byte[512 * 1024]);
    sendRequests(40);
    runFor(4_000);

    assertThat(getStatuses()).hasSize(sentCount).containsOnly(203);
  }

  @Test
  void itsOwnRefusalsHaveTheHeadersOfEveryResponse() {
    standby.adoptView(2, "b");
    runFor(200);

    assertThat(edge.createRefusal(413, "").getHeaderNamesAndValues())
        .map(AsciiString::toString)
        .containsSequence("lantern-site", "b", "lantern-epoch", "2", "request-id");
  }

  @Test
  void releasesHeldRequestsWhateverTheOriginOfTheGatewaysClock() {
    active.setServing(false);
    for (int count = 0; count < 8; count++) {
      world.findProcess("b").orElseThrow().kill();
      ModelGateway restarted = new ModelGateway(world.startProcess("b"));
      runFor(1_000);
      sendRequests(1);
      restarted.setServing(true);
      runFor(1_000);
      assertEveryRequestApprovedOnce();
    }
  }

  @Test
  void refusesBeyondItsBudgetAndAfterTheHoldTimeout() {
    active.setServing(false);
    runFor(20);
    sendRequests(MAX_REQUEST_COUNT + 1);
    runFor(29_900);
    assertThat(getStatuses()).containsExactly(503);

    runFor(400);

    assertThat(getStatuses()).hasSize(MAX_REQUEST_COUNT + 1).containsOnly(503);
    assertThat(edge.getStatistics().heldCount()).isZero();
  }

  @Test
  void sendsMerchantsElsewhereWhenOnlyItsOwnLinkToTheActiveSiteIsCut() {
    world.setLinkModel(
        (source, _, _) -> source.node().startsWith("a") ? new long[0] : new long[] {DELAY_NANOS});
    sendRequests(1);
    runFor(4_000);
    sendRequest("/ready", null);
    assertThat(getStatuses()).containsExactly(200);

    runFor(2_000);
    sendRequest("/ready", null);

    assertThat(getStatuses()).containsExactly(200, 503, 503);
    assertThat(connectionCloseCount).isPositive();
    assertThat(edge.getStatistics().reachableGateways()).containsExactly("b");
  }

  @Test
  void holdsRequestsAndStaysReadyThroughASlowTakeover() {
    active.process.kill();
    sibling.process.kill();
    standby.adoptView(2, "a");
    sendRequests(1);
    runFor(20_000);
    sendRequest("/ready", null);

    standby.setServing(true);
    runFor(1_000);

    assertEveryRequestApprovedOnce();
  }

  @Test
  void answersAWaitingCallBeforeItStops() {
    answerPending(true);
    sendRequests(1);
    isStopping = true;
    runFor(10_300);

    assertThat(getStatuses()).containsExactly(202);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.0005, 0.005})
  void answersEveryRequestOnceOverLinksThatLoseDuplicateAndReorder(double faultShare) {
    sibling.setServing(true);
    RandomGenerator random = world.getRandom();
    world.setLinkModel((_, _, _) -> {
      if (random.nextDouble() >= faultShare) {
        return new long[] {DELAY_NANOS};
      }
      return random.longs(random.nextInt(3), DELAY_NANOS, 20 * DELAY_NANOS).toArray();
    });
    for (int count = 0; count < 2_000; count++) {
      sendRequests(1);
      runFor(10);
    }
    runFor(25_000);

    assertThat(edge.getStatistics().replayCount()).isPositive();
    assertEveryRequestApprovedOnce();
  }

  @Override
  public boolean isStopping() {
    return isStopping;
  }

  @Override
  public void closeConnections() {
    connectionCloseCount++;
  }

  @Override
  public void recordResponse(MerchantResponse response) {
    // The responses are recorded where the merchant receives them.
  }

  private void answerPending(boolean isAwaited) {
    active.script =
        _ ->
            new MerchantResponse(202, new byte[0])
                .setPendingOperation(
                    new MerchantResponse.PendingOperation(7, isAwaited ? 60 : 0, 60, 0));
  }

  private void sendRequests(int count) {
    for (int index = 0; index < count; index++) {
      sendRequest("/v1/payment_intents", null);
    }
  }

  private void sendRequest(String path, @Nullable String preference) {
    byte[] body = Integer.toString(sentCount++).getBytes(UTF_8);
    MerchantRequest.Head head =
        new MerchantRequest.Head("POST", path, "Bearer key", "key", null, null, preference, null);
    edge.handleRequest(
        new MerchantRequest(head, body, connectionKey, () -> isAbandoned),
        response -> {
          responses.add(response);
          if (response.getStatus() == 200 && !path.equals("/ready")) {
            assertThat(response.getBody()).isEqualTo(body);
          }
        });
  }

  private void assertEveryRequestApprovedOnce() {
    assertThat(getStatuses()).hasSize(sentCount).containsOnly(200);
  }

  private List<Integer> getStatuses() {
    return responses.stream().map(MerchantResponse::getStatus).toList();
  }

  private void runFor(long millis) {
    world.runFor(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
