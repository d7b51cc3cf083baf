package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fence that precedes the final error of an invalid request (P9). */
final class InvalidKeyTest {
  private static final SubmissionResult PRECEDES_REJECTION =
      new SubmissionResult.Unavailable(SubmissionResult.Reason.PRECEDES_REJECTION);
  private static final Operation SALE = createSale("key", 1_000);

  private SimulatedShards cluster = new SimulatedShards(1);

  /** With 7 shards, a follow-up claims its key in another shard than its payment's. */
  @ParameterizedTest
  @CsvSource({
    "SALE, 1",
    "PAYMENT_METHOD, 1",
    "CAPTURE, 1",
    "CANCEL, 1",
    "REFUND, 1",
    "CAPTURE, 7",
    "CANCEL, 7",
    "REFUND, 7"
  })
  void refusesEarlierRequestAndAcceptsCorrectedOne(OperationKind kind, int shardCount) {
    cluster = new SimulatedShards(shardCount);
    Operation request = createRequest(kind);
    long arrivalNanos = cluster.world.getNowNanos();
    assertThat(fenceKey()).isEqualTo(FindOperationResponse.getDefaultInstance());

    assertThat(cluster.awaitResult(cluster.startOperation(request, arrivalNanos)))
        .isEqualTo(PRECEDES_REJECTION);

    assertThat(cluster.findByKey("key").hasOperation()).isFalse();
    assertThat(cluster.completeOperation(request).getOperation().getOutcome())
        .isEqualTo(Outcome.APPROVED);
    int keyShard =
        KeyHash.getShard(new KeyHash().hashKey(MERCHANT, request.getIdempotencyKey()), shardCount);
    int operationShard =
        References.getShard(cluster.findByKey("key").getOperation().getReference());
    assertThat(operationShard == keyShard).isEqualTo(shardCount == 1);
    assertThat(cluster.acquirers.reservationCount).isZero();
  }

  @Test
  void fencesThePaymentsShardIfTheKeyHasOnlyAClaim() {
    cluster = new SimulatedShards(7);
    Operation refund = createRequest(OperationKind.REFUND);
    long arrivalNanos = cluster.world.getNowNanos();
    cluster.completeOperation(refund.toBuilder().setKind(OperationKind.KEY_CLAIM).build());
    assertThat(fenceKey().hasView()).isFalse();

    assertThat(cluster.awaitResult(cluster.startOperation(refund, arrivalNanos)))
        .isEqualTo(PRECEDES_REJECTION);
  }

  @Test
  void fenceOutlastsRestartAndTakeoverAndSparesOtherKeys() {
    long arrivalNanos = cluster.world.getNowNanos();
    fenceKey();
    cluster.shards.getFirst().restartFollower();
    cluster.takeOver("b-store", true);
    cluster.grantLease();

    assertThat(cluster.awaitResult(cluster.startOperation(SALE, arrivalNanos)))
        .isEqualTo(PRECEDES_REJECTION);
    assertThat(cluster.awaitResult(cluster.startOperation(createSale("other", 1), arrivalNanos)))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  @Test
  void repeatedFenceWritesNothingAndCoversLaterArrivals() {
    fenceKey();
    long arrivalNanos = cluster.world.getNowNanos();
    fenceKey();

    assertThat(cluster.awaitResult(cluster.startOperation(SALE, arrivalNanos)))
        .isEqualTo(PRECEDES_REJECTION);
    assertThat(cluster.getCommandCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentRequestIsEitherReportedOrRefused(boolean isIntentFirst) {
    long arrivalNanos = cluster.world.getNowNanos();
    cluster.shards.getFirst().stallJournal();
    if (isIntentFirst) {
      var unused = cluster.startOperation(SALE);
      cluster.runForSeconds(0.1);
    }
    List<FindOperationResponse> responses = startFences(List.of("key"));
    cluster.runForSeconds(0.1);
    var unused = cluster.startOperation(SALE, arrivalNanos);
    cluster.runForSeconds(0.1);
    cluster.shards.getFirst().resumeJournal();
    cluster.runForSeconds(2);

    assertThat(responses).map(FindOperationResponse::hasView).containsExactly(isIntentFirst);
    assertThat(cluster.acquirers.calls).hasSize(isIntentFirst ? 1 : 0);
  }

  @Test
  void refusesFenceAtTheJournalQuota() {
    cluster.isAtCapacity = true;

    assertThat(fenceKey().getIsFenceRefused()).isTrue();
    assertThat(cluster.getCommandCount()).isZero();
  }

  @Test
  void limitsTheRateOfMarks() {
    int limit = RejectionFences.MAX_INVALID_MARKS_PER_SECOND;
    List<FindOperationResponse> responses =
        startFences(LongStream.range(0, limit + 5L).mapToObj(Long::toString).toList());
    cluster.runForSeconds(1);

    assertThat(responses).filteredOn(FindOperationResponse::getIsFenceRefused).hasSize(5);
    assertThat(cluster.getCommandCount()).isEqualTo(limit);
    assertThat(fenceKey().getIsFenceRefused()).isFalse();
  }

  @Test
  void storesOnlyTheLatestMarks() {
    ShardStorage storage = cluster.shards.getFirst().getStorage("a-store");
    InvalidKeyMarks marks = new InvalidKeyMarks(storage, 4);
    LongStream.range(0, 100).forEach(marks::addMark);
    marks.addMark(97);
    marks.addMark(100);

    assertThat(LongStream.rangeClosed(0, 100).filter(marks::hasMark))
        .containsExactly(97L, 98L, 99L, 100L);
    assertThat(LongStream.rangeClosed(0, 100).filter(marks::hasRecentMark))
        .containsExactly(97L, 100L);
    List<byte[]> keys = new ArrayList<>();
    storage.scanEntries(new byte[] {21}, new byte[] {24}, false, (key, _) -> keys.add(key));
    assertThat(keys).hasSize(2 * 4 + 1);
  }

  private Operation createRequest(OperationKind kind) {
    if (!Operations.isFollowUp(kind)) {
      return createPayment(kind, "key", 1_000);
    }
    OperationKind paymentKind =
        kind == OperationKind.REFUND ? OperationKind.SALE : OperationKind.AUTHORIZATION;
    Operation payment =
        cluster.completeOperation(createPayment(paymentKind, "pay", 1_000)).getOperation();
    return createFollowUp(kind, "key", payment, 0);
  }

  private FindOperationResponse fenceKey() {
    return cluster.findOperation(createQuery("key"));
  }

  private List<FindOperationResponse> startFences(List<String> keys) {
    List<FindOperationResponse> responses = new ArrayList<>();
    keys.forEach(
        key -> cluster.queries.findOperation(createQuery(key).build(), responses::add, () -> {}));
    return responses;
  }

  private static FindOperation.Builder createQuery(String key) {
    return FindOperation.newBuilder()
        .setMerchant(MERCHANT)
        .setIdempotencyKey(ByteString.copyFromUtf8(key))
        .setAsEvent(true)
        .setFencesKey(true);
  }
}
