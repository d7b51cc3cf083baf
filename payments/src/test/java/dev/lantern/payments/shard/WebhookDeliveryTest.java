package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.webhook.WebhookSender;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.WebhookService;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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

  private void sendEvent(WebhookEndpoint endpoint, Event event, Consumer<Result> onResult) {
    Result result = server.apply(endpoint.getId(), event.getOperation());
    requests.add(
        new Request(
            endpoint.getId(), event.getOperation(), getGateway().getWallClockMillis(), result));
    long delayMs = result == Result.UNREACHABLE ? WebhookSender.TIMEOUT_MS : 50;
    getGateway().schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), () -> onResult.accept(result));
  }

  private MerchantWebhooks registerEndpoints(long... ids) {
    MerchantWebhooks.Builder webhooks =
        MerchantWebhooks.newBuilder().setMerchant(MERCHANT).setVersion(++version);
    for (long id : ids) {
      webhooks.addEndpointsBuilder().setId(id).addAllEnabledEvents(enabledEvents);
    }
    return cluster.callLeader(
        Topology.SYSTEM_SHARD,
        MerchantCommand.newBuilder().setWebhooks(webhooks).build(),
        MerchantWebhooks.getDefaultInstance());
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
