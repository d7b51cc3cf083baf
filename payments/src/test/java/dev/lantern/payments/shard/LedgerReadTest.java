package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.account.MerchantListings;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.EventBatch;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadEvents;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listings, balances, events, export pages and audits of a populated ledger. */
final class LedgerReadTest {
  private static final int PAYMENT_COUNT = 4_000;

  private final SimulatedShards cluster = new SimulatedShards(2);
  private final List<Operation> payments = new ArrayList<>();

  LedgerReadTest() {
    RandomGenerator random = cluster.world.getRandom();
    cluster.acquirers.nextStatus = () -> random.nextInt(5) == 0 ? Status.DECLINED : Status.APPROVED;
    // Reordered messages make the order of decisions differ from that of references.
    cluster.world.setLinkModel(
        (source, destination, message) -> new long[] {random.nextLong(40_000_000)});
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      Operation sale = createSale("key" + index, 100 + index);
      var unused =
          cluster
              .startOperation(
                  index % 4 == 0 ? sale.toBuilder().setMerchant(1 + index % 3).build() : sale)
              .thenAccept(answer ->
                  payments.add(((SubmissionResult.Completed) answer).view().getOperation()));
      if (index % 50 == 0) {
        cluster.runForSeconds(0.2);
      }
    }
    cluster.runForSeconds(2);
    cluster.shards.forEach(TestShardGroup::restartFollower);
    cluster.changeLeaders("b-store", false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesCoverEachListingInOrder(boolean isOldestFirst) {
    List<Listing> events = List.of(Listing.PAYMENT_SUCCEEDED, Listing.PAYMENT_FAILED);
    for (List<Listing> listings : List.of(List.of(Listing.PAYMENTS), events)) {
      ListOperations.Builder query =
          ListOperations.newBuilder()
              .setMerchant(MERCHANT)
              .addAllListings(listings)
              .setOldestFirst(isOldestFirst)
              .setLimit(37);
      List<Operation> expected =
          payments.stream()
              .filter(payment -> payment.getMerchant() == MERCHANT)
              .sorted(
                  Comparator.comparing(
                      payment -> Operations.getCursor(payment, listings.getFirst()),
                      MerchantListings.getOrder(query.build())))
              .toList();

      assertThat(cluster.listAllPages(query))
          .hasSize(Math.ceilDiv(3_000, 37))
          .flatMap(OperationPage::getViewsList)
          .map(OperationView::getOperation)
          .isEqualTo(expected);
    }
  }

  @Test
  void readsCursorsWithoutReplicationRound() {
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    var unused = cluster.startOperation(createSale("pending", 1));
    cluster.runForSeconds(3);
    long pendingReference = cluster.findByKey("pending").getOperation().getReference();
    cluster.shards.forEach(TestShardGroup::stallJournal);
    FindOperation.Builder query = FindOperation.newBuilder().setAsEvent(true);

    assertThat(
            cluster.findOperation(query.setReference(payments.getFirst().getReference())).hasView())
        .isTrue();
    query.setReference(pendingReference);
    assertThatThrownBy(() -> cluster.findOperation(query))
        .as("a pending outcome needs the round")
        .isInstanceOf(CancellationException.class);
    assertThat(cluster.findOperation(query.setReadsIntentOnly(true)).hasView()).isTrue();
  }

  @Test
  void settlementMovesFundsFromPendingToAvailable() {
    long amount =
        payments.stream()
            .filter(payment -> payment.getMerchant() == MERCHANT && Operations.isPosted(payment))
            .mapToLong(Operation::getAmount)
            .sum();
    Balance.Amounts.Builder expected = Balance.Amounts.newBuilder().setCurrency("usd");
    assertThat(cluster.getBalance(MERCHANT).getAmountsList())
        .containsExactly(expected.setPending(amount).build());

    cluster.shards.forEach(shard -> shard.getSettlement().proposeSettlement());
    cluster.runForSeconds(60);
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    cluster.completeOperation(createSale("next batch", 5));

    assertThat(cluster.getBalance(MERCHANT).getAmountsList())
        .containsExactly(expected.setPending(5).setAvailable(amount).build());
    assertThat(cluster.findByKey("next batch").getIsSettled()).isFalse();
    assertThat(cluster.auditShard(1))
        .allSatisfy(report -> {
          assertThat(report.getViolationsList()).isEmpty();
          assertThat(report.getBalances(0).getFees()).isEqualTo(7);
        });
  }

  @Test
  void eventLogHoldsEachDecisionOnceInOrder() {
    List<Operation> events = new ArrayList<>();
    EventBatch batch;
    do {
      ReadEvents query =
          ReadEvents.newBuilder().setFirstPosition(events.size()).setLimit(100).build();
      batch = cluster.callLeader(1, query, EventBatch.getDefaultInstance());
      batch.getViewsList().forEach(view -> events.add(view.getOperation()));
    } while (batch.getViewsCount() > 0);

    assertThat(events)
        .hasSizeGreaterThan(1_024)
        .isSortedAccordingTo(Comparator.comparingLong(Operations::getDecidedAtMs))
        .containsExactlyInAnyOrderElementsOf(getPaymentsOfFirstShard());
  }

  @Test
  void exportPagesHoldEachOperationOnceWithFollowUps() {
    List<Operation> refunded =
        getPaymentsOfFirstShard().stream().filter(Operations::isPosted).limit(250).toList();
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    for (Operation payment : refunded) {
      var unused =
          cluster.startOperation(
              createFollowUp(OperationKind.REFUND, "r" + payment.getReference(), payment, 1));
    }
    cluster.runForSeconds(3);

    List<Operation> operations = new ArrayList<>();
    List<Long> referencesWithFollowUps = new ArrayList<>();
    for (ExportPage page : cluster.exportAllPages(1)) {
      for (ByteString record : page.getOperationsList()) {
        operations.add(MessageTypes.parseMessage(Operation.getDefaultInstance(), record));
      }
      page.getFollowUpsList()
          .forEach(entry -> referencesWithFollowUps.add(entry.getPaymentReference()));
    }

    assertThat(operations)
        .filteredOn(operation -> operation.getKind() == OperationKind.SALE)
        .containsExactlyInAnyOrderElementsOf(getPaymentsOfFirstShard());
    assertThat(operations)
        .filteredOn(operation -> operation.getOutcome() == Outcome.PENDING)
        .hasSize(250);
    assertThat(referencesWithFollowUps)
        .containsExactlyInAnyOrderElementsOf(
            refunded.stream().map(Operation::getReference).toList());
  }

  @Test
  void auditUnderLoadFindsReplicasIdentical() {
    int[] keyCount = {0};
    cluster
        .getProcess("a-gateway")
        .schedulePeriodically(
            TimeUnit.MILLISECONDS.toNanos(2),
            () -> {
              var unused = cluster.startOperation(createSale("live" + keyCount[0]++, 1));
            });
    cluster
        .getProcess("a-gateway")
        .schedulePeriodically(1_000_000, cluster.shards.getFirst()::runRound);
    cluster.runForSeconds(1);

    List<AuditReport> reports = cluster.auditShard(1);

    assertThat(reports.getFirst().getViolationsList()).isEmpty();
    assertThat(reports.getFirst().getRecordCount()).isGreaterThan(getPaymentsOfFirstShard().size());
    assertThat(reports.getLast()).isEqualTo(reports.getFirst());
  }

  @Test
  void auditFindsMerchantBalanceThatDiffersFromPostings() {
    TestShardGroup shard = cluster.shards.getFirst();
    cluster.runForSeconds(20);
    shard.restartFollower();
    shard.getStorage("a-store").deleteEntry(TableKeys.ACCOUNT.createKey(MERCHANT));

    List<AuditReport> reports = cluster.auditShard(1);

    assertThat(reports.getFirst().getViolationsList())
        .singleElement()
        .asString()
        .contains("merchant=" + MERCHANT);
    assertThat(reports.getLast().getViolationsList()).isEmpty();
  }

  @Test
  void auditFindsRecordThatOnlyOneReplicaHas() {
    cluster.isRecoveryHold = true;
    cluster.runForSeconds(1);
    Operation approval = payments.stream().filter(Operations::isPosted).findFirst().orElseThrow();
    cluster.shards.getFirst().getStorage("a-store").putRecord(1_000_000, approval.toByteArray());

    List<AuditReport> reports = cluster.auditShard(1);

    assertThat(reports.getFirst().getViolationsList())
        .anyMatch(violation -> violation.startsWith("record_count"))
        .anyMatch(violation -> violation.startsWith("receivable"));
    assertThat(reports.getFirst().getDigest()).isNotEqualTo(reports.getLast().getDigest());
  }

  private List<Operation> getPaymentsOfFirstShard() {
    return payments.stream()
        .filter(payment -> References.getShard(payment.getReference()) == 1)
        .toList();
  }
}
