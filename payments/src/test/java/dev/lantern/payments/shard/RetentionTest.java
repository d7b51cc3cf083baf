package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.STORES;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.payout.ShardCaller;
import dev.lantern.payments.payout.StatementReader;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditScope;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.EventBatch;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadEvents;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.RetainedDetails;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.payments.settlement.proto.RecordDisputes;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The first minute's payments are in batch 1, which is the only one that can settle. */
class RetentionTest {
  private static final ErasureSettings SETTINGS = new ErasureSettings("10s", null, "28s", "600d");

  private SimulatedShards cluster = new SimulatedShards(1, 1, SETTINGS);

  @Test
  void expiresRecordsAndKeysTogetherAndKeepsTheBalances() {
    Operation sale = submit(createSale("sale", 500));
    submit(createFollowUp(OperationKind.REFUND, "refund", sale, 100));
    Operation card =
        submit(
            createPayment(OperationKind.PAYMENT_METHOD, "card", 0).toBuilder()
                .setEncryptedCard(ByteString.copyFromUtf8("card"))
                .build());
    settleAndCheck();
    Balance balance = cluster.getBalance(MERCHANT);
    List<String> files = cluster.shards.getFirst().listSegmentNames();

    advanceToDay(599);
    assertThat(exists(sale)).isTrue();
    advanceToDay(601);

    assertThat(exists(sale)).isFalse();
    assertThat(cluster.findByKey("refund").hasOperation()).isFalse();
    assertThat(cluster.findByKey("card").getOperation()).isEqualTo(card);
    assertThat(cluster.getBalance(MERCHANT)).isEqualTo(balance);
    assertThat(cluster.submitOperation(createFollowUp(OperationKind.REFUND, "late", sale, 100)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
    assertThat(files).isNotEmpty();
    for (String store : STORES) {
      SegmentFiles segments = cluster.shards.getFirst().getStorage(store).getSegmentFiles();
      assertThat(files).allMatch(name -> segments.findSize(name).isEmpty());
    }

    // The key's new payment is replayed like any other.
    Operation second = submit(createSale("sale", 700));
    cluster.shards.getFirst().restartFollower();
    cluster.changeLeaders("b-store", true);
    assertThat(submit(createSale("sale", 700))).isEqualTo(second);
    assertThat(
            cluster.listAllPages(
                ListOperations.newBuilder()
                    .setMerchant(MERCHANT)
                    .addListings(Listing.PAYMENTS)
                    .setLimit(10)))
        .flatMap(OperationPage::getViewsList)
        .map(OperationView::getOperation)
        .containsExactly(second);
    assertThat(
            cluster
                .callLeader(
                    1,
                    ReadEvents.newBuilder().setLimit(10).build(),
                    EventBatch.getDefaultInstance())
                .getViewsList())
        .map(OperationView::hasOperation)
        .containsExactly(false, false, true);
    checkLedger();
  }

  @Test
  void refusesAStatementThatStartsAmongExpiredRecords() {
    Operation sale = submit(createSale("sale", 500));
    settleAndCheck();
    advanceToDay(601);
    ShardCaller shards =
        new ShardCaller() {
          @Override
          public int getShardCount() {
            return 1;
          }

          @Override
          public <R extends Message> Supplier<R> startCall(
              int shard, Message request, R prototype) {
            return () -> cluster.callLeader(shard, request, prototype);
          }
        };
    long saleMs = Operations.getDecidedAtMs(sale);

    assertThatThrownBy(
            () -> StatementReader.readStatement(shards, MERCHANT, saleMs, saleMs + 2, _ -> {}))
        .hasMessageContaining("retention");
    assertThat(StatementReader.readStatement(shards, MERCHANT, saleMs + 1, saleMs + 2, _ -> {}))
        .containsValue(500L);
  }

  @Test
  void keepsAPaymentThatSavesACardOnlyIfItHoldsThatCard() {
    RetainedDetails.Builder details = RetainedDetails.newBuilder();
    details.getPaymentMethodBuilder().setStoredReference(References.createReference(2, 1));
    Operation holder = submit(createSale("holder", 500).toBuilder().setSavesCard(true).build());
    Operation other =
        submit(
            createSale("other", 500).toBuilder()
                .setSavesCard(true)
                .setDetails(details.build().toByteString())
                .build());
    settleAndCheck();

    advanceToDay(601);

    assertThat(List.of(holder, other)).map(this::exists).containsExactly(true, false);
  }

  @Test
  void keepsAFamilyUntilItsNewestRecordExpires() {
    Operation checkout = submit(createPayment(OperationKind.CHECKOUT, "checkout", 500));
    Operation unrelated = submit(createSale("unrelated", 500));
    settleAndCheck();
    advanceToDay(300);
    Operation update =
        submit(
            createPayment(OperationKind.CHECKOUT_UPDATE, "update", 600).toBuilder()
                .setRevision(Revisions.createNextRevision(checkout))
                .build());
    settleAndCheck();

    advanceToDay(601);
    assertThat(List.of(checkout, unrelated, update))
        .map(this::exists)
        .containsExactly(true, false, true);
    assertThat(submit(createPayment(OperationKind.CHECKOUT, "checkout", 500))).isEqualTo(checkout);
    checkLedger();

    advanceToDay(901);
    assertThat(List.of(checkout, update)).noneMatch(this::exists);
    checkLedger();
  }

  @Test
  void neverLeavesARefundWithoutItsPaymentWheneverItArrives() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int delayMs = 0; delayMs < 1_500; delayMs += 30) {
      cluster = new SimulatedShards(1, 1, SETTINGS);
      Operation sale = submit(createSale("sale", 500));
      settleAndCheck();
      setClockToDay(601);
      cluster.changeLeaders("a-store", true);
      cluster.runForSeconds(0.5 + delayMs / 1_000.0);

      Operation request = createFollowUp(OperationKind.REFUND, "refund", sale, 100);
      boolean isRefunded = cluster.submitOperation(request) instanceof SubmissionResult.Completed;
      cluster.runForSeconds(5);

      outcomes.add(isRefunded);
      assertThat(exists(sale)).as("delayMs=%d", delayMs).isEqualTo(isRefunded);
      assertThat(cluster.findByKey("refund").hasPayment()).isEqualTo(isRefunded);
      checkLedger();
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void neverLeavesADisputeWithoutItsPaymentWheneverItArrives() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int delayMs = 0; delayMs < 1_500; delayMs += 30) {
      cluster = new SimulatedShards(1, 1, SETTINGS);
      Operation sale = submit(createSale("sale", 500));
      settleAndCheck();
      setClockToDay(601);
      cluster.changeLeaders("a-store", true);
      cluster.runForSeconds(0.5 + delayMs / 1_000.0);

      DisputeNotice notice = createNotice(sale);
      cluster
          .shards
          .getFirst()
          .getSettlement()
          .proposeAction(
              SettlementCommand.newBuilder()
                  .setRecordDisputes(RecordDisputes.newBuilder().addNotices(notice))
                  .build(),
              shard -> shard.recordDispute("a", notice, false));
      cluster.runForSeconds(10);

      boolean isDisputed = !listViews(Listing.DISPUTES).isEmpty();
      outcomes.add(isDisputed);
      assertThat(exists(sale)).as("delayMs=%d", delayMs).isEqualTo(isDisputed);
      // An abandoned expiry is repeated.
      cluster.commitAction(
          1,
          shard -> assertThat(shard.getStorage().getExpiredEnd()).isGreaterThan(getSequence(sale)));
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void servesADisputeWhosePaymentAnEarlierReleaseExpired() {
    List<Long> reportedReferences = new ArrayList<>();
    cluster.recordErrors = (reference, _) -> reportedReferences.add(reference);
    cluster.setFormatVersion(FormatVersions.FORMAT_4);
    Operation sale = submit(createSale("sale", 500));
    settleAndCheck();
    cluster.commitAction(1, shard -> shard.recordDispute("a", createNotice(sale), false));
    advanceToDay(601);
    cluster.commitAction(1, shard -> shard.getStorage().deleteLateRecord(getSequence(sale)));

    OperationView dispute = listViews(Listing.DISPUTES).getFirst();

    assertThat(exists(sale)).isFalse();
    assertThat(dispute.hasPayment()).isFalse();
    assertThat(dispute.getState().getDisputesList())
        .containsExactly(dispute.getOperation().getDispute());
    assertThat(readEvents()).map(OperationView::hasOperation).containsExactly(false, true);
    assertThat(reportedReferences).containsOnly(sale.getReference());
    checkLedger();
  }

  @Test
  void expiresAFailedCaptureNoLaterThanItsPayment() {
    Operation payment = submit(createPayment(OperationKind.AUTHORIZATION, "payment", 500));
    Operation capture = submitFailedCapture(payment);
    settleAndCheck();
    submit(createFollowUp(OperationKind.CANCEL, "cancel", payment, 0));
    settleAndCheck();

    advanceToDay(601);

    assertThat(exists(payment)).isFalse();
    cluster.commitAction(
        1, shard -> assertThat(shard.findOperation(capture.getReference())).isNull());
    checkLedger();
  }

  @Test
  void treatsAFailedCaptureThatAnEarlierReleaseRetainedAsExpired() {
    cluster.setFormatVersion(FormatVersions.FORMAT_4);
    Operation payment = submit(createPayment(OperationKind.AUTHORIZATION, "payment", 500));
    Operation capture = submitFailedCapture(payment);
    submit(createFollowUp(OperationKind.CANCEL, "cancel", payment, 0));
    settleAndCheck();
    advanceToDay(601);
    cluster.commitAction(
        1,
        shard -> shard.getStorage().replaceLateRecord(getSequence(capture), capture.toByteArray()));

    assertThat(
            cluster.submitOperation(createFollowUp(OperationKind.CAPTURE, "capture", payment, 0)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
    assertThat(exists(capture)).isFalse();
    assertThat(cluster.findByKey("capture").hasOperation()).isFalse();
    assertThat(readEvents()).isNotEmpty().noneMatch(OperationView::hasOperation);
    Operation sale = submit(createSale("capture", 700));
    assertThat(submit(createSale("capture", 700))).isEqualTo(sale);
    assertThat(cluster.findByKey("capture").getOperation()).isEqualTo(sale);
  }

  @Test
  void changesACustomerWhoseSegmentIsUnreachable() {
    Operation customer =
        submit(
            createPayment(OperationKind.CUSTOMER_CHANGE, "customer", 0).toBuilder()
                .setCustomerChange(
                    CustomerChange.newBuilder().setType(CustomerChange.Type.CUSTOMER_CREATED))
                .build());
    cluster.sealRecords();
    List<String> files = cluster.shards.getFirst().listSegmentNames();
    files.forEach(cluster.shards.getFirst().getStorage("b-store").getSegmentFiles()::deleteFile);
    cluster.shards.getFirst().restartFollower();
    cluster.changeLeaders("b-store", true);

    Operation save =
        submit(
            createPayment(OperationKind.CUSTOMER_CHANGE, "save", 0).toBuilder()
                .setPaymentReference(customer.getReference())
                .setCustomerChange(
                    CustomerChange.newBuilder().setType(CustomerChange.Type.SAVE_REQUESTED))
                .build());

    assertThat(files).isNotEmpty();
    assertThat(save.getOutcome()).isEqualTo(Outcome.APPROVED);
  }

  @Test
  void retainsTheFamilyOfAnOpenException() {
    Operation sale = submit(createSale("sale", 500));
    Operation refund = submit(createFollowUp(OperationKind.REFUND, "refund", sale, 100));
    Operation unrelated = submit(createSale("unrelated", 500));
    settleAndCheck();
    cluster.shards.getFirst().getSettlement().openExceptionReferences.add(refund.getReference());

    advanceToDay(601);

    assertThat(List.of(sale, refund, unrelated))
        .map(this::exists)
        .containsExactly(true, true, false);
  }

  @Test
  void waitsForSettlementAndForALedgerCheck() {
    Operation unsettled = submit(createSale("sale", 500));
    cluster.sealRecords();
    checkLedger();
    advanceToDay(601);
    assertThat(exists(unsettled)).isTrue();

    cluster = new SimulatedShards(1, 1, SETTINGS);
    Operation unchecked = submit(createSale("sale", 500));
    cluster.shards.getFirst().getSettlement().proposeSettlement();
    advanceToDay(601);
    assertThat(exists(unchecked)).isTrue();
    checkLedger();
    cluster.runForSeconds(5);
    assertThat(exists(unchecked)).isFalse();
  }

  @Test
  void expiresNothingUntilEveryStoreHasTheLeadersRetention() {
    Operation sale = submit(createSale("sale", 500));
    settleAndCheck();

    for (long agreedDayCount : List.of(0L, 6_000L)) {
      cluster.agreedRetentionSeconds = TimeUnit.DAYS.toSeconds(agreedDayCount);
      advanceToDay(601);
      assertThat(exists(sale)).as("agreedDayCount=%d", agreedDayCount).isTrue();
    }

    cluster.agreedRetentionSeconds = TimeUnit.DAYS.toSeconds(600);
    advanceToDay(601);
    assertThat(exists(sale)).isFalse();
  }

  @Test
  void expiresNothingByDefault() {
    cluster = new SimulatedShards(1);
    Operation sale = submit(createSale("sale", 500));
    cluster.shards.getFirst().getSettlement().proposeSettlement();
    advanceToDay(20);
    checkLedger();
    cluster.changeLeaders("a-store", true);
    advanceToDay(10_000);
    assertThat(exists(sale)).isTrue();
  }

  private Operation submitFailedCapture(Operation payment) {
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    Operation capture = submit(createFollowUp(OperationKind.CAPTURE, "capture", payment, 0));
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    assertThat(capture.getOutcome()).isEqualTo(Outcome.DECLINED);
    return capture;
  }

  private static DisputeNotice createNotice(Operation sale) {
    return DisputeNotice.newBuilder()
        .setId("dispute")
        .setStatus(DisputeStatus.DISPUTE_STATUS_NEEDS_RESPONSE)
        .setCharge(Transactions.toTransaction(sale))
        .build();
  }

  private static long getSequence(Operation operation) {
    return References.getSequence(operation.getReference());
  }

  private List<OperationView> listViews(Listing listing) {
    return cluster
        .listAllPages(
            ListOperations.newBuilder().setMerchant(MERCHANT).addListings(listing).setLimit(10))
        .getFirst()
        .getViewsList();
  }

  private List<OperationView> readEvents() {
    return cluster
        .callLeader(
            1, ReadEvents.newBuilder().setLimit(10).build(), EventBatch.getDefaultInstance())
        .getViewsList();
  }

  private void settleAndCheck() {
    cluster.shards.getFirst().getSettlement().proposeSettlement();
    cluster.sealRecords();
    checkLedger();
  }

  private void setClockToDay(int day) {
    SimulatedProcess leader = cluster.getProcess("a-store");
    leader.setWallClockErrorMillis(TimeUnit.DAYS.toMillis(day));
    leader
        .getWallClock()
        .setReference(leader.getWallClock().getSystemMillis(), leader.getMonotonicNanos());
  }

  private void advanceToDay(int day) {
    setClockToDay(day);
    cluster.runForSeconds(70);
  }

  /** Checks from the earliest possible start, and commits the result. */
  private void checkLedger() {
    List<AuditReport> reports =
        cluster.auditShard(1, StartAudit.newBuilder().setScope(AuditScope.getDefaultInstance()));
    assertThat(reports.getFirst().getViolationsList()).isEmpty();
    assertThat(reports.getLast()).isEqualTo(reports.getFirst());
    cluster.callLeader(1, reports.getFirst().getCheckpoint(), AuditStarted.getDefaultInstance());
  }

  private Operation submit(Operation request) {
    return cluster.completeOperation(request).getOperation();
  }

  private boolean exists(Operation operation) {
    return cluster
        .findOperation(FindOperation.newBuilder().setReference(operation.getReference()))
        .hasView();
  }
}
