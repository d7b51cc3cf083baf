package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.EventBatch;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.proto.ReadEvents;
import dev.lantern.payments.proto.ReadOperations;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The state names the first sequence number, which has no record and has not expired. */
class MissingRecordTest {
  private static final long MISSING_SEQUENCE = 1;
  private static final long MISSING_REFERENCE = References.createReference(1, MISSING_SEQUENCE);

  private final SimulatedShards cluster = new SimulatedShards(1);
  private final Set<Long> reportedReferences = new HashSet<>();

  @BeforeEach
  void skipSequence() {
    cluster.recordErrors = (reference, _) -> reportedReferences.add(reference);
    cluster.commitAction(1, shard -> shard.skipSequences(1));
  }

  @Test
  void failsOnlyTheRequestsThatReadIt() {
    Operation payment = submit(createPayment(OperationKind.AUTHORIZATION, "payment", 500));
    storeMissingCapture(payment);

    assertThatThrownBy(() ->
            cluster.findOperation(FindOperation.newBuilder().setReference(payment.getReference())))
        .isInstanceOf(CancellationException.class);
    assertThatThrownBy(() ->
            cluster.listAllPages(
                ListOperations.newBuilder()
                    .setMerchant(MERCHANT)
                    .addListings(Listing.PAYMENTS)
                    .setLimit(10)))
        .isInstanceOf(CancellationException.class);
    assertThat(
            cluster.submitOperation(createFollowUp(OperationKind.REFUND, "refund", payment, 100)))
        .isNotInstanceOf(SubmissionResult.Completed.class);

    assertThat(reportedReferences).containsExactly(MISSING_REFERENCE);
    assertThat(submit(createSale("sale", 500)).getAmount()).isEqualTo(500);
  }

  @Test
  void deliversTheOtherEvents() {
    Operation payment = submit(createPayment(OperationKind.AUTHORIZATION, "payment", 500));
    submit(createFollowUp(OperationKind.CAPTURE, "capture", payment, 0));
    Operation refund = submit(createFollowUp(OperationKind.REFUND, "refund", payment, 100));
    Operation laterSale = submit(createSale("later", 500));
    storeMissingCapture(payment);

    EventBatch events =
        cluster.callLeader(
            1, ReadEvents.newBuilder().setLimit(10).build(), EventBatch.getDefaultInstance());
    OperationPage retries =
        cluster.callLeader(
            1,
            ReadOperations.newBuilder()
                .setAsEvents(true)
                .addReferences(refund.getReference())
                .addReferences(laterSale.getReference())
                .build(),
            OperationPage.getDefaultInstance());

    assertThat(events.getViewsList())
        .map(OperationView::hasOperation)
        .containsExactly(true, true, false, true);
    assertThat(retries.getViewsList()).map(OperationView::getOperation).containsExactly(laterSale);
    assertThat(reportedReferences).containsExactly(MISSING_REFERENCE);
  }

  @Test
  void expiresTheOtherAuthorizations() {
    submit(createPayment(OperationKind.AUTHORIZATION, "payment", 500));
    cluster.commitAction(
        1,
        shard ->
            shard
                .getStorage()
                .putEntry(TableKeys.UNCAPTURED.createKey(MISSING_SEQUENCE), new byte[Long.BYTES]));

    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(40));

    assertThat(cluster.findByKey("payment").getState().getIsExpired()).isTrue();
    assertThat(cluster.usageByShard).containsKey(1);
    assertThat(reportedReferences).containsExactly(MISSING_REFERENCE);
  }

  @Test
  void haltsWhenACommandReadsIt() {
    Operation payment = submit(createPayment(OperationKind.AUTHORIZATION, "payment", 500));
    storeMissingCapture(payment);

    assertThatThrownBy(() -> cluster.commitAction(1, shard -> shard.getCaptureReference(payment)))
        .hasStackTraceContaining("shard=1 is corrupt");
    assertThat(reportedReferences).isEmpty();
  }

  private void storeMissingCapture(Operation payment) {
    byte[] key = TableKeys.PAYMENT_STATE.createKey(References.getSequence(payment.getReference()));
    PaymentState state =
        PaymentState.newBuilder()
            .setCapturedAmount(500)
            .setCaptureReference(MISSING_REFERENCE)
            .build();
    cluster.commitAction(1, shard -> shard.getStorage().putEntry(key, state.toByteArray()));
  }

  private Operation submit(Operation request) {
    return cluster.completeOperation(request).getOperation();
  }
}
