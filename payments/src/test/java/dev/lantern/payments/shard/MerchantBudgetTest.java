package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.webhook.proto.GetWebhooks;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one merchant with the largest metadata can make a store keep, read and send. */
final class MerchantBudgetTest {
  private static final ByteString DETAILS = ByteString.copyFrom(new byte[100_000]);
  private static final int OTHER_MERCHANT = 8;
  private static final long LINK_BYTES_PER_SECOND = 50 << 20;

  /** A connection drops messages from 16 MiB. */
  private static final long MAX_LINK_BACKLOG_BYTES = 5 << 20;

  private final SimulatedShards cluster = new SimulatedShards(4);
  private long maxLinkBacklogBytes;

  @Test
  void largePaymentsInDoubtStayWithinTheQuotaAlsoUnderANewLeader() {
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;

    long pendingCount = countPendingSales(0, 600);
    cluster.changeLeaders("b-store", true);

    assertThat(pendingCount * DETAILS.size()).isBetween(40L << 20, 50L << 20);
    assertThat(countPendingSales(600, 700)).isZero();
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    cluster.completeOperation(
        addDetails(createSale("other", 100)).toBuilder().setMerchant(OTHER_MERCHANT).build());
  }

  @Test
  void decidedPaymentsReleaseTheQuota() {
    for (int index = 0; index < 600; index++) {
      cluster.completeOperation(addDetails(createSale("sale" + index, 100)));
    }
    assertThat(cluster.acquirers.calls).hasSize(600);
  }

  @Test
  void largeRefundsInDoubtStayWithinTheQuota() {
    Operation[] sales = new Operation[700];
    for (int index = 0; index < sales.length; index++) {
      sales[index] = cluster.completeOperation(createSale("sale" + index, 100)).getOperation();
    }
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;

    long pendingCount =
        IntStream.range(0, sales.length)
            .mapToObj(index -> createFollowUp(OperationKind.REFUND, "r" + index, sales[index], 1))
            .map(refund -> cluster.submitOperation(addDetails(refund)))
            .filter(SubmissionResult.Pending.class::isInstance)
            .count();

    assertThat(pendingCount * DETAILS.size()).isBetween(40L << 20, 50L << 20);
  }

  @Test
  void merchantThatHoldsNothingIsServedWhileOthersFillTheQuota() {
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    // The first merchant takes three quarters, and each of the next seven tries 100 payments.
    for (int index = 0; index < 1_200; index++) {
      Operation sale = addDetails(createSale("sale" + index, 100));
      cluster.submitOperation(sale.toBuilder().setMerchant(100 + Math.max(4, index / 100)).build());
    }
    cluster.acquirers.nextStatus = () -> Status.APPROVED;

    cluster.completeOperation(addDetails(createSale("other", 100)));
  }

  @Test
  void largeDeferredRefundsLeaveTheQuotaOfPaymentsAlone() {
    Operation[] sales = new Operation[1_000];
    for (int index = 0; index < sales.length; index++) {
      Operation.Builder sale = createSale("sale" + index, 100).toBuilder();
      sales[index] =
          cluster.completeOperation(sale.setMerchant(100 + index % 5).build()).getOperation();
    }
    cluster.shards.forEach(shard -> shard.getSettlement().drainingAcquirers.add("a"));
    for (int index = 0; index < sales.length; index++) {
      cluster.submitOperation(
          addDetails(createFollowUp(OperationKind.REFUND, "r" + index, sales[index], 1)));
    }

    var answers =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.startOperation(addDetails(createSale("new" + index, 100))))
            .toList();

    assertThat(answers)
        .map(cluster::awaitResult)
        .hasOnlyElementsOfType(SubmissionResult.Completed.class);
  }

  @Test
  void refundsBeyondTheRecoveryCapacityAreDeferredAndNotSent() {
    Operation sale = cluster.completeOperation(createSale("sale", 100)).getOperation();
    cluster.getShardOf(sale.getReference()).getSettlement().maxOpenCount = 4 * 10;
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;

    for (int index = 0; index < 30; index++) {
      assertThat(
              cluster.submitOperation(createFollowUp(OperationKind.REFUND, "r" + index, sale, 1)))
          .isInstanceOf(SubmissionResult.Pending.class);
    }

    assertThat(cluster.acquirers.calls).hasSize(1 + 10);
  }

  @Test
  void refundListsAreLimitedByTheBytesThatTheyRead() {
    Operation sale = cluster.completeOperation(createSale("sale", 100)).getOperation();
    for (int index = 0; index < 20; index++) {
      cluster.completeOperation(
          addDetails(createFollowUp(OperationKind.REFUND, "r" + index, sale, 1)));
    }
    FindOperation.Builder query = FindOperation.newBuilder().setReference(sale.getReference());
    FindOperation listQuery = query.clone().setMerchant(MERCHANT).setWithFollowUps(true).build();
    AtomicInteger listCount = new AtomicInteger();

    for (int index = 0; index < 500; index++) {
      cluster.queries.findOperation(listQuery, _ -> listCount.incrementAndGet(), () -> {});
    }
    long startNanos = cluster.world.getNowNanos();
    cluster.findOperation(query.setMerchant(OTHER_MERCHANT));
    long otherMillis = TimeUnit.NANOSECONDS.toMillis(cluster.world.getNowNanos() - startNanos);
    cluster.runForSeconds(0.5);

    assertThat(otherMillis).isLessThan(100);
    assertThat(listCount).hasValueBetween(5, 25);
  }

  @Test
  void retrievalsOfUnderHalfOfTheReadBudgetAreServed() {
    Operation sale = cluster.completeOperation(addDetails(createSale("sale", 100))).getOperation();
    FindOperation query =
        FindOperation.newBuilder().setMerchant(MERCHANT).setReference(sale.getReference()).build();
    AtomicInteger responseCount = new AtomicInteger();

    // 25 MB a second.
    for (int index = 0; index < 2_500; index++) {
      cluster.queries.findOperation(query, _ -> responseCount.incrementAndGet(), () -> {});
      cluster.runForSeconds(0.004);
    }
    cluster.runForSeconds(5);

    assertThat(responseCount).hasValue(2_500);
  }

  @Test
  void largeListsDoNotFillTheConnection() {
    ListOperations query = createLargeList();
    AtomicInteger pageCount = new AtomicInteger();

    runBurst(_ -> cluster.queries.listOperations(query, _ -> pageCount.addAndGet(1), () -> {}));

    assertThat(pageCount).hasValueGreaterThan(50);
  }

  @Test
  void pagesThatWaitForASlowShardHoldBoundedMemory() {
    ListOperations query = createLargeList();
    int readTypeId = MessageTypes.getTypeId(ReadOperations.getDefaultInstance());
    AtomicLong receivedBytes = new AtomicLong();
    cluster.world.setLinkModel((_, _, message) -> {
      receivedBytes.addAndGet(message.getSerializedSize());
      return message instanceof RpcRequest request
              && request.getTypeId() == readTypeId
              && request.getScope() == 1
          ? new long[0]
          : new long[] {100_000};
    });
    AtomicInteger timeoutCount = new AtomicInteger();

    for (int index = 0; index < 300; index++) {
      cluster.queries.listOperations(query, _ -> {}, timeoutCount::incrementAndGet);
    }
    cluster.runForSeconds(5);

    assertThat(timeoutCount).hasValue(300);
    assertThat(receivedBytes).hasValueLessThan(16 << 20);
  }

  @Test
  void replaysOfALargePaymentDoNotFillTheConnection() {
    Operation payment =
        cluster
            .completeOperation(addDetails(createPayment(OperationKind.AUTHORIZATION, "key", 100)))
            .getOperation();
    Operation cancel = createFollowUp(OperationKind.CANCEL, "cancel", payment, 0);
    assertThat(cluster.submitOperation(cancel))
        .isInstanceOfSatisfying(
            SubmissionResult.Completed.class, result -> assertThat(result.isReplay()).isFalse());

    runBurst(_ -> {
      var unused = cluster.startOperation(cancel);
    });

    assertThat(cluster.completeOperation(cancel).getPayment().getDetails()).isEqualTo(DETAILS);
  }

  @Test
  void largePaymentsDoNotFillTheConnection() {
    runBurst(index -> {
      var unused = cluster.startOperation(addDetails(createSale("sale" + index, 100)));
    });

    assertThat(cluster.acquirers.calls).hasSize(300 + 1);
  }

  @Test
  void readsOfLargeWebhookEndpointsDoNotFillTheConnection() {
    MerchantWebhooks.Builder webhooks = MerchantWebhooks.newBuilder().setMerchant(MERCHANT);
    webhooks.setVersion(1).addEndpointsBuilder().setDescription("x".repeat(1_600_000));
    cluster.callLeader(
        Topology.SYSTEM_SHARD,
        MerchantCommand.newBuilder().setWebhooks(webhooks).build(),
        MerchantWebhooks.getDefaultInstance());
    AtomicInteger readCount = new AtomicInteger();

    runBurst(_ ->
        cluster.shardClient.callForMerchant(
            MERCHANT,
            Topology.SYSTEM_SHARD,
            GetWebhooks.newBuilder().setMerchant(MERCHANT).build(),
            MerchantWebhooks.getDefaultInstance(),
            TimeUnit.SECONDS.toNanos(4),
            _ -> readCount.incrementAndGet(),
            () -> {}));

    assertThat(readCount).hasPositiveValue();
  }

  /** Starts 300 requests on slow connections, and checks the backlog and another's payment. */
  private void runBurst(IntConsumer startRequest) {
    Map<String, Long> idleNanosBySender = new HashMap<>();
    cluster.world.setLinkModel((source, _, message) -> {
      long nowNanos = cluster.world.getNowNanos();
      long delayNanos =
          Math.max(0, idleNanosBySender.getOrDefault(source.node(), 0L) - nowNanos)
              + message.getSerializedSize() * 1_000_000_000L / LINK_BYTES_PER_SECOND;
      idleNanosBySender.put(source.node(), nowNanos + delayNanos);
      maxLinkBacklogBytes =
          Math.max(maxLinkBacklogBytes, delayNanos * LINK_BYTES_PER_SECOND / 1_000_000_000L);
      return new long[] {delayNanos};
    });
    IntStream.range(0, 300).forEach(startRequest);
    cluster.runForSeconds(0.2);
    cluster.completeOperation(
        createSale("other", 100).toBuilder().setMerchant(OTHER_MERCHANT).build());
    cluster.runForSeconds(5);
    assertThat(maxLinkBacklogBytes).isLessThan(MAX_LINK_BACKLOG_BYTES);
  }

  private ListOperations createLargeList() {
    for (int index = 0; index < 16; index++) {
      cluster.completeOperation(addDetails(createSale("sale" + index, 100)));
    }
    return ListOperations.newBuilder()
        .setMerchant(MERCHANT)
        .addListings(Listing.PAYMENTS)
        .setLimit(16)
        .build();
  }

  private long countPendingSales(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> cluster.submitOperation(addDetails(createSale("sale" + index, 100))))
        .filter(SubmissionResult.Pending.class::isInstance)
        .count();
  }

  private static Operation addDetails(Operation request) {
    return request.toBuilder().setDetails(DETAILS).build();
  }
}
