package dev.lantern.gateway.admin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.ExportPage.FollowUps;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CapturedDuplicateExportTest {
  @ParameterizedTest
  @CsvSource({"CAPTURE, 8", "CANCEL, 7"})
  void exportsTheTransactionThatSettles(OperationKind kind, String expectedId) {
    Operation.Builder payment = Operation.newBuilder().setOutcome(Outcome.APPROVED);
    payment.getDecisionBuilder().setTransactionId(7);
    FollowUps.Builder followUps = FollowUps.newBuilder();
    followUps.addOperationsBuilder().setKind(kind).setOriginalTransactionId(8);

    Operation exported =
        LedgerExport.applyCapturedTransactionId(payment.build(), followUps.build());

    assertThat(LedgerExport.formatTransactionId(exported)).isEqualTo(expectedId);
  }
}
