package dev.lantern.gateway.admin.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TimelineEntriesTest {
  private final FindOperationResponse.Builder found = FindOperationResponse.newBuilder();
  private final Operation.Builder operation =
      found
          .getViewBuilder()
          .getOperationBuilder()
          .setReference(1)
          .setAmount(100)
          .setCurrency("usd");

  @Test
  void distinguishesARejectedPaymentFromAnUnsentOne() {
    operation.setKind(OperationKind.SALE).setOutcome(Outcome.NOT_SENT);
    assertThat(describeDecision().step()).isEqualTo("not_sent");

    operation.getDecisionBuilder().setDeclineReason(DeclineReason.DECLINE_REASON_INVALID_OPERATION);
    assertThat(describeDecision().step()).isEqualTo("rejected_by_the_acquirer");
  }

  @Test
  void showsADeferredRefundUnderTheReferenceOfItsApprovedAttempt() {
    operation.setKind(OperationKind.REFUND).setOutcome(Outcome.APPROVED);
    operation.getDecisionBuilder().setAttemptReference(2);

    assertThat(describeDecision().reference()).isEqualTo(AcquirerReferences.formatReference(2));
  }

  @Test
  void namesTheRejectionOfAVoidedPayment() {
    operation.setKind(OperationKind.SALE).setOutcome(Outcome.VOIDED);
    assertThat(describeDecision().declineReason()).isNull();

    operation.getDecisionBuilder().setDeclineReason(DeclineReason.DECLINE_REASON_INVALID_OPERATION);
    assertThat(describeDecision().step()).isEqualTo("voided");
    assertThat(describeDecision().declineReason()).isEqualTo("rejected_by_the_acquirer");
  }

  @Test
  void showsOneApprovalOfADeferredRefundWithItsAttemptsBatchAndDelay() {
    operation.setKind(OperationKind.REFUND).setOutcome(Outcome.APPROVED).setCreatedAtMs(1000);
    FindOperationResponse.Builder attempt = found.clone();
    attempt
        .getViewBuilder()
        .setIsSettled(true)
        .getOperationBuilder()
        .setReference(2)
        .setParentReference(1)
        .setBatchId(7)
        .setCreatedAtMs(6000);
    operation.getDecisionBuilder().setAttemptReference(2);

    List<TimelineEntry> entries =
        TimelineEntries.describeOperations(Map.of(1L, found.build(), 2L, attempt.build()), 0);

    assertThat(entries)
        .extracting("operation", "step", "batchId", "settled", "timeQueuedMs")
        .containsExactlyInAnyOrder(
            tuple("refund", "queued", null, false, null),
            tuple("refund_attempt", "intent", 7L, false, null),
            tuple("refund", "approved", 7L, true, 5000L));
  }

  private TimelineEntry describeDecision() {
    return TimelineEntries.describeOperations(Map.of(1L, found.build()), 0).getLast();
  }
}
