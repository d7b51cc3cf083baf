package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How merchants share a shard's 16 MiB of deferred operations while their acquirer is down. */
final class DeferredQuotaTest {
  /** A refund with these details takes just over 1/256 of the quota. */
  private static final ByteString DETAILS = ByteString.copyFrom(new byte[(64 << 10) - 256]);

  private final SimulatedShards cluster = new SimulatedShards(1);
  private ByteString details = DETAILS;
  private int keyCount;

  @Test
  void oneMerchantLeavesAQuarterForTheOthersAlsoUnderANewLeader() {
    assertThat(deferRefundsUntilRefused(1)).isEqualTo(192);
    cluster.changeLeaders("b-store", true);

    assertThat(deferRefundsUntilRefused(1)).isZero();
    assertThat(deferRefundsUntilRefused(2)).isEqualTo(48);
  }

  @Test
  void burstThatExceedsTheQuotaWhileInFlightLeavesTheSameQuarter() {
    assertThat(deferConcurrentRefunds(1, 300)).isEqualTo(300);

    assertThat(deferRefundsUntilRefused(1)).isZero();
    assertThat(deferRefundsUntilRefused(2)).isEqualTo(48);
  }

  @Test
  void manyMerchantsStayWithinTheQuota() {
    long deferredCount = 0;
    for (int merchant = 1; merchant <= 300; merchant++) {
      deferredCount += deferConcurrentRefunds(merchant, 1);
    }

    assertThat(deferredCount).isEqualTo(256);
  }

  @Test
  void severalMerchantsThatFillTheQuotaLeaveRoomForOrdinaryRefunds() {
    for (int merchant = 1; merchant <= 8; merchant++) {
      deferRefundsUntilRefused(merchant);
    }
    details = ByteString.EMPTY;

    for (int merchant = 9; merchant <= 20; merchant++) {
      assertThat(deferConcurrentRefunds(merchant, 50)).isEqualTo(50);
    }
  }

  private int deferRefundsUntilRefused(int merchant) {
    int deferredCount = 0;
    while (deferredCount < 1_000 && deferConcurrentRefunds(merchant, 1) == 1) {
      deferredCount++;
    }
    return deferredCount;
  }

  /** Returns how many of {@code refundCount} refunds at acquirer "a" were deferred. */
  private long deferConcurrentRefunds(int merchant, int refundCount) {
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    List<Operation> refunds =
        Stream.generate(() -> createSale("sale" + keyCount++, 100).toBuilder())
            .map(sale ->
                cluster.completeOperation(sale.setMerchant(merchant).build()).getOperation())
            .filter(sale -> sale.getAcquirer().equals("a"))
            .limit(refundCount)
            .map(sale -> createFollowUp(OperationKind.REFUND, "refund" + keyCount++, sale, 0))
            .map(refund -> refund.toBuilder().setDetails(details).build())
            .toList();
    cluster.acquirers.nextStatus = () -> Status.NOT_SENT;
    var results = refunds.stream().map(cluster::startOperation).toList();
    return results.stream()
        .map(cluster::awaitResult)
        .filter(SubmissionResult.Pending.class::isInstance)
        .count();
  }
}
