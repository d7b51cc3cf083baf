package dev.lantern.payments.shard;

import static dev.lantern.payments.proto.OperationKind.CANCEL;
import static dev.lantern.payments.proto.OperationKind.CAPTURE;
import static dev.lantern.payments.proto.OperationKind.REFUND;
import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Rejection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cancellation of a payment that was declined or has failed. */
final class UnpaidCancellationTest {
  private static final SubmissionResult UNEXPECTED_STATE =
      new SubmissionResult.Rejected(Rejection.UNEXPECTED_STATE);

  private final SimulatedShards cluster = new SimulatedShards(4);

  @ParameterizedTest
  @CsvSource({"SALE, DECLINED", "AUTHORIZATION, DECLINED", "SALE, NOT_SENT"})
  void succeedsOnceWithoutAVoidAndLeavesTheReplayUnchanged(OperationKind kind, Status status) {
    cluster.acquirers.nextStatus = () -> status;
    Operation request = createPayment(kind, "pay", 1_000);
    OperationView failure = cluster.completeOperation(request);
    Operation payment = failure.getOperation();

    cluster.completeOperation(createFollowUp(CANCEL, "cancel", payment, 0));

    assertThat(getStatus()).isEqualTo(PaymentStatus.CANCELED);
    assertThat(cluster.completeOperation(request)).isEqualTo(failure);
    assertThat(cluster.getShardOf(payment.getReference()).getSettlement().decisions)
        .map(Operation::getKind)
        .contains(kind)
        .doesNotContain(CANCEL);
    assertThat(cluster.getBalance(MERCHANT).getAmountsList()).isEmpty();
    for (OperationKind followUp : List.of(CANCEL, CAPTURE, REFUND)) {
      assertThat(cluster.submitOperation(createFollowUp(followUp, followUp.name(), payment, 0)))
          .isEqualTo(UNEXPECTED_STATE);
    }
  }

  @Test
  void isRejectedUntilThePaymentIsVoided() {
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    cluster.submitOperation(createSale("pay", 1_000));
    Operation payment = cluster.findByKey("pay").getOperation();
    Operation cancel = createFollowUp(CANCEL, "cancel", payment, 0);
    assertThat(cluster.submitOperation(cancel)).isEqualTo(UNEXPECTED_STATE);

    cluster.getShardOf(payment.getReference()).getSettlement().proposeVoid(payment.getReference());
    cluster.runForSeconds(1);
    cluster.completeOperation(cancel);

    assertThat(getStatus()).isEqualTo(PaymentStatus.CANCELED);
  }

  @Test
  void isRejectedWhileAReplicaOfTheLastReleaseMayApplyIt() {
    cluster.setFormatVersion(FormatVersions.FORMAT_3);
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    Operation payment = cluster.completeOperation(createSale("pay", 1_000)).getOperation();

    assertThat(cluster.submitOperation(createFollowUp(CANCEL, "cancel", payment, 0)))
        .isEqualTo(UNEXPECTED_STATE);
  }

  private PaymentStatus getStatus() {
    OperationView view = cluster.findByKey("pay");
    return PaymentStatus.getStatus(view.getOperation(), view.getState());
  }
}
