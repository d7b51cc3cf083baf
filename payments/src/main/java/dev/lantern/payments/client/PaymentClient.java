package dev.lantern.payments.client;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's side of every operation (P1, P8): obtain an intent, send it once, commit the
 * result, answer. {@link OpenSubmission} has the steps. One instance serves one event loop.
 */
public final class PaymentClient implements OperationSubmitter {
  /** How long routing avoids an acquirer after a leader refused it as draining. */
  private static final long DRAINING_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  // What the loop's submissions share.
  final Scheduler scheduler;
  final ShardClient shardClient;
  final int paymentShardCount;
  final Lease lease;
  final AcquirerPort acquirerPort;
  final OutcomeReporter reporter;
  final OverduePayments overduePayments;
  final KeyHash keyHash = new KeyHash();

  private final AcquirerRouter router;
  private final Map<String, Long> drainingUntilNanos = new HashMap<>();
  private final Predicate<String> isDraining = this::isDraining;
  private final List<LeaderClock> leaderClocks;
  private @Nullable RelayClient relays;
  private StageListener stageListener = (_, _, _, _, _) -> {};
  private int openSubmissionCount;

  /** Creates the client, and makes it the handler of {@code acquirerPort}'s late results. */
  public PaymentClient(
      Scheduler scheduler,
      ShardClient shardClient,
      Topology topology,
      Lease lease,
      AcquirerPort acquirerPort,
      AcquirerRouter router) {
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.paymentShardCount = topology.getPaymentShardCount();
    this.lease = lease;
    this.acquirerPort = acquirerPort;
    this.router = router;
    this.leaderClocks = Stream.generate(LeaderClock::new).limit(paymentShardCount + 1L).toList();
    this.overduePayments = new OverduePayments(paymentShardCount);
    this.reporter = new OutcomeReporter(shardClient, paymentShardCount);
    acquirerPort.setLateResultHandler(reporter::reportLateResult);
  }

  /** Sends payments through the relays of {@code relayClient} while one is available. */
  public void setRelayClient(RelayClient relayClient) {
    relays = relayClient;
  }

  public void setStageListener(StageListener listener) {
    stageListener = listener;
  }

  @Override
  public void submitOperation(
      Operation request,
      AuthorizeCall card,
      SendCondition condition,
      long ageNanos,
      Runnable onIntent,
      Consumer<SubmissionResult> onResult) {
    if (request.getIdempotencyKey().isEmpty()) {
      throw new IllegalArgumentException("kind=" + request.getKind() + " has no idempotency_key");
    }
    openSubmissionCount++;
    if (ConcurrentClaim.appliesTo(request) && !isKeyInTargetShard(request)) {
      ConcurrentClaim claim = new ConcurrentClaim(condition, onResult);
      submitOperation(
          ConcurrentClaim.createClaim(request),
          AuthorizeCall.getDefaultInstance(),
          ageNanos,
          /* onIntent= */ () -> {},
          claim::acceptClaimResult);
      new OpenSubmission(this, request, card, claim, ageNanos, onIntent, claim::acceptAttemptResult)
          .beginAttempt();
    } else {
      new OpenSubmission(this, request, card, condition, ageNanos, onIntent, onResult)
          .beginAttempt();
    }
  }

  @Override
  public void verifyCard(int merchant, AuthorizeCall card, Consumer<AcquirerResult> onResult) {
    new CardVerification(this, merchant, card, onResult).sendCall();
  }

  @Override
  public int getUnfinishedCount() {
    return openSubmissionCount + reporter.getBacklog();
  }

  @Override
  public void abandonWaitingAttempts() {
    shardClient.expireRequests(BeginIntent.class);
  }

  /** A stalled shard's backlog must fit in the streams, but takes none from the other shards. */
  @Nullable String reserveAcquirer(int shard, PaymentTraits payment) {
    return router.reserveAcquirer(
        payment,
        overduePayments.containsShard(shard) ? isDraining.or(this::lacksStreams) : isDraining);
  }

  /** Returns null for a payment that this loop must write to {@code acquirer} itself. */
  RelaySession.@Nullable Route selectRelay(String acquirer, long epoch) {
    return relays == null || !shardClient.hasFormat4() ? null : relays.selectRoute(acquirer, epoch);
  }

  /** A verification belongs to no batch, so a draining acquirer can take it. */
  @Nullable String reserveVerifier(PaymentTraits verification, Predicate<String> isExcluded) {
    return router.reserveAcquirer(verification, isExcluded);
  }

  boolean hasEligibleAcquirer(PaymentTraits payment) {
    return router.hasEligibleAcquirer(payment);
  }

  void releaseAcquirer(String acquirer) {
    router.releaseAcquirer(acquirer);
  }

  void cancelReservation(String acquirer) {
    router.cancelReservation(acquirer);
  }

  LeaderClock getLeaderClock(int shard) {
    return leaderClocks.get(shard);
  }

  void recordDraining(String acquirer) {
    drainingUntilNanos.put(acquirer, scheduler.getMonotonicNanos() + DRAINING_MEMORY_NANOS);
  }

  /** Takes the start of each stage of {@code operation}, whose last stage ends now. */
  void recordStages(
      OperationOrBuilder operation,
      long arrivalNanos,
      long submittedNanos,
      long grantNanos,
      long resultNanos) {
    stageListener.recordStages(
        operation,
        Math.max(0, submittedNanos - arrivalNanos),
        grantNanos - submittedNanos,
        resultNanos - grantNanos,
        scheduler.getMonotonicNanos() - resultNanos);
  }

  void recordAnswer() {
    openSubmissionCount--;
  }

  private boolean isKeyInTargetShard(Operation request) {
    long hash = keyHash.hashKey(request.getMerchant(), request.getIdempotencyKey());
    return KeyHash.getShard(hash, paymentShardCount)
        == References.getShard(Revisions.getTargetReference(request));
  }

  private boolean lacksStreams(String acquirer) {
    return !acquirerPort.hasSpareStreams(acquirer, overduePayments.getCount(acquirer));
  }

  private boolean isDraining(String acquirer) {
    Long untilNanos = drainingUntilNanos.get(acquirer);
    return untilNanos != null && scheduler.getMonotonicNanos() - untilNanos < 0;
  }
}
