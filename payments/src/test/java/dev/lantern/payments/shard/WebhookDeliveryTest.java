package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.webhook.WebhookOutbox;
import dev.lantern.payments.webhook.WebhookSender;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.WebhookService;
import dev.lantern.payments.webhook.proto.DeliveryKey;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.PollWebhookWork;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.payments.webhook.proto.WebhookProgress;
import dev.lantern.payments.webhook.proto.WebhookWork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The webhook service against real shards, with merchants' servers simulated. */
final class WebhookDeliveryTest {
  private static final long HEALTHY_ID = 1;
  private static final long DEAD_ID = 2;

  private record Request(long endpointId, Operation operation, long timeMs, Result result) {}

  private final List<Request> requests = new ArrayList<>();
  private SimulatedShards cluster = new SimulatedShards(2);
  private BiFunction<Long, Operation, Result> server =
      (endpointId, operation) ->
          endpointId == HEALTHY_ID ? Result.ACKNOWLEDGED : Result.UNREACHABLE;
  private List<String> enabledEvents = List.of("payment_intent.succeeded");
  private long version;
  private long endpointCreatedAtMs = 1;
  private long responseDelayMs = 50;

  @Test
  void sendsEachMatchingEventOnceFromRightAfterRegistration() {
    startService();
    cluster.completeOperation(createSale("before", 1));
    cluster.runForSeconds(2);
    registerEndpoints(HEALTHY_ID);

    Operation approved = cluster.completeOperation(createSale("approved", 1)).getOperation();
    cluster.completeOperation(
        createSale("foreign", 1).toBuilder().setMerchant(MERCHANT + 1).build());
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    cluster.completeOperation(createSale("declined", 1));
    cluster.runForSeconds(60);

    assertThat(requests).map(Request::operation).containsExactly(approved);
    int commandCount = cluster.getCommandCount();
    startService();
    cluster.runForSeconds(60);
    assertThat(requests).hasSize(1);
    assertThat(cluster.getCommandCount()).isEqualTo(commandCount);
  }

  @Test
  void sendsEachEventOfARefundOrFailedCaptureAndRetriesOnlyTheRejectedOne() {
    List<String> types = new ArrayList<>();
    WebhookSender sender =
        (endpoint, event, onResult) -> {
          String type = event.type().getLabel();
          boolean isRejected = type.equals("charge.refunded") && !types.contains(type);
          types.add(type);
          getGateway()
              .execute(() -> onResult.accept(isRejected ? Result.REJECTED : Result.ACKNOWLEDGED));
          return () -> {};
        };
    updateView(
        new WebhookService("a-gateway", getGateway(), cluster.shardClient, cluster.lease, sender));
    enabledEvents = List.of("refund.*", "charge.refunded", "payment_intent.payment_failed");
    registerEndpoints(HEALTHY_ID);
    Operation sale = cluster.completeOperation(createSale("sale", 100)).getOperation();
    Operation hold =
        cluster
            .completeOperation(createPayment(OperationKind.AUTHORIZATION, "hold", 100))
            .getOperation();

    cluster.completeOperation(createFollowUp(OperationKind.REFUND, "paid", sale, 10));
    cluster.runForSeconds(30);
    assertThat(types)
        .containsExactly("refund.created", "refund.updated", "charge.refunded", "charge.refunded");

    types.clear();
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    cluster.completeOperation(createFollowUp(OperationKind.REFUND, "declined", sale, 10));
    cluster.completeOperation(createFollowUp(OperationKind.CAPTURE, "capture", hold, 0));
    cluster.runForSeconds(30);
    assertThat(types)
        .containsExactlyInAnyOrder(
            "refund.failed", "refund.updated", "payment_intent.payment_failed");
  }

  @Test
  void deadEndpointDelaysNoOtherAndCatchesUpWhenItReturns() {
    startService();
    registerEndpoints(HEALTHY_ID, DEAD_ID);
    submitSales(3_000, 0.01);
    cluster.runForSeconds(2);

    assertThat(getAcknowledged(HEALTHY_ID))
        .hasSize(3_000)
        .allMatch(
            request -> request.timeMs() - Operations.getDecidedAtMs(request.operation()) < 1_000);
    assertThat(requests).filteredOn(request -> request.endpointId() == DEAD_ID).hasSizeLessThan(12);

    server = (endpointId, operation) -> Result.ACKNOWLEDGED;
    cluster.runForSeconds(300);
    assertThat(getAcknowledged(DEAD_ID))
        .map(Request::operation)
        .hasSize(3_000)
        .doesNotHaveDuplicates();
  }

  @Test
  void eventThatAlwaysTimesOutBlocksNoOtherAndIsDroppedAfterThreeDays() {
    registerEndpoints(HEALTHY_ID);
    submitSales(20, 0);
    cluster.runForSeconds(1);
    server =
        (endpointId, operation) ->
            operation.getAmount() == 1 ? Result.UNREACHABLE : Result.ACKNOWLEDGED;
    startService();
    cluster.runForSeconds(120);
    assertThat(getAcknowledged(HEALTHY_ID)).hasSize(19);

    long startMs = getGateway().getWallClockMillis();
    for (int hour = 1; hour <= 100; hour++) {
      cluster.getProcess("a-store").setWallClockErrorMillis(TimeUnit.HOURS.toMillis(hour));
      cluster.runForSeconds(15);
    }
    assertThat(requests).filteredOn(request -> request.result() == Result.UNREACHABLE).hasSize(83);
    assertThat(requests.getLast().timeMs() - startMs).isGreaterThan(72 * 15_000L);
  }

  @Test
  void forgetsTheEndpointsThatTheSystemShardLost() {
    WebhookService service = startService();
    registerEndpoints(DEAD_ID);
    submitSales(1, 2);
    assertThat(requests).map(Request::endpointId).containsExactly(DEAD_ID);

    cluster.loseSystemShard();
    updateView(service);
    requests.clear();
    version = 0;
    registerEndpoints(HEALTHY_ID);
    cluster.isRecoveryHold = false;
    updateView(service);
    submitSales(2, 5);

    assertThat(requests).map(Request::endpointId).containsOnly(HEALTHY_ID);
  }

  @Test
  void deletedEndpointGetsNoRetry() {
    startService();
    registerEndpoints(DEAD_ID);
    submitSales(1, 2);
    registerEndpoints();
    cluster.runForSeconds(300);

    assertThat(requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedEndpointGetsNoQueuedEventEvenIfItIsCreatedAgain(boolean isCreatedAgain) {
    server = (_, _) -> Result.REJECTED;
    responseDelayMs = 2_000;
    startService();
    registerEndpoints(HEALTHY_ID);
    submitSales(50, 0);
    cluster.runForSeconds(2);

    registerEndpoints();
    if (isCreatedAgain) {
      endpointCreatedAtMs++;
      registerEndpoints(HEALTHY_ID);
    }
    cluster.runForSeconds(0.5);
    assertThat(requests).isNotEmpty();
    requests.clear();
    cluster.runForSeconds(300);

    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryThatAFormerGatewayStoresLateIsSent(boolean isCommitSlow) {
    startService();
    registerEndpoints(HEALTHY_ID);
    Operation sale = cluster.completeOperation(createSale("late", 1)).getOperation();
    int shard = References.getShard(sale.getReference());
    long nowMs = getGateway().getWallClockMillis();
    // This retry moves the dispatcher's scan past the due time of the next one.
    commitProgress(shard, createRetry(sale, 1, nowMs + 5_000));
    cluster.runForSeconds(10);
    requests.clear();

    WebhookProgress lateRetry = createRetry(sale, 2, nowMs);
    if (isCommitSlow) {
      new WebhookOutbox(cluster.getShardOf(sale.getReference()).getStorage("a-store"))
          .applyProgress(lateRetry);
    } else {
      commitProgress(shard, lateRetry);
    }
    cluster.runForSeconds(isCommitSlow ? 60 : 3);

    assertThat(requests).map(Request::operation).containsExactly(sale);
  }

  @Test
  void backlogOfDueRetriesDelaysNoNewEvent() {
    registerEndpoints(HEALTHY_ID);
    Operation sale = cluster.completeOperation(createSale("sale", 1)).getOperation();
    for (int command = 0; command < 100; command++) {
      WebhookProgress.Builder backlog = WebhookProgress.newBuilder();
      for (int index = 0; index < 200; index++) {
        backlog
            .addAddedBuilder()
            .setKey(DeliveryKey.newBuilder().setId(200 * command + index))
            .setMerchant(MERCHANT + 1)
            .addAllReferences(Collections.nCopies(32, sale.getReference()));
      }
      commitProgress(References.getShard(sale.getReference()), backlog.build());
    }
    cluster.runForSeconds(5);

    startService();
    cluster.runForSeconds(1);

    assertThat(requests).map(Request::operation).containsExactly(sale);
  }

  @Test
  void positionFromALostHistorySkipsNoEvent() {
    registerEndpoints(HEALTHY_ID);
    submitSales(10, 0.1);
    for (int shard = 1; shard <= 2; shard++) {
      commitProgress(shard, WebhookProgress.newBuilder().setPosition(1_000).build());
      PollWebhookWork.Builder poll = PollWebhookWork.newBuilder().setRecoveryId(42);
      poll.getProgressBuilder().setPosition(1);
      sendPoll(shard, poll);
    }

    startService();
    cluster.runForSeconds(5);

    assertThat(requests).hasSize(10);
  }

  @Test
  void gatewayThatMissedTheRecoveryHoldForgetsTheLostEndpoints() {
    WebhookService service = startService();
    registerEndpoints(DEAD_ID);
    submitSales(1, 2);

    cluster.recoveryId++;
    cluster.loseSystemShard();
    cluster.isRecoveryHold = false;
    requests.clear();
    version = 0;
    registerEndpoints(HEALTHY_ID);
    updateView(service);
    submitSales(2, 5);

    assertThat(requests).map(Request::endpointId).containsOnly(HEALTHY_ID);
  }

  @Test
  void takesOverTheShardsOfAnIsolatedGateway() {
    startService()
        .updateView(
            cluster.getView().toBuilder()
                .addAllLiveGateways(List.of("a-gateway", "isolated"))
                .addIsolatedGateways("isolated")
                .build());
    registerEndpoints(HEALTHY_ID);
    submitSales(20, 0.1);
    cluster.runForSeconds(5);

    assertThat(requests).hasSize(20);
  }

  @Test
  void gatewayWithoutLeaseSendsNothingUntilItHasOne() {
    registerEndpoints(HEALTHY_ID);
    submitSales(1, 2);
    cluster.lease.release();
    startService();
    cluster.runForSeconds(3);
    assertThat(requests).isEmpty();

    cluster.grantLease();
    cluster.runForSeconds(30);
    assertThat(requests).hasSize(1);
  }

  @Test
  void repeatedOlderChangeDoesNotReplaceEndpoints() {
    registerEndpoints(DEAD_ID);
    MerchantWebhooks current = registerEndpoints(HEALTHY_ID);
    version = 0;

    assertThat(registerEndpoints(DEAD_ID)).isEqualTo(current);
  }

  static LongStream createSeeds() {
    return LongStream.rangeClosed(1, 40);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("createSeeds")
  void everyEventIsAcknowledgedDespiteLostDispatchersAndLeaders(long seed) {
    cluster = new SimulatedShards(2, seed);
    RandomGenerator random = cluster.world.getRandom();
    registerEndpoints(HEALTHY_ID);
    server = (endpointId, operation) -> Result.values()[random.nextInt(3)];
    cluster.world.setLinkModel((source, destination, message) ->
        random.longs(random.nextInt(20) == 0 ? random.nextInt(3) : 1, 0, 300_000_000).toArray());
    WebhookService service = startService();
    for (int step = 0; step < 300; step++) {
      var unused = cluster.startOperation(createSale("key" + step, 1));
      switch (random.nextInt(30)) {
        case 0 -> cluster.changeLeaders(SimulatedShards.STORES.get(step % 2), random.nextBoolean());
        case 1 -> cluster.shards.forEach(TestShardGroup::restartFollower);
        case 2 -> {
          // The old dispatcher overlaps with its successor, and then loses what it has in memory.
          WebhookService previous = service;
          getGateway()
              .schedule(
                  random.nextLong(2_000_000_000), () -> previous.updateView(cluster.getView()));
          service = startService();
        }
        default -> {}
      }
      cluster.runForSeconds(0.2);
    }
    server = (endpointId, operation) -> Result.ACKNOWLEDGED;
    cluster.runForSeconds(600);
    // The lookups below are not repeated after a timeout.
    cluster.world.setLinkModel((source, destination, message) -> new long[] {100_000});

    List<Operation> approvals = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      approvals.add(cluster.findByKey("key" + step).getOperation());
    }
    approvals.removeIf(operation -> !Operations.isPosted(operation));
    assertThat(approvals).hasSizeGreaterThan(250);
    assertThat(getAcknowledged(HEALTHY_ID)).map(Request::operation).containsAll(approvals);
  }

  private WebhookService startService() {
    WebhookService service =
        new WebhookService(
            "a-gateway", getGateway(), cluster.shardClient, cluster.lease, this::sendEvent);
    updateView(service);
    return service;
  }

  private void updateView(WebhookService service) {
    service.updateView(cluster.getView().toBuilder().addLiveGateways("a-gateway").build());
  }

  private Cancellable sendEvent(WebhookEndpoint endpoint, Event event, Consumer<Result> onResult) {
    Result result = server.apply(endpoint.getId(), event.getOperation());
    requests.add(
        new Request(
            endpoint.getId(), event.getOperation(), getGateway().getWallClockMillis(), result));
    long delayMs = result == Result.UNREACHABLE ? WebhookSender.TIMEOUT_MS : responseDelayMs;
    return getGateway()
        .schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), () -> onResult.accept(result));
  }

  private MerchantWebhooks registerEndpoints(long... ids) {
    MerchantWebhooks.Builder webhooks =
        MerchantWebhooks.newBuilder().setMerchant(MERCHANT).setVersion(++version);
    for (long id : ids) {
      webhooks
          .addEndpointsBuilder()
          .setId(id)
          .setCreatedAtMs(endpointCreatedAtMs)
          .addAllEnabledEvents(enabledEvents);
    }
    return cluster.callLeader(
        Topology.SYSTEM_SHARD,
        MerchantCommand.newBuilder().setWebhooks(webhooks).build(),
        MerchantWebhooks.getDefaultInstance());
  }

  private static WebhookProgress createRetry(Operation sale, long id, long dueAtMs) {
    WebhookProgress.Builder progress = WebhookProgress.newBuilder();
    progress
        .addAddedBuilder()
        .setKey(DeliveryKey.newBuilder().setId(id).setDueAtMs(dueAtMs))
        .setMerchant(MERCHANT)
        .setEndpointId(HEALTHY_ID)
        .addReferences(sale.getReference());
    return progress.build();
  }

  private void commitProgress(int shard, WebhookProgress progress) {
    sendPoll(shard, PollWebhookWork.newBuilder().setProgress(progress));
  }

  private void sendPoll(int shard, PollWebhookWork.Builder poll) {
    cluster.shardClient.call(
        shard, poll.build(), WebhookWork.getDefaultInstance(), 100_000_000, _ -> {}, () -> {});
    cluster.runForSeconds(0.2);
  }

  private void submitSales(int count, double intervalSeconds) {
    for (int amount = 1; amount <= count; amount++) {
      var unused = cluster.startOperation(createSale("key" + amount, amount));
      cluster.runForSeconds(intervalSeconds);
    }
  }

  private List<Request> getAcknowledged(long endpointId) {
    return requests.stream()
        .filter(request ->
            request.endpointId() == endpointId && request.result() == Result.ACKNOWLEDGED)
        .toList();
  }

  private Scheduler getGateway() {
    return cluster.getProcess("a-gateway");
  }
}
