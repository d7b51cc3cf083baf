package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.settlement.proto.ResolveException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost history has confirmed a PaymentIntent, and perhaps also created it. */
class CheckoutAfterGapTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("confirmation");

  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
  private final Operation checkout = createCheckout();
  private final long transactionId = new LostHistory(fixture).sendSale();

  CheckoutAfterGapTest() {
    setHold(fixture);
    searchGap(fixture);
    releaseHold(fixture);
  }

  @Test
  void noRequestIsDecidedUntilTheOperatorHasVoidedTheLostCharge() {
    Operation.Builder cancellation =
        Operation.newBuilder()
            .setKind(OperationKind.CANCEL)
            .setPaymentReference(checkout.getReference());
    for (Operation.Builder request :
        List.of(createConfirmation(), cancellation, createRefundRequest(checkout, 0))) {
      assertThat(submitRequest(request))
          .isEqualTo(new SubmissionResult.Unavailable(SubmissionResult.Reason.PAYMENT_BUSY));
    }

    assertThat(
            resolveException(
                fixture, findOpenExceptions(fixture).getFirst(), ResolveException.Action.VOID))
        .isEmpty();
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(submitRequest(createConfirmation()))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.PRECEDES_GAP));
    assertThat(submitRequest(cancellation)).isInstanceOf(SubmissionResult.Completed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdoptedConfirmationPaysItsPaymentIntent(boolean isRootLost) {
    Operation root =
        isRootLost
            ? checkout.toBuilder().setReference(References.createReference(1, 40)).build()
            : checkout;

    assertThat(adoptCharge(root.getMerchant(), root.getReference())).isEmpty();

    Operation.Builder probe = Revisions.createProbe(root.getReference());
    assertThat(submitRequest(probe.clone()))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.UNEXPECTED_STATE));
    fixture.submitOperation(probe, KEY);
    fixture.runFor(Duration.ofSeconds(5));
    assertThat(fixture.results.getLast())
        .isEqualTo(new SubmissionResult.Rejected(Rejection.KEY_ADOPTED));
    OperationView refund =
        ((SubmissionResult.Completed) submitRequest(createRefundRequest(root, 0))).view();
    assertThat(refund.getOperation().getOriginalTransactionId()).isEqualTo(transactionId);
    assertThat(refund.getPayment().getDetails())
        .isEqualTo(isRootLost ? ByteString.EMPTY : checkout.getDetails());
  }

  @Test
  void aChargeJoinsNoPaymentIntentOfAnotherMerchantOrFromAfterIt() {
    assertThat(adoptCharge(checkout.getMerchant() + 1, checkout.getReference()))
        .contains("cannot be a confirmation");
    assertThat(adoptCharge(checkout.getMerchant(), createCheckout().getReference()))
        .contains("cannot be a confirmation");
  }

  private String adoptCharge(int merchant, long rootReference) {
    return resolveException(
        fixture,
        findOpenExceptions(fixture).getFirst(),
        ResolveException.newBuilder()
            .setMerchant(merchant)
            .setRootReference(rootReference)
            .setIdempotencyKey(KEY));
  }

  /** The lost history uses shard 1. */
  private Operation createCheckout() {
    while (true) {
      SubmissionResult result =
          submitRequest(
              Operation.newBuilder()
                  .setKind(OperationKind.CHECKOUT)
                  .setAmount(500)
                  .setCurrency("usd")
                  .setDetails(ByteString.copyFromUtf8("order 7")));
      Operation operation = ((SubmissionResult.Completed) result).view().getOperation();
      if (References.getShard(operation.getReference()) == 1) {
        return operation;
      }
    }
  }

  private Operation.Builder createConfirmation() {
    return Operation.newBuilder()
        .setKind(OperationKind.SALE)
        .setAmount(500)
        .setCurrency("usd")
        .setRevision(Revisions.createNextRevision(checkout));
  }

  private SubmissionResult submitRequest(Operation.Builder request) {
    fixture.results.clear();
    fixture.submitOperation(request);
    fixture.runFor(Duration.ofSeconds(5));
    return fixture.results.getFirst();
  }
}
