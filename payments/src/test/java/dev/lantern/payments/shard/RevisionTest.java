package dev.lantern.payments.shard;

import static dev.lantern.payments.proto.OperationKind.AUTHORIZATION;
import static dev.lantern.payments.proto.OperationKind.CANCEL;
import static dev.lantern.payments.proto.OperationKind.CAPTURE;
import static dev.lantern.payments.proto.OperationKind.CHECKOUT;
import static dev.lantern.payments.proto.OperationKind.CHECKOUT_UPDATE;
import static dev.lantern.payments.proto.OperationKind.REFUND;
import static dev.lantern.payments.proto.OperationKind.SALE;
import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.client.SubmissionResult.Reason;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.GetShardStatistics;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.ShardStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The updates, attempts and cancellation of a two-step PaymentIntent (P10). */
final class RevisionTest {
  private static final int SHARD_COUNT = 4;
  private static final SubmissionResult UNEXPECTED_STATE =
      new SubmissionResult.Rejected(Rejection.UNEXPECTED_STATE);
  private static final SubmissionResult STALE =
      new SubmissionResult.Unavailable(Reason.STALE_REVISION);

  private final SimulatedShards cluster = new SimulatedShards(SHARD_COUNT);
  private final Operation checkout = complete(createPayment(CHECKOUT, "create", 1_000));

  @Test
  void concurrentConfirmationsWithDifferentKeysChargeOnce() {
    List<CompletableFuture<SubmissionResult>> futures =
        IntStream.range(0, 20)
            .mapToObj(
                index -> cluster.startOperation(createRevision(SALE, "key" + index, checkout)))
            .toList();

    List<SubmissionResult> results = futures.stream().map(cluster::awaitResult).toList();

    assertThat(results).filteredOn(UNEXPECTED_STATE::equals).hasSize(19);
    assertThat(cluster.acquirers.calls).hasSize(1);
    assertThat(getStatus(checkout)).isEqualTo(PaymentStatus.SUCCEEDED);
  }

  @Test
  void anAttemptInDoubtAfterATakeoverBlocksEveryRevisionUntilItIsVoided() {
    cluster.startOperation(createRevision(SALE, "first", checkout));
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    cluster.runUntilSent(1);
    cluster.takeOver("b-store", /* keepsProposals= */ false);
    cluster.grantLease();
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    Operation first = findLatest(checkout).getOperation();

    for (OperationKind kind : List.of(SALE, CHECKOUT_UPDATE)) {
      assertThat(cluster.submitOperation(createRevision(kind, kind.name(), first)))
          .isEqualTo(new SubmissionResult.Unavailable(Reason.PAYMENT_BUSY));
    }
    assertThat(cluster.submitOperation(createFollowUp(CANCEL, "cancel", checkout, 0)))
        .isEqualTo(UNEXPECTED_STATE);
    assertThat(cluster.acquirers.calls).hasSize(1);

    cluster.getShardOf(first.getReference()).getSettlement().proposeVoid(first.getReference());
    assertThat(complete(createRevision(SALE, SALE.name(), first)).getOutcome())
        .isEqualTo(Outcome.APPROVED);
  }

  @Test
  void aConfirmationFromBeforeAnUpdateChargesNothing() {
    complete(
        createRevision(CHECKOUT_UPDATE, "update", checkout).toBuilder().setAmount(2_000).build());

    assertThat(cluster.submitOperation(createRevision(SALE, "confirm", checkout))).isEqualTo(STALE);
    assertThat(cluster.submitOperation(createProbe("probe"))).isEqualTo(STALE);
    assertThat(cluster.acquirers.calls).isEmpty();
    assertThat(
            complete(createRevision(SALE, "confirm", findLatest(checkout).getOperation()))
                .getAmount())
        .isEqualTo(2_000);
  }

  @Test
  void followUpsApplyToTheApprovedAttemptAndEveryKeyStillReplays() {
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    Operation decline = complete(createPayment(SALE, "one step", 1_000));
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    assertThat(cluster.submitOperation(createFollowUp(CAPTURE, "early", decline, 0)))
        .isEqualTo(UNEXPECTED_STATE);
    Operation request = createRevision(AUTHORIZATION, "confirm", decline);
    Operation approval = complete(request);

    assertThat(complete(createFollowUp(CAPTURE, "capture", decline, 0)).getPaymentReference())
        .isEqualTo(approval.getReference());
    assertThat(
            cluster.submitOperation(
                createFollowUp(REFUND, "declined charge", decline, 0).toBuilder()
                    .setNamesCharge(true)
                    .build()))
        .isEqualTo(UNEXPECTED_STATE);
    assertThat(cluster.submitOperation(createFollowUp(REFUND, "no PaymentIntent", approval, 0)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
    assertThat(complete(createFollowUp(REFUND, "refund", decline, 0)).getAmount()).isEqualTo(1_000);
    assertThat(complete(request)).isEqualTo(approval);
    assertThat(complete(createPayment(SALE, "one step", 1_000))).isEqualTo(decline);
    assertThat(cluster.findByKey("confirm").getOperation()).isEqualTo(approval);
  }

  @Test
  void aConfirmationTakesNoMoreRoundsThanAOneStepPayment() {
    long oneStepNanos = measureNanos(createSale("one step", 1_000));

    assertThat(measureNanos(createRevision(SALE, findForeignKey(), checkout)))
        .isLessThan(oneStepNanos + TimeUnit.MILLISECONDS.toNanos(30));
  }

  @Test
  void aKeyThatAnotherShardHoldsSendsNothingAndLeavesThePaymentIntentUnpaid() {
    String key = findForeignKey();
    complete(createSale(key, 700));

    assertThat(cluster.submitOperation(createRevision(SALE, key, checkout)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.KEY_REUSED));
    assertThat(cluster.acquirers.calls).hasSize(1);
    assertThat(getStatus(checkout)).isEqualTo(PaymentStatus.REQUIRES_PAYMENT_METHOD);
  }

  @Test
  void nothingIsSentWhileTheClaimHasNotCommitted() {
    String key = findForeignKey();
    cluster.shards.get(getKeyShard(key) - 1).stallJournal();

    assertThat(cluster.submitOperation(createRevision(SALE, key, checkout)))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.SHARD_TIMEOUT));
    assertThat(cluster.acquirers.calls).isEmpty();
  }

  @Test
  void theLatestOfAnyNumberOfRevisionsIsFoundAndListedUpToTheLimit() {
    Operation latest = checkout;
    for (int number = 1; number <= RevisionAdmission.MAX_REVISION_COUNT; number++) {
      latest = complete(createRevision(CHECKOUT_UPDATE, "update" + number, latest));
      assertThat(findLatest(checkout).getOperation()).isEqualTo(latest);
    }

    assertThat(cluster.submitOperation(createRevision(SALE, "confirm", latest)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.TOO_MANY_REVISIONS));
    complete(createFollowUp(CANCEL, "cancel", checkout, 0));
    assertThat(getStatus(checkout)).isEqualTo(PaymentStatus.CANCELED);
    assertThat(cluster.submitOperation(createProbe("probe"))).isEqualTo(UNEXPECTED_STATE);
    assertThat(listViews(Listing.PAYMENTS)).containsExactly(findLatest(checkout));
    assertThat(listViews(Listing.PAYMENT_CREATED))
        .map(OperationView::getOperation)
        .containsExactly(checkout);
  }

  @Test
  void anAbandonedPaymentIntentLeavesNothingOpenAndNoTableEntry() {
    for (int index = 0; index < 20; index++) {
      Operation root = complete(createPayment(CHECKOUT, "create" + index, 1_000));
      complete(createRevision(CHECKOUT_UPDATE, "update" + index, root));
      if (index % 2 == 0) {
        complete(createFollowUp(CANCEL, "cancel" + index, root, 0));
      }
    }

    for (int shard = 1; shard <= SHARD_COUNT; shard++) {
      List<Byte> prefixes = new ArrayList<>();
      cluster
          .shards
          .get(shard - 1)
          .getStorage("b-store")
          .scanEntries(
              new byte[] {0},
              new byte[] {ShardState.FIRST_SETTLEMENT_KEY_PREFIX - 2},
              false,
              (key, _) -> prefixes.add(key[0]));
      assertThat(prefixes).isSubsetOf(TableKeys.ACCOUNT.createKey(0)[0]);
      assertThat(
              cluster
                  .callLeader(
                      shard,
                      GetShardStatistics.getDefaultInstance(),
                      ShardStatistics.getDefaultInstance())
                  .getOpenCount())
          .isZero();
      assertThat(cluster.auditShard(shard))
          .allMatch(report -> report.getViolationsCount() == 0)
          .map(AuditReport::getDigest)
          .satisfies(digests -> assertThat(Set.copyOf(digests)).hasSize(1));
    }
  }

  @Test
  void aLeaderThatHasYetToLearnOfFormat4DoesNotRejectAConfirmation() {
    cluster.setFormatVersion(3);

    assertThat(cluster.submitOperation(createRevision(SALE, "confirm", checkout)))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.PAYMENT_BUSY));
    assertThat(cluster.acquirers.calls).isEmpty();
  }

  private Operation complete(Operation request) {
    return cluster.completeOperation(request).getOperation();
  }

  private long measureNanos(Operation request) {
    long startNanos = cluster.world.getNowNanos();
    complete(request);
    return cluster.world.getNowNanos() - startNanos;
  }

  private static Operation createRevision(OperationKind kind, String key, Operation latest) {
    return createPayment(kind, key, latest.getAmount()).toBuilder()
        .setFingerprint(ByteString.copyFromUtf8(key))
        .setRevision(Revisions.createNextRevision(latest))
        .build();
  }

  private Operation createProbe(String key) {
    return Revisions.createProbe(checkout.getReference())
        .setMerchant(MERCHANT)
        .setIdempotencyKey(ByteString.copyFromUtf8(key))
        .build();
  }

  private String findForeignKey() {
    return IntStream.range(0, 100)
        .mapToObj(index -> "foreign" + index)
        .filter(key -> getKeyShard(key) != References.getShard(checkout.getReference()))
        .findFirst()
        .orElseThrow();
  }

  private static int getKeyShard(String key) {
    return KeyHash.getShard(
        new KeyHash().hashKey(MERCHANT, ByteString.copyFromUtf8(key)), SHARD_COUNT);
  }

  private OperationView findLatest(Operation root) {
    return cluster
        .findOperation(
            FindOperation.newBuilder()
                .setMerchant(MERCHANT)
                .setReference(root.getReference())
                .setFindsLatestRevision(true))
        .getView();
  }

  private PaymentStatus getStatus(Operation root) {
    OperationView view = findLatest(root);
    return PaymentStatus.getStatus(view.getOperation(), view.getState());
  }

  private List<OperationView> listViews(Listing listing) {
    return cluster
        .listAllPages(
            ListOperations.newBuilder().setMerchant(MERCHANT).addListings(listing).setLimit(10))
        .getFirst()
        .getViewsList();
  }
}
