package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE_BATCH;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch that waits for its status or for a damaged replica has an exception with a command. */
class BlockedBatchTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheWaitForTheBatchStatusAfterAGap(boolean isOnCommand) {
    sendPayments();
    Runnable acceptCalls = rejectCalls(fixture, INQUIRE_BATCH);
    setHold(fixture);
    fixture.runFor(Duration.ofSeconds(80));
    SettlementException missing = getOnlyException(ExceptionKind.STATUS_MISSING);

    if (isOnCommand) {
      assertThat(resolveException(fixture, missing, Action.MARK_APPROVED)).isEmpty();
    } else {
      acceptCalls.run();
    }

    assertThat(searchGap(fixture)).isEmpty();
    releaseHold(fixture);
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  @Test
  void findsTheCloseOfALostHistoryByItsFinalReport() {
    sendPayments();
    closeUnrecordedBatch(fixture, 1, true);
    rejectCalls(fixture, INQUIRE_BATCH);

    setHold(fixture);

    fixture.waitUntil(
        "batch 1 is recovered",
        () -> fixture.readProgress().getBatchId() == 2,
        Duration.ofSeconds(30));
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheWaitForRecordsThatDifferFromTheirDigest(boolean isOnCommand) {
    sendPayments();
    long reference = findApprovals(fixture, OperationKind.SALE).getFirst().getReference();
    changeStoredAmount(reference, 1);
    fixture.acquirer.allowReplacedParts();
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(30));
    SettlementException mismatch = getOnlyException(ExceptionKind.DIGEST_MISMATCH);
    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isEmpty();

    if (isOnCommand) {
      assertThat(resolveException(fixture, mismatch, Action.MARK_APPROVED)).isEmpty();
      fixture.runFor(Duration.ofMinutes(1));
      assertThat(fixture.getSentCalls(CLOSE_BATCH)).isNotEmpty();
    } else {
      changeStoredAmount(reference, -1);
      fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(1));
      fixture.checkSettlement();
      assertThat(findOpenExceptions(fixture)).isEmpty();
    }
  }

  private void sendPayments() {
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
  }

  private void changeStoredAmount(long reference, long difference) {
    long sequence = References.getSequence(reference);
    for (ReplicaMachine machine : fixture.cluster.getMachines(ReplicaMachine.class)) {
      machine
          .findStorage(References.getShard(reference))
          .ifPresent(storage -> {
            byte[] record = Objects.requireNonNull(storage.findRecord(sequence));
            Operation sale = Records.parseOperation(record);
            ByteBuffer.wrap(record)
                .put(
                    sale.toBuilder()
                        .setAmount(sale.getAmount() + difference)
                        .build()
                        .toByteArray());
          });
    }
  }

  private SettlementException getOnlyException(ExceptionKind kind) {
    List<SettlementException> exceptions = findOpenExceptions(fixture);
    assertThat(exceptions).extracting(each -> each.getKey().getKind()).containsExactly(kind);
    return exceptions.getFirst();
  }
}
