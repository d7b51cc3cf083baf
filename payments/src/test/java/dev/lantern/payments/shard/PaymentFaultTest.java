package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random retries and follow-ups under lost, repeated and late messages and changing leaders. */
final class PaymentFaultTest {
  private static final int STEP_COUNT = 600;
  private static final List<Status> STATUSES =
      List.of(Status.APPROVED, Status.APPROVED, Status.APPROVED, Status.DECLINED, Status.UNKNOWN);
  private static final List<OperationKind> FOLLOW_UP_KINDS =
      List.of(OperationKind.CAPTURE, OperationKind.CANCEL, OperationKind.REFUND);

  private final List<Operation> requests = new ArrayList<>();
  private final List<Operation> payments = new ArrayList<>();
  private final Map<ByteString, OperationView> outcomesByKey = new HashMap<>();
  private SimulatedShards cluster;
  private RandomGenerator random;

  static LongStream createSeeds() {
    return LongStream.rangeClosed(1, 100);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("createSeeds")
  void everyKeyHasOneOutcomeAndOneSend(long seed) {
    cluster = new SimulatedShards(3, seed);
    random = cluster.world.getRandom();
    cluster.acquirers.nextStatus = () -> pickElement(STATUSES);
    cluster.world.setLinkModel((source, destination, message) -> drawDelaysNanos());
    for (int step = 0; step < STEP_COUNT; step++) {
      submitRequest(createRequest(step));
      injectFault();
      cluster.runForSeconds(random.nextDouble(0.15));
    }
    cluster.world.setLinkModel((source, destination, message) -> new long[] {100_000});
    cluster.changeLeaders("a-store", true);
    cluster.grantLease();
    cluster.runForSeconds(20);
    requests.forEach(this::submitRequest);
    cluster.runForSeconds(20);

    assertThat(cluster.client.getUnfinishedCount()).isZero();
    assertThat(cluster.acquirers.reservationCount).isZero();
    checkAcquirerCalls();
    checkBalances();
  }

  private Operation createRequest(int step) {
    int choice = random.nextInt(3);
    if (choice == 0 && !requests.isEmpty()) {
      return pickRecentElement(requests);
    }
    Operation request =
        choice == 1 && !payments.isEmpty()
            ? createFollowUp(
                pickElement(FOLLOW_UP_KINDS),
                "key" + step,
                pickRecentElement(payments),
                400L * random.nextInt(3))
            : createPayment(
                random.nextBoolean() ? OperationKind.SALE : OperationKind.AUTHORIZATION,
                "key" + step,
                1_000);
    requests.add(request);
    return request;
  }

  private void submitRequest(Operation request) {
    ByteString key = request.getIdempotencyKey();
    boolean wasFinal = outcomesByKey.containsKey(key);
    cluster.client.submitOperation(
        request,
        AuthorizeCall.getDefaultInstance(),
        answer -> {
          switch (answer) {
            case SubmissionResult.Completed completed -> recordOutcome(key, completed.view());
            case SubmissionResult.Pending _, SubmissionResult.Rejected _ ->
                assertThat(wasFinal).as("was final").isFalse();
            case SubmissionResult.Unavailable _ -> {}
          }
        });
  }

  private void recordOutcome(ByteString key, OperationView view) {
    OperationView earlier = outcomesByKey.putIfAbsent(key, view);
    if (earlier != null) {
      assertThat(view).isEqualTo(earlier);
    } else if (Operations.isPayment(view.getOperation().getKind())) {
      payments.add(view.getOperation());
    }
  }

  private void injectFault() {
    TestShardGroup shard = pickElement(cluster.shards);
    switch (random.nextInt(60)) {
      case 0 -> shard.stallJournal();
      case 1, 2 -> cluster.changeLeaders(pickElement(SimulatedShards.STORES), random.nextBoolean());
      case 3 -> cluster.takeOver(pickElement(SimulatedShards.STORES), random.nextBoolean());
      case 4, 5 -> shard.restartFollower();
      case 6, 7, 8 ->
          shard.getSettlement().inDoubtReferences.forEach(shard.getSettlement()::proposeVoid);
      case 9, 10, 11, 12, 13, 14, 15, 16 -> cluster.grantLease();
      default -> {}
    }
  }

  private long[] drawDelaysNanos() {
    return switch (random.nextInt(20)) {
      case 0 -> new long[0];
      case 1 -> new long[] {100_000, random.nextLong(TimeUnit.SECONDS.toNanos(8))};
      default -> new long[] {random.nextLong(TimeUnit.MILLISECONDS.toNanos(30))};
    };
  }

  private void checkAcquirerCalls() {
    List<ByteString> sentKeys = new ArrayList<>();
    for (AcquirerCall call : cluster.acquirers.calls) {
      var sent =
          switch (call.getKindCase()) {
            case AUTHORIZE -> call.getAuthorize().getOperation();
            case CAPTURE -> call.getCapture().getOperation();
            case REFUND -> call.getRefund().getOperation();
            default -> throw new AssertionError("A gateway's attempt sent " + call.getKindCase());
          };
      Operation operation = findView(sent.getReference()).getOperation();
      assertThat(operation.getAmount()).isEqualTo(sent.getAmount());
      assertThat(operation.getOutcome()).isNotEqualTo(Outcome.NOT_SENT);
      sentKeys.add(operation.getIdempotencyKey());
    }
    assertThat(sentKeys).hasSizeGreaterThan(50).doesNotHaveDuplicates();
  }

  private void checkBalances() {
    long netAmount = 0;
    for (Operation payment : payments) {
      var state = findView(payment.getReference()).getState();
      assertThat(state.getRefundedAmount() + state.getRefundingAmount())
          .isBetween(0L, state.getCapturedAmount());
      assertThat(state.getCancelReference() == 0 || state.getCaptureReference() == 0).isTrue();
      netAmount += state.getCapturedAmount() - state.getRefundedAmount();
    }
    assertThat(cluster.getBalance(MERCHANT).getAmounts(0).getPending()).isEqualTo(netAmount);
    for (int shard = 1; shard <= cluster.shards.size(); shard++) {
      List<AuditReport> reports = cluster.auditShard(shard);
      assertThat(reports.getFirst().getViolationsList()).isEmpty();
      assertThat(reports.getLast()).isEqualTo(reports.getFirst());
    }
  }

  private OperationView findView(long reference) {
    return cluster.findOperation(FindOperation.newBuilder().setReference(reference)).getView();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> T pickRecentElement(List<T> elements) {
    return pickElement(elements.subList(Math.max(0, elements.size() - 8), elements.size()));
  }
}
