package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request that the lost history would have accepted gets no final rejection. */
class FollowUpAfterGapTest {
  private static final SubmissionResult PAYMENT_BUSY =
      new SubmissionResult.Unavailable(SubmissionResult.Reason.PAYMENT_BUSY);

  private SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);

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

  /** The capture was in flight, or in a paused gateway, until after the adoption (P5). */
  @ParameterizedTest
  @EnumSource(names = {"CAPTURE", "CANCEL", "REFUND"})
  void refusesAFollowUpOfAnAdoptedAuthorizationWhoseCaptureIsFoundLater(OperationKind kind) {
    fixture = new SettlementFixture(AcquirerContract.B, 1);
    LostHistory history = new LostHistory(fixture);
    Operation payment = history.sendAuthorization();
    SettlementException lostPayment = LostHistoryTest.searchGap(fixture).getFirst();
    assertThat(resolveException(fixture, lostPayment, Action.ADOPT)).isEmpty();
    LostHistoryTest.releaseHold(fixture);
    history.sendCapture(payment);
    fixture.runFor(Duration.ofSeconds(10));
    fixture.closeBatch();
    SettlementException lostCapture = findOpenExceptions(fixture).getFirst();

    assertThat(submitFollowUp(kind, payment.getReference()))
        .isEqualTo(
            kind == OperationKind.CANCEL
                ? new SubmissionResult.Rejected(Rejection.UNEXPECTED_STATE)
                : PAYMENT_BUSY);

    assertThat(resolveException(fixture, lostCapture, Action.ADOPT)).isEmpty();
    assertThat(submitFollowUp(OperationKind.REFUND, payment.getReference()))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  @Test
  void reportsTheSuccessOfARecoveredCancellationToItsRetry() {
    SettlementFixture restored = new SettlementFixture(AcquirerContract.B, 1);
    Operation payment = restored.createAuthorizations(3).getFirst();
    new LostHistory(restored).sendCancellation(payment);
    LostHistoryTest.searchGap(restored);
    LostHistoryTest.releaseHold(restored);
    restored.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b", () -> {});
    restored.runFor(Duration.ofSeconds(30));

    restored.submitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.CANCEL)
            .setPaymentReference(payment.getReference()));
    restored.runFor(Duration.ofSeconds(6));

    assertThat(restored.results.getLast())
        .isEqualTo(new SubmissionResult.Rejected(Rejection.KEY_ADOPTED));
  }

  private SubmissionResult submitFollowUp(OperationKind kind, long paymentReference) {
    fixture.results.clear();
    fixture.submitOperation(
        Operation.newBuilder().setKind(kind).setPaymentReference(paymentReference));
    fixture.runFor(Duration.ofSeconds(5));
    return fixture.results.getFirst();
  }
}
