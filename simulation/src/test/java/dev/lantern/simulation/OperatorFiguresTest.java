package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The figures in the settlement status and in exceptions agree with the acquirer's state. */
class OperatorFiguresTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);

  @Test
  void showsTheApprovedAmountOfAPartialApproval() {
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.PARTIAL_APPROVAL, Set.of(AUTHORIZE), 1, false));

    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.readExceptions())
        .isNotEmpty()
        .allSatisfy(exception ->
            assertThat(exception.getTransaction().getAmount())
                .isEqualTo(
                    fixture.acquirer.getTransaction(exception.getKey().getSubject()).getAmount()));
  }

  @Test
  void reportsAnAcquirerAsUnreachableWhileItsInquiriesCannotBeSent() {
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(1));

    fixture.acquirer.setMode(Mode.DOWN);
    fixture.runFor(Duration.ofSeconds(15));
    assertThat(fixture.readProgress().statuses()).anyMatch(BatchStatus::getIsUnreachable);

    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(15));
    assertThat(fixture.readProgress().statuses()).noneMatch(BatchStatus::getIsUnreachable);
  }
}
