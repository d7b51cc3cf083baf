package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.STORES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerChange.Type;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.EraseData.Target;
import dev.lantern.payments.proto.EraseDataResponse;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.RetainedDetails;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ErasureTest {
  private static final ByteString CARD = ByteString.copyFromUtf8("card-ciphertext");
  private static final String DESCRIPTION = "personal-description";
  private static final int DESCRIPTION_FIELD_NUMBER = 3;

  private final SimulatedShards cluster = new SimulatedShards(1);
  private int keyCount;

  @Test
  void erasesAPaymentsCardAfterItsLifetimeAndStillRefundsIt() {
    Operation request = createPayment(OperationKind.SALE, 0).build();
    Operation payment = cluster.completeOperation(request).getOperation();

    advanceToDay(13);
    assertThat(read(payment).getEncryptedCard()).isEqualTo(CARD);
    advanceToDay(15);

    Operation expected = payment.toBuilder().clearEncryptedCard().build();
    assertThat(cluster.completeOperation(request).getOperation()).isEqualTo(expected);
    assertThat(submit(createRefund(payment)).getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(cluster.acquirers.calls).hasSize(2);
    assertThatReplicasAgree();
  }

  @Test
  void keepsTheCardOfAPendingPaymentUntilItIsDecided() {
    cluster.acquirers.nextStatus = () -> AcquirerResult.Status.UNKNOWN;
    Operation pending =
        ((SubmissionResult.Pending)
                cluster.submitOperation(createPayment(OperationKind.SALE, 0).build()))
            .view()
            .getOperation();
    cluster.acquirers.nextStatus = () -> AcquirerResult.Status.APPROVED;
    Operation later = submit(createPayment(OperationKind.SALE, 0));

    advanceToDay(15);
    assertThat(read(later).getEncryptedCard()).isEmpty();
    assertThat(read(pending).getEncryptedCard()).isEqualTo(CARD);

    cluster.shards.getFirst().getSettlement().proposeVoid(pending.getReference());
    cluster.runForSeconds(1);
    assertThat(read(pending).getEncryptedCard()).isEqualTo(CARD);
    advanceToDay(16);
    assertThat(read(pending).getEncryptedCard()).isEmpty();
    assertThatReplicasAgree();
  }

  @Test
  void erasesNothingDuringARecoveryHold() {
    Operation payment = submit(createPayment(OperationKind.SALE, 0));
    cluster.isRecoveryHold = true;
    advanceToDay(15);
    assertThat(read(payment).getEncryptedCard()).isEqualTo(CARD);
  }

  @Test
  void expiresOnlyTheTokensWithoutACustomer() {
    Operation unused = submit(createPayment(OperationKind.PAYMENT_METHOD, 0).setIsToken(true));
    Operation bound = submit(createPayment(OperationKind.PAYMENT_METHOD, 0).setIsToken(true));
    Operation stored = submit(createPayment(OperationKind.PAYMENT_METHOD, 0));
    Operation saving = submit(createPayment(OperationKind.SALE, 0).setSavesCard(true));
    bindCard(bound, createCustomer());

    advanceToDay(2);
    assertThat(read(unused).getEncryptedCard()).isEmpty();
    assertThat(hasDescription(unused)).isFalse();

    // A binding that loses the race with the expiry does not bring the card back.
    bindCard(unused, createCustomer());
    advanceToDay(400);
    assertThat(read(unused).getEncryptedCard()).isEmpty();
    assertThat(List.of(bound, stored, saving)).allMatch(card -> read(card).equals(card));
  }

  @Test
  void redactsAPaymentWithItsRefundsAndKeepsTheCardForReversals() {
    Operation payment = submit(createPayment(OperationKind.SALE, 0));
    Operation refund = submit(createRefund(payment));
    Operation other = submit(createPayment(OperationKind.SALE, 0));

    eraseData(MERCHANT + 1, Target.OBJECT, other.getReference());
    eraseData(MERCHANT, Target.OBJECT, payment.getReference());
    cluster.changeLeaders("b-store", true);

    assertThat(List.of(payment, refund, other))
        .map(this::hasDescription)
        .containsExactly(false, false, true);
    assertThat(read(payment).toBuilder().clearDetails().build())
        .isEqualTo(payment.toBuilder().clearDetails().build());
    assertThat(
            Records.parseValue(
                    RetainedDetails.getDefaultInstance(), read(payment).getDetails().toByteArray())
                .getIsAmountConverted())
        .isTrue();
    assertThat(cluster.exportAllPages(1).getFirst().getOperationsList())
        .filteredOn(record -> record.toStringUtf8().contains(DESCRIPTION))
        .hasSize(1);
  }

  @Test
  void redactsEveryPaymentOfACustomerInSeveralCommands() {
    Operation customer = createCustomer();
    List<Operation> payments =
        Stream.generate(() -> submit(createPayment(OperationKind.SALE, customer.getReference())))
            .limit(230)
            .toList();
    Operation other = submit(createPayment(OperationKind.SALE, createCustomer().getReference()));

    assertThat(eraseData(MERCHANT, Target.CUSTOMER_OBJECTS, customer.getReference())).isEqualTo(3);

    assertThat(payments).noneMatch(this::hasDescription);
    assertThat(hasDescription(other)).isTrue();
  }

  @Test
  void redactsWhatNamesACustomerAndArrivesAfterItsRedaction() {
    Operation customer = createCustomer();
    long reference = customer.getReference();
    Operation card = submit(createPayment(OperationKind.PAYMENT_METHOD, 0));
    eraseData(MERCHANT, Target.CUSTOMER_OBJECTS, reference);
    cluster.changeLeaders("a-store", true);

    Operation payment = submit(createPayment(OperationKind.SALE, reference));
    Operation checkout = submit(createPayment(OperationKind.CHECKOUT, reference));
    Operation setup =
        submitChange(
            0,
            CustomerChange.newBuilder()
                .setType(Type.SETUP_CREATED)
                .setCustomerReference(reference));
    bindCard(card, customer);
    Operation other = submit(createPayment(OperationKind.SALE, createCustomer().getReference()));

    assertThat(payment.getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(List.of(payment, checkout, card, other))
        .map(this::hasDescription)
        .containsExactly(false, false, false, true);
    assertThat(List.of(setup, card)).allMatch(record -> read(record).getEncryptedCard().isEmpty());
    assertThatReplicasAgree();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redactsThePredecessorsOfARevisionThatNamesARedactedCustomer(boolean isUpgraded) {
    startInFormat(isUpgraded);
    long customerReference = createCustomer().getReference();
    Operation root = submit(createPayment(OperationKind.CHECKOUT, 0));
    Operation update = submitRevision(root, 0);
    eraseData(MERCHANT, Target.CUSTOMER_OBJECTS, customerReference);
    Operation lateUpdate = submitRevision(update, customerReference);
    Operation nextUpdate = submitRevision(lateUpdate, 0);
    cluster.setFormatVersion(FormatVersions.FORMAT_5);

    advanceToDay(1);
    advanceToDay(2);

    assertThat(List.of(root, update, lateUpdate, nextUpdate))
        .map(this::hasDescription)
        .containsExactly(false, false, false, true);
    assertThatReplicasAgree();
  }

  private Operation submitRevision(Operation latest, long customerReference) {
    return submit(
        createPayment(OperationKind.CHECKOUT_UPDATE, customerReference)
            .setRevision(Revisions.createNextRevision(latest)));
  }

  @Test
  void erasesEveryEarlierChangeOfADetachedCard() {
    Operation customer = createCustomer();
    Operation keptCard = changeCard(customer, 2, Type.CARD_ATTACHED, 0);
    List<Operation> changes =
        new ArrayList<>(List.of(changeCard(customer, 1, Type.CARD_ATTACHED, 0)));
    while (changes.size() < 300) {
      changes.add(changeCard(customer, 1, Type.CARD_UPDATED, changes.getLast().getReference()));
    }
    Operation detachment =
        changeCard(customer, 1, Type.CARD_DETACHED, changes.getLast().getReference());
    advanceToDay(1);

    assertThat(changes).allMatch(change -> read(change).getEncryptedCard().isEmpty());
    assertThat(List.of(keptCard, detachment, customer))
        .allMatch(change -> read(change).equals(change));
  }

  @Test
  void refusesToBindOrAttachARedactedCard() {
    Operation customer = createCustomer();
    Operation card = submit(createPayment(OperationKind.SALE, 0).setSavesCard(true));
    eraseData(MERCHANT, Target.CARD_USE, card.getReference());
    cluster.changeLeaders("b-store", true);

    for (Type type : List.of(Type.CARD_BOUND, Type.CARD_ATTACHED, Type.SAVE_REQUESTED)) {
      Operation.Builder request =
          createPayment(OperationKind.CUSTOMER_CHANGE, 0)
              .setPaymentReference((type == Type.CARD_BOUND ? card : customer).getReference())
              .setCustomerChange(
                  CustomerChange.newBuilder()
                      .setType(type)
                      .setCardReference(card.getReference())
                      .setCustomerReference(customer.getReference()));
      assertThat(cluster.submitOperation(request.build()))
          .isEqualTo(new SubmissionResult.Rejected(Rejection.STALE_CHANGE));
    }
    ReadCustomer query =
        ReadCustomer.newBuilder()
            .setMerchant(MERCHANT)
            .setReference(card.getReference())
            .setCardReference(card.getReference())
            .build();
    assertThat(
            cluster.callLeader(1, query, CustomerRecords.getDefaultInstance()).getIsCardRedacted())
        .isTrue();
    assertThat(hasDescription(card)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesTheNumberOfAPaymentThatSavesAStoredCard(boolean isUpgraded) {
    startInFormat(isUpgraded);
    RetainedDetails.Builder details = RetainedDetails.newBuilder();
    details.getPaymentMethodBuilder().setStoredReference(References.createReference(2, 1));
    List<Operation> payments =
        Stream.generate(() ->
                submit(
                    createPayment(OperationKind.SALE, 0)
                        .setSavesCard(true)
                        .setDetails(details.build().toByteString())))
            .limit(300)
            .toList();
    Operation holder = submit(createPayment(OperationKind.SALE, 0).setSavesCard(true));
    cluster.setFormatVersion(FormatVersions.FORMAT_5);

    advanceToDay(13);
    assertThat(payments).noneMatch(payment -> read(payment).getEncryptedCard().isEmpty());
    advanceToDay(15);
    assertThat(payments).allMatch(payment -> read(payment).getEncryptedCard().isEmpty());
    assertThat(read(holder)).isEqualTo(holder);
    assertThatReplicasAgree();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void redactsAFailedCaptureWithItsPayment(boolean isUpgraded, boolean isRedactedFirst) {
    startInFormat(isUpgraded);
    Operation payment = submit(createPayment(OperationKind.AUTHORIZATION, 0));
    cluster.acquirers.nextStatus = () -> AcquirerResult.Status.DECLINED;
    Operation capture =
        submit(
            SimulatedShards.createFollowUp(OperationKind.CAPTURE, "capture", payment, 0).toBuilder()
                .setDetails(createDetails(0)));
    assertThat(capture.getOutcome()).isEqualTo(Outcome.DECLINED);
    if (isRedactedFirst) {
      eraseData(MERCHANT, Target.OBJECT, payment.getReference());
    }
    cluster.setFormatVersion(FormatVersions.FORMAT_5);
    advanceToDay(1);

    assertThat(hasDescription(capture)).isNotEqualTo(isRedactedFirst);
    eraseData(MERCHANT, Target.OBJECT, payment.getReference());
    assertThat(hasDescription(capture)).isFalse();
    assertThatReplicasAgree();
  }

  @Test
  void expiresTheCardsThatFormat4StoredForABrowsersSetupIntent() {
    startInFormat(true);
    Operation bound = storeSetupCard("browser-" + "a".repeat(64));
    Operation unused = storeSetupCard("browser-" + "b".repeat(64));
    Operation fromServer = storeSetupCard("order-1");
    bindCard(bound, createCustomer());

    cluster.setFormatVersion(FormatVersions.FORMAT_5);
    advanceToDay(0);
    assertThat(read(unused)).isEqualTo(unused);
    advanceToDay(2);

    assertThat(read(unused).getEncryptedCard()).isEmpty();
    assertThat(hasDescription(unused)).isFalse();
    assertThat(List.of(bound, fromServer)).allMatch(card -> read(card).equals(card));
    assertThatReplicasAgree();
  }

  private Operation storeSetupCard(String requestKey) {
    return submit(
        createPayment(OperationKind.PAYMENT_METHOD, 0)
            .setIdempotencyKey(
                CustomerChanges.createStepKey(ByteString.copyFromUtf8("card0a" + requestKey))));
  }

  /** In format 5 the repair has ended before the test's records. */
  private void startInFormat(boolean isFormat4) {
    cluster.setFormatVersion(isFormat4 ? FormatVersions.FORMAT_4 : FormatVersions.FORMAT_5);
    advanceToDay(0);
  }

  @Test
  void takesErasedRecordsOutOfTheHotTableOfAQuietShard() {
    Operation payment = submit(createPayment(OperationKind.SALE, 0));
    eraseData(MERCHANT, Target.OBJECT, payment.getReference());

    advanceToDay(1);

    for (String store : STORES) {
      long sequence = References.getSequence(payment.getReference());
      assertThat(cluster.shards.getFirst().getStorage(store).findRecord(sequence)).isNull();
    }
    assertThat(read(payment).getAmount()).isEqualTo(payment.getAmount());
    assertThat(submit(createPayment(OperationKind.SALE, 0)).getOutcome())
        .isEqualTo(Outcome.APPROVED);
    assertThatReplicasAgree();
  }

  @Test
  void auditsTheWholeRecordAsRelease030DoesUntilFormat4() {
    assertThat(computeAuditDigest(FormatVersions.FORMAT_3, "first"))
        .isEqualTo(computeAuditDigest(FormatVersions.FORMAT_3, "first"))
        .isNotEqualTo(computeAuditDigest(FormatVersions.FORMAT_3, "other"));
    assertThat(computeAuditDigest(FormatVersions.FORMAT_4, "first"))
        .isEqualTo(computeAuditDigest(FormatVersions.FORMAT_4, "other"));
  }

  private static ByteString computeAuditDigest(int formatVersion, String ciphertext) {
    SimulatedShards shards = new SimulatedShards(1);
    shards.setFormatVersion(formatVersion);
    shards.completeOperation(
        SimulatedShards.createSale("sale", 500).toBuilder()
            .setEncryptedCard(ByteString.copyFromUtf8(ciphertext))
            .build());
    return shards.auditShard(1).getFirst().getDigest();
  }

  /** A new term starts with a pass. */
  @Test
  @ExpectedToFail(
      value = "F152: a shard keeps no record of a deletion, unlike a redaction",
      withExceptions = MultipleFailuresError.class)
  void erasesTheNumberOfACardThatIsBoundDuringItsCustomersDeletion() {
    Operation customer = createCustomer();
    Operation card = submit(createPayment(OperationKind.PAYMENT_METHOD, 0));
    eraseData(MERCHANT, Target.CUSTOMER_CARD_NUMBERS, customer.getReference());
    bindCard(card, customer);
    submitChange(
        customer.getReference(),
        CustomerChange.newBuilder()
            .setType(Type.CUSTOMER_DELETED)
            .setPreviousReference(customer.getReference()));
    advanceToDay(1);

    assertAll(() -> assertThat(read(card).getEncryptedCard()).isEmpty());
  }

  private void advanceToDay(int day) {
    cluster.changeLeaders("a-store", true);
    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(day));
    cluster.runForSeconds(5);
  }

  private void assertThatReplicasAgree() {
    cluster.shards.getFirst().restartFollower();
    List<AuditReport> reports = cluster.auditShard(1);
    assertThat(reports.getFirst().getViolationsList()).isEmpty();
    assertThat(reports.getLast()).isEqualTo(reports.getFirst());
  }

  /** Returns the number of requests that it took. */
  private int eraseData(int merchant, Target target, long reference) {
    EraseData.Builder request =
        EraseData.newBuilder().setMerchant(merchant).setTarget(target).setReference(reference);
    int requestCount = 0;
    do {
      requestCount++;
      request.setFirstSequence(
          cluster
              .callLeader(1, request.build(), EraseDataResponse.getDefaultInstance())
              .getNextSequence());
    } while (request.getFirstSequence() != 0);
    return requestCount;
  }

  private Operation createCustomer() {
    return submitChange(0, CustomerChange.newBuilder().setType(Type.CUSTOMER_CREATED));
  }

  private void bindCard(Operation card, Operation customer) {
    submitChange(
        card.getReference(),
        CustomerChange.newBuilder()
            .setType(Type.CARD_BOUND)
            .setCustomerReference(customer.getReference()));
  }

  private Operation changeCard(
      Operation customer, long cardSequence, Type type, long previousReference) {
    return submitChange(
        customer.getReference(),
        CustomerChange.newBuilder()
            .setType(type)
            .setCardReference(References.createReference(2, cardSequence))
            .setPreviousReference(previousReference));
  }

  private Operation submitChange(long targetReference, CustomerChange.Builder change) {
    return submit(
        createPayment(OperationKind.CUSTOMER_CHANGE, 0)
            .clearDetails()
            .setPaymentReference(targetReference)
            .setCustomerChange(change));
  }

  private Operation.Builder createRefund(Operation payment) {
    return SimulatedShards.createFollowUp(OperationKind.REFUND, "key-" + keyCount++, payment, 100)
        .toBuilder()
        .setDetails(createDetails(0));
  }

  private Operation.Builder createPayment(OperationKind kind, long customerReference) {
    return SimulatedShards.createPayment(kind, "key-" + keyCount++, 500).toBuilder()
        .setEncryptedCard(CARD)
        .setDetails(createDetails(customerReference));
  }

  private static ByteString createDetails(long customerReference) {
    UnknownFieldSet.Field description =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFromUtf8(DESCRIPTION))
            .build();
    return RetainedDetails.newBuilder()
        .setIsAmountConverted(true)
        .setCardUsage(RetainedDetails.Usage.newBuilder().setCustomerReference(customerReference))
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(DESCRIPTION_FIELD_NUMBER, description).build())
        .build()
        .toByteString();
  }

  private Operation submit(Operation.Builder request) {
    return read(cluster.completeOperation(request.build()).getOperation());
  }

  private boolean hasDescription(Operation operation) {
    return read(operation).getDetails().toStringUtf8().contains(DESCRIPTION);
  }

  private Operation read(Operation operation) {
    return cluster
        .findOperation(
            FindOperation.newBuilder().setReference(operation.getReference()).setAsEvent(true))
        .getView()
        .getOperation();
  }
}
