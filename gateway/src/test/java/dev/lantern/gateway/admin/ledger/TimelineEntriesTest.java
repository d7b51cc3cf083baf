package dev.lantern.gateway.admin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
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

  private TimelineEntry describeDecision() {
    return TimelineEntries.describeOperation(found.build(), 0).getLast();
  }
}
