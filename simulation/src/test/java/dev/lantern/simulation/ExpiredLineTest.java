package dev.lantern.simulation;

import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static dev.lantern.simulation.SettlementScenarios.closeException;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A report lacks a refund that has no record, as after the expiry of its segment. */
class ExpiredLineTest {
  private static final SettlementException MISSING_REFUND =
      SettlementException.newBuilder()
          .setKey(Transactions.createKey(ACQUIRER_NAME, ExceptionKind.MISSING_FROM_REPORT, 77))
          .setBatchId(1)
          .setTransaction(
              AcquirerTransaction.newBuilder()
                  .setKind(TransactionKind.TRANSACTION_KIND_REFUND)
                  .setReference(References.createReference(1, 1_000_000))
                  .setTransactionId(77)
                  .setAmount(100)
                  .setCurrency("usd"))
          .build();

  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);

  @Test
  void refusesAnOperatorsResubmission() {
    commitCommand(SettlementCommand.newBuilder().setRecordException(MISSING_REFUND));

    assertThat(resolveException(fixture, MISSING_REFUND, ResolveException.Action.RESUBMIT))
        .contains("has expired");
    // A leader of release 0.4.0 proposes the command without a check.
    commitCommand(
        SettlementCommand.newBuilder()
            .setResolveException(
                ResolveException.newBuilder()
                    .setKey(MISSING_REFUND.getKey())
                    .setAction(ResolveException.Action.RESUBMIT)));

    assertThat(fixture.readExceptions()).singleElement().matches(found -> !found.getIsClosed());
    closeException(fixture, MISSING_REFUND);
    assertThat(fixture.readExceptions()).allMatch(SettlementException::getIsClosed);
  }

  @Test
  void raisesAnExceptionInPlaceOfAnAutomaticResubmission() {
    commitCommand(
        SettlementCommand.newBuilder()
            .setRecordDifferences(
                RecordDifferences.newBuilder()
                    .addExceptions(MISSING_REFUND)
                    .setResubmitsMissingLines(true)));

    assertThat(fixture.readExceptions()).singleElement().matches(found -> !found.getIsClosed());
  }

  private void commitCommand(SettlementCommand.Builder command) {
    fixture.callShard(1, command.build(), Empty.getDefaultInstance());
    fixture.runFor(Duration.ofSeconds(1));
  }
}
