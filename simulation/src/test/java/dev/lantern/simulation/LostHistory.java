package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementScenarios.createOperation;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CaptureCall;
import dev.lantern.payments.acquirer.proto.RefundCall;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Sends operations under the references that the shards would assign next. */
final class LostHistory {
  private final SettlementFixture fixture;
  private final Map<Integer, Long> lastSequences = new HashMap<>();

  LostHistory(SettlementFixture fixture) {
    this.fixture = fixture;
  }

  /** Skips sequence numbers of shard 1, as a recovery hold in the lost history does. */
  void skipSequences() {
    lastSequences.merge(1, 1L << 31, Long::sum);
  }

  long sendSale() {
    return sendUnrecordedSale(fixture, assignReference(1));
  }

  /** Returns the reference and the transaction id of an approved authorization. */
  Operation sendAuthorization() {
    return sendAuthorization(() -> assignReference(1));
  }

  Operation sendAuthorization(LongSupplier referenceSource) {
    long reference;
    AcquirerResult result;
    do {
      reference = referenceSource.getAsLong();
      var authorization =
          AuthorizeCall.newBuilder()
              .setOperation(createOperation(fixture, reference, 900))
              .setAuthorizationOnly(true);
      result = sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setAuthorize(authorization));
    } while (result.getStatus() != AcquirerResult.Status.APPROVED);
    return Operation.newBuilder()
        .setReference(reference)
        .setDecision(Decision.newBuilder().setTransactionId(result.getTransactionId()))
        .build();
  }

  long sendCapture(Operation authorization) {
    return sendCapture(authorization, 700);
  }

  long sendCapture(Operation authorization, long amount) {
    var capture =
        CaptureCall.newBuilder()
            .setOperation(createFollowUp(authorization, amount))
            .setAuthorizationTransactionId(authorization.getDecision().getTransactionId());
    return sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setCapture(capture))
        .getTransactionId();
  }

  void sendCancellation(Operation authorization) {
    var reversal =
        ReverseCall.newBuilder()
            .setOperation(Operations.toAcquirerOperation(authorization))
            .setOriginalKind(TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
            .setTransactionId(authorization.getDecision().getTransactionId());
    sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setReverse(reversal));
  }

  long sendRefund(Operation sale, long amount) {
    return sendRefund(sale, amount, "usd");
  }

  long sendRefund(Operation sale, long amount, String currency) {
    var refund =
        RefundCall.newBuilder()
            .setOperation(createFollowUp(sale, amount).toBuilder().setCurrency(currency))
            .setChargeTransactionId(sale.getDecision().getTransactionId());
    return sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setRefund(refund))
        .getTransactionId();
  }

  /** As {@link #sendRefund}, but returns the answer that the merchant received. */
  Operation sendApprovedRefund(Operation sale, long amount) {
    long id = sendRefund(sale, amount);
    return Operation.newBuilder()
        .setKind(OperationKind.REFUND)
        .setOutcome(Outcome.APPROVED)
        .setReference(fixture.acquirer.getTransaction(id).getReference())
        .setAcquirer(sale.getAcquirer())
        .setAmount(amount)
        .setPaymentReference(sale.getReference())
        .setOriginalTransactionId(sale.getDecision().getTransactionId())
        .setDecision(Decision.newBuilder().setTransactionId(id))
        .build();
  }

  private AcquirerOperation createFollowUp(Operation payment, long amount) {
    return createOperation(
        fixture, assignReference(References.getShard(payment.getReference())), amount);
  }

  /** No shard of these tests has 50 operations. */
  private long assignReference(int shard) {
    return References.createReference(shard, 50 + lastSequences.merge(shard, 1L, Long::sum));
  }
}
