package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_TRANSACTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The upload and the reconciliation at an acquirer that lists its open transactions. */
class ReconciliationTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);

  @Test
  void readsTheListOnceWhenItHoldsNoStray() {
    List<Operation> authorizations = fixture.createAuthorizations(30);
    authorizations.subList(0, 10).forEach(this::submitCapture);
    fixture.startPayments(100);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(1));
    // These belong to the next batch, and are listed by the time of the reconciliation.
    authorizations.subList(10, 20).forEach(this::submitCapture);
    fixture.startPayments(20);

    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(1));
    assertThat(countPasses()).isEqualTo(1);

    fixture.closeBatch();
    assertThat(countPasses()).isEqualTo(2);
    fixture.checkSettlement();
  }

  /** Each shard's part spans several pages, and several requests for them. */
  @Test
  void uploadsEachApprovalOfALargeBatchOnce() {
    int paymentCount = 4_500 * fixture.cluster.getTopology().getPaymentShardCount();
    for (int i = 0; i < paymentCount; i += 1_500) {
      fixture.startPayments(1_500);
    }

    fixture.closeBatch();

    assertThat(countPasses()).isEqualTo(1);
    fixture.checkSettlement();
  }

  private void submitCapture(Operation authorization) {
    fixture.submitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.CAPTURE)
            .setPaymentReference(authorization.getReference())
            .setAmount(400));
  }

  private long countPasses() {
    return fixture.getSentCalls(LIST_TRANSACTIONS).stream()
        .filter(sent -> sent.call().getListTransactions().getCursor() == 0)
        .count();
  }
}
