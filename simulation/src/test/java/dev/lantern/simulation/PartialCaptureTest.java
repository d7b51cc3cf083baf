package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rest of an authorization of 900 that is captured in part. */
class PartialCaptureTest {
  private static final long CAPTURED_AMOUNT = 150;

  @ParameterizedTest
  @EnumSource(AcquirerContract.class)
  void isReleasedThroughATakeoverAndTheCaptureSettles(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    List<Operation> payments = fixture.createAuthorizations(20);

    payments.forEach(payment -> submitCapture(fixture, payment, CAPTURED_AMOUNT));
    fixture.runFor(Duration.ofSeconds(1));
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isRemainderReleased)
        .hasSameSizeAs(payments);
    assertThat(sumSettledAmounts(fixture)).isEqualTo(CAPTURED_AMOUNT * payments.size());
    fixture.checkSettlement();
  }

  @Test
  void needsNoCallAfterAFullCapture() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.createAuthorizations(5).forEach(payment -> submitCapture(fixture, payment, 900));

    fixture.runFor(Duration.ofSeconds(10));

    assertThat(fixture.getSentCalls(KindCase.CAPTURE)).isNotEmpty();
    assertThat(fixture.getSentCalls(KindCase.REVERSE)).isEmpty();
  }

  @Test
  void raisesNoExceptionIfTheAcquirerRefuses() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation payment = fixture.createAuthorizations(5).getFirst();
    fixture.acquirer.getIrreversibleIds().add(payment.getDecision().getTransactionId());

    submitCapture(fixture, payment, CAPTURED_AMOUNT);
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();

    assertThat(fixture.getSentCalls(KindCase.REVERSE)).hasSize(1);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(sumSettledAmounts(fixture)).isEqualTo(CAPTURED_AMOUNT);
  }

  private static void submitCapture(SettlementFixture fixture, Operation payment, long amount) {
    fixture.submitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.CAPTURE)
            .setPaymentReference(payment.getReference())
            .setAmount(amount));
  }
}
