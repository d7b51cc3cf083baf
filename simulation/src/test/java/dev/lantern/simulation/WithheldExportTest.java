package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A payment whose void is withheld is neither open nor stored. */
class WithheldExportTest {
  @Test
  void exportsAWithheldPaymentAsPending() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(INQUIRE), 1, true));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);
    LostHistoryTest.setHold(fixture);
    LostHistoryTest.releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(9));
    assertThat(fixture.readExceptions())
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.VOID_WITHHELD);

    ExportPage page =
        fixture.callShard(
            1, ExportOperations.getDefaultInstance(), ExportPage.getDefaultInstance());

    assertThat(page.getOperationsList())
        .map(bytes -> MessageTypes.parseMessage(Operation.getDefaultInstance(), bytes).getOutcome())
        .containsExactly(Outcome.PENDING);
  }
}
