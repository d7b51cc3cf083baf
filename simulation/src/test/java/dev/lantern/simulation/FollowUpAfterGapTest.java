package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request that the lost history would have accepted gets no final rejection. */
class FollowUpAfterGapTest {
  private static final SubmissionResult PAYMENT_BUSY =
      new SubmissionResult.Unavailable(SubmissionResult.Reason.PAYMENT_BUSY);

  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);

  @ParameterizedTest
  @EnumSource(names = {"CAPTURE", "CANCEL", "REFUND"})
  void refusesTemporarilyWhileAPaymentFromBeforeTheGapIsPending(OperationKind kind) {
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    assertThat(fixture.createAuthorizations(1)).isEmpty();
    long reference = References.createReference(1, 1);
    assertThat(submitFollowUp(kind, reference)).isInstanceOf(SubmissionResult.Rejected.class);

    LostHistoryTest.setHold(fixture);
    LostHistoryTest.releaseHold(fixture);

    assertThat(submitFollowUp(kind, reference)).isEqualTo(PAYMENT_BUSY);
  }

  @Test
  void refusesARefundTemporarilyWhileItsCaptureIsNotAdopted() {
    Operation payment = fixture.createAuthorizations(5).getFirst();
    new LostHistory(fixture).sendCapture(payment);

    LostHistoryTest.setHold(fixture);
    LostHistoryTest.releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(submitFollowUp(OperationKind.REFUND, payment.getReference()))
        .isEqualTo(PAYMENT_BUSY);
  }

  private SubmissionResult submitFollowUp(OperationKind kind, long paymentReference) {
    fixture.results.clear();
    fixture.submitOperation(
        Operation.newBuilder().setKind(kind).setPaymentReference(paymentReference));
    fixture.runFor(Duration.ofSeconds(5));
    return fixture.results.getFirst();
  }
}
