package dev.lantern.store.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.ErasureMark;
import dev.lantern.payments.proto.ErasureMarks;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.RedactedCustomers;
import dev.lantern.payments.proto.RetainedDetails;
import dev.lantern.payments.proto.Revision;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Plants the records that a wrong rule or a missing mark leaves, each beside a legitimate one. */
final class InspectionTest implements Inspection.MarkSource {
  private static final long PARENT = References.createReference(1, 1);
  private static final long RECORD_SEQUENCE = 2;
  private static final long CUSTOMER = References.createReference(2, 1);
  private static final long CREATED_AT_MS = TimeUnit.DAYS.toMillis(10);
  private static final long DUE_REQUEST_MS = TimeUnit.DAYS.toMillis(20);
  private static final long RECENT_REQUEST_MS = TimeUnit.DAYS.toMillis(99);
  private static final Instant NOW = Instant.ofEpochMilli(TimeUnit.DAYS.toMillis(100));
  private static final ByteString CIPHERTEXT = ByteString.copyFromUtf8("ciphertext");

  private final ErasureMarks.Builder marks = ErasureMarks.newBuilder();
  private final RedactedCustomers.Builder customers = RedactedCustomers.newBuilder();

  @Test
  void demandsThatAnOldPaymentWithANumberHoldsItsCardOrCanBeReversed() {
    Operation.Builder payment = createRecord(OperationKind.SALE).setEncryptedCard(CIPHERTEXT);
    assertThat(isReported(payment)).isTrue();
    assertThat(isReported(payment.setSavesCard(true))).isFalse();
    assertThat(isReported(payment.clone().setOutcome(Outcome.DECLINED))).isTrue();

    RetainedDetails.Builder details = RetainedDetails.newBuilder();
    details.getPaymentMethodBuilder().setStoredReference(PARENT);
    assertThat(isReported(payment.setDetails(details.build().toByteString()))).isTrue();
    marks.putMarksBySequence(RECORD_SEQUENCE, ErasureMark.newBuilder().setIsHeld(true).build());
    assertThat(isReported(payment)).isFalse();
  }

  @Test
  void reportsACiphertextInAKindThatNeedsNone() {
    assertThat(isReported(createRecord(OperationKind.REFUND).setEncryptedCard(CIPHERTEXT)))
        .isTrue();
  }

  @Test
  void demandsAnOwnerForABrowsersCardWithoutTheTokenFlag() {
    Operation.Builder card =
        createRecord(OperationKind.PAYMENT_METHOD).setEncryptedCard(CIPHERTEXT);
    assertThat(isReported(card)).isFalse();
    card.setIdempotencyKey(
        CustomerChanges.createStepKey(ByteString.copyFromUtf8("card0abrowser-" + "a".repeat(64))));
    assertThat(isReported(card)).isTrue();
    marks.putOwnersBySequence(RECORD_SEQUENCE, CUSTOMER);
    assertThat(isReported(card)).isFalse();
    customers.putTimesMsByReference(CUSTOMER, DUE_REQUEST_MS);
    assertThat(isReported(card)).isTrue();
  }

  @Test
  void reportsAnErasedNumberOnlyAfterTheDeadline() {
    Operation.Builder card =
        createRecord(OperationKind.PAYMENT_METHOD).setEncryptedCard(CIPHERTEXT);
    marks.putMarksBySequence(
        RECORD_SEQUENCE, ErasureMark.newBuilder().setCardErasedAtMs(RECENT_REQUEST_MS).build());
    assertThat(isReported(card)).isFalse();
    marks.putMarksBySequence(
        RECORD_SEQUENCE, ErasureMark.newBuilder().setCardErasedAtMs(DUE_REQUEST_MS).build());
    assertThat(isReported(card)).isTrue();
  }

  @Test
  void reportsTheUnmarkedRecordsThatPrecedeTheRedactionOfTheirParent() {
    Operation.Builder capture =
        createRecord(OperationKind.CAPTURE)
            .setPaymentReference(PARENT)
            .setOutcome(Outcome.DECLINED);
    Operation.Builder update =
        createRecord(OperationKind.CHECKOUT_UPDATE)
            .setRevision(Revision.newBuilder().setRootReference(PARENT));
    Operation.Builder change =
        createRecord(OperationKind.CUSTOMER_CHANGE)
            .setPaymentReference(PARENT)
            .clearDetails()
            .setEncryptedCard(CIPHERTEXT);
    assertThat(List.of(capture, update, change)).noneMatch(this::isReported);

    marks.putMarksBySequence(1, ErasureMark.newBuilder().setRedactedAtMs(DUE_REQUEST_MS).build());

    assertThat(List.of(capture, update, change)).allMatch(this::isReported);
    assertThat(isReported(capture.clone().setCreatedAtMs(DUE_REQUEST_MS + 1))).isFalse();
    assertThat(
            isReported(
                capture.setDetails(
                    RetainedDetails.newBuilder().setIsRedacted(true).build().toByteString())))
        .isFalse();
  }

  @Test
  void reportsTheUnmarkedRecordsThatNameARedactedCustomer() {
    Operation.Builder setup =
        createRecord(OperationKind.CUSTOMER_CHANGE)
            .clearDetails()
            .setEncryptedCard(CIPHERTEXT)
            .setCustomerChange(
                CustomerChange.newBuilder()
                    .setType(CustomerChange.Type.SETUP_CREATED)
                    .setCustomerReference(CUSTOMER));
    Operation.Builder payment = createRecord(OperationKind.SALE);
    customers.putTimesMsByReference(CUSTOMER, RECENT_REQUEST_MS);
    assertThat(List.of(setup, payment)).noneMatch(this::isReported);
    customers.putTimesMsByReference(CUSTOMER, DUE_REQUEST_MS);
    assertThat(List.of(setup, payment)).allMatch(this::isReported);
  }

  @Override
  public ErasureMarks readMarks(int shard, long firstSequence) {
    return marks.build();
  }

  @Override
  public RedactedCustomers readRedactedCustomers(int shard, long firstReference) {
    return customers.build();
  }

  private boolean isReported(Operation.Builder record) {
    Inspection inspection = new Inspection(ErasureSettings.DEFAULT, this, NOW);
    inspection.inspectObject("file", () -> inspection.checkRecord(record.build().toByteArray()));
    return inspection.createReport().findingCount() > 0;
  }

  /** Returns an approved record whose details have a description and name the customer. */
  private static Operation.Builder createRecord(OperationKind kind) {
    UnknownFieldSet.Field description =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFromUtf8("personal"))
            .build();
    RetainedDetails details =
        RetainedDetails.newBuilder()
            .setCardUsage(RetainedDetails.Usage.newBuilder().setCustomerReference(CUSTOMER))
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(3, description).build())
            .build();
    return Operation.newBuilder()
        .setKind(kind)
        .setReference(References.createReference(1, RECORD_SEQUENCE))
        .setCreatedAtMs(CREATED_AT_MS)
        .setOutcome(Outcome.APPROVED)
        .setDetails(details.toByteString());
  }
}
