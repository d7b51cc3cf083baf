package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A capture is deferred at a gap, at an acquirer without a list. The lost history decides it. */
class PendingCaptureAtGapTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
  private final LostHistory lostHistory = new LostHistory(fixture);
  private final Operation payment = deferCaptureUntilGap();

  @Test
  void reportsTheCaptureThatReplacedItOnceItIsDeclined() {
    lostHistory.sendCapture(payment, 7);
    assertThat(searchGap(fixture)).isEmpty();
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(4));

    assertThat(findUnrecordedExceptions()).hasSize(1);
    assertThat(resolveException(fixture, findUnrecordedExceptions().getFirst(), createAdoption()))
        .isEmpty();
    fixture.closeBatch();

    assertThat(getTransaction().isSettled()).isTrue();
    assertThat(getTransaction().getAmount()).isEqualTo(7);
    assertBalanceIsSettled(fixture);
  }

  @Test
  void postponesTheAdoptionOfItsRefundUntilItIsApproved() {
    sendUnrecordedCall(
        fixture, fixture.getSentCalls(KindCase.CAPTURE).getFirst().call().toBuilder());
    long refundId = lostHistory.sendRefund(payment, 5);
    SettlementException refund = searchGap(fixture).getFirst();

    var adoption = createAdoption().setPaymentReference(payment.getReference());
    assertThat(resolveException(fixture, refund, adoption)).isEmpty();
    assertThat(findOpenExceptions(fixture))
        .extracting(SettlementException::getRemedy)
        .containsExactly(Remedy.ADOPTION_PENDING);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();

    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(fixture.acquirer.getTransaction(refundId).isSettled()).isTrue();
    assertBalanceIsSettled(fixture);
  }

  @ExpectedToFail("failed-capture: rejections in the gap leave no trace, so it is sent again")
  @Test
  void doesNotSettleItUnaskedIfItsMerchantMayHaveSeenItFail() {
    searchGap(fixture);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();

    assertThat(getTransaction().isSettled()).isFalse();
  }

  private Operation deferCaptureUntilGap() {
    Operation authorization =
        fixture.createAuthorizations(12).stream()
            .filter(approval -> References.getShard(approval.getReference()) == 1)
            .findFirst()
            .orElseThrow();
    Runnable acceptCaptures = rejectCalls(fixture, KindCase.CAPTURE);
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(authorization));
    fixture.runFor(Duration.ofSeconds(1));
    setHold(fixture);
    acceptCaptures.run();
    return authorization;
  }

  private List<SettlementException> findUnrecordedExceptions() {
    return findOpenExceptions(fixture).stream()
        .filter(exception -> exception.getKey().getKind() == ExceptionKind.UNRECORDED_TRANSACTION)
        .toList();
  }

  private ModelTransaction getTransaction() {
    return fixture.acquirer.getTransaction(payment.getDecision().getTransactionId());
  }

  private static ResolveException.Builder createAdoption() {
    return ResolveException.newBuilder().setAction(ResolveException.Action.ADOPT);
  }
}
