package dev.lantern.payments.resolution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.CallRank.Priority;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.shard.ShardState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the committed entries of one shard's {@link VoidQueue} during one term (P4, P5, P6). Each
 * entry has its own backoff, so one that the acquirer keeps refusing delays no other.
 */
public final class VoidSender {
  private static final Logger LOG = LoggerFactory.getLogger(VoidSender.class);
  private static final Backoff FAILURE_BACKOFF =
      new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));
  private static final Backoff WATCH_BACKOFF =
      new Backoff(Duration.ofSeconds(10), Duration.ofMinutes(15));

  private static final int FAILURE_COUNT_TO_DEMOTE = 3;
  private static final int MAX_REFUSAL_COUNT = 5;

  /** A void that fails for this long without an explicit refusal also counts as refused. */
  private static final long MAX_FAILURE_TIME_NANOS = MINUTES.toNanos(10);

  /** After this time a refused void is repeated infrequently, except in a host's drain margin. */
  private static final long FREQUENT_RETRY_TIME_NANOS = MINUTES.toNanos(30);

  private final LeaderContext context;
  private final ShardState shard;
  private final VoidQueue queue;

  /** The tasks that await their first acknowledgement, oldest first. */
  private final Map<VoidQueue.Key, VoidTask> unconfirmedTasks = new LinkedHashMap<>();

  public VoidSender(LeaderContext context, ShardState shard, VoidQueue queue) {
    this.context = context;
    this.shard = shard;
    this.queue = queue;
    queue.getEntries().forEach(this::startTask);
    queue.setListener(this::startTask);
  }

  /** Returns how long this leader has held its oldest unconfirmed void at {@code acquirer}. */
  public long getOldestVoidAgeMs(String acquirer) {
    long nowNanos = context.scheduler().getMonotonicNanos();
    unconfirmedTasks.values().removeIf(VoidTask::isObsolete);
    return unconfirmedTasks.values().stream()
        .filter(task -> task.entry.getAcquirer().equals(acquirer))
        .mapToLong(task -> NANOSECONDS.toMillis(nowNanos - task.startNanos))
        .findFirst()
        .orElse(0);
  }

  public void stop() {
    queue.setListener(entry -> {});
  }

  private void startTask(VoidEntry entry) {
    if (!context.profiles().isConfigured(entry.getAcquirer())) {
      LOG.error(
          "A void stays queued, because its acquirer is not configured: acquirer={} reference={}",
          entry.getAcquirer(),
          entry.getReference());
      return;
    }
    VoidQueue.Key key = new VoidQueue.Key(entry);
    VoidTask predecessor = entry.getIsRefused() ? unconfirmedTasks.get(key) : null;
    VoidTask task = new VoidTask(entry, predecessor);
    if (entry.getIsWatched()) {
      task.submitWatchCall();
    } else {
      unconfirmedTasks.put(key, task);
      // A new leader does not know when the last refusal was, and a cutoff may be near.
      task.submitCall(
          predecessor != null
              ? FAILURE_BACKOFF.maxDelay().toNanos()
              : task.getTimeToMinimumAgeNanos());
    }
  }

  private static boolean hasVoidedAttempt(Operation operation) {
    return operation.getOutcome() == Outcome.VOIDED
        || operation.getDeferral().getFailedReferencesList().contains(operation.getReference())
        || operation.getDecision().getFailedReferencesList().contains(operation.getReference());
  }

  private final class VoidTask implements RecoveryTask {
    private final VoidEntry entry;
    private final AcquirerProfile profile;

    /** Null for a transaction under a reference that this cluster cannot have issued. */
    private final @Nullable Operation operation;

    private final long startNanos;
    private int callCount;
    private boolean isVerifying;
    private int failureCount;
    private int refusalCount;
    private long firstFailureNanos;
    private long rankTimeMs = context.scheduler().getWallClockMillis();

    /** {@code predecessor} is this term's task for the same void before it counted as refused. */
    private VoidTask(VoidEntry entry, @Nullable VoidTask predecessor) {
      this.startNanos =
          predecessor == null ? context.scheduler().getMonotonicNanos() : predecessor.startNanos;
      this.callCount = predecessor == null ? 0 : predecessor.callCount;
      this.entry = entry;
      this.profile = context.profiles().getProfile(entry.getAcquirer());
      this.operation = shard.findOperation(entry.getReference());
      if (isByReference() && (operation == null || !hasVoidedAttempt(operation))) {
        throw new IllegalStateException(
            "reference=" + entry.getReference() + " is queued for a void but is not VOIDED");
      }
    }

    @Override
    public boolean isObsolete() {
      return !queue.isCurrent(entry);
    }

    @Override
    public CallRank getRank() {
      return CallRank.newBuilder().setPriority(getPriority()).setTimeMs(rankTimeMs).build();
    }

    @Override
    public RecoveryCall.Builder createCall() {
      AcquirerCall.Builder call = AcquirerCall.newBuilder().setAcquirer(entry.getAcquirer());
      if (needsInquiry()) {
        call = Inquiries.createInquiry(entry.getAcquirer(), entry.getReference(), operation);
      } else {
        call.setReverse(createReversal())
            .setMerchant(operation == null ? 0 : operation.getMerchant())
            .setAccountRevision(operation == null ? 0 : operation.getAccountRevision());
      }
      callCount++;
      return RecoveryCall.newBuilder().setCall(call);
    }

    @Override
    public void handleResult(AcquirerResult result) {
      if (entry.getCapturedAmount() > 0) {
        handlePartialResult(result.getStatus());
        return;
      }
      if (needsVerification(result.getStatus())) {
        isVerifying = true;
        submitCall(0);
        return;
      }
      if (isVerifying && !isByReference() && result.getStatus() == Status.APPROVED) {
        handleListedApprovals(result);
        return;
      }

      switch (result.getStatus()) {
        case APPROVED -> {
          // The shard queues a void by id for each approval, before this entry leaves the queue.
          context.leader().proposeResult(entry.getReference(), result, () -> {});
          proposeResult(VoidResult.Status.COMPLETED);
        }
        case MATCHED, REVERSED -> proposeResult(VoidResult.Status.COMPLETED);
        case DECLINED -> {
          // An inquiry says so of the original, and a reversal of itself.
          if (needsInquiry()) {
            proposeResult(VoidResult.Status.COMPLETED);
          } else {
            handleFailure(true);
          }
        }
        case ALREADY_SETTLED -> proposeResult(VoidResult.Status.ALREADY_SETTLED);
        // It can hide that the void was too early, in which case nothing was blocked or reversed.
        case ACCEPTED -> handleUnprovenVoid(profile.recovery().minReversalAgeMs() > 0);
        case UNMATCHED, NOT_FOUND -> {
          if (isByReference()) {
            handleUnprovenVoid(false);
          } else {
            repeatVoid();
          }
        }
        case REJECTED -> handleFailure(true);
        case NOT_SENT, RATE_LIMITED, NOT_PROCESSED, TOO_EARLY -> submitRetry();
        default -> handleFailure(false);
      }
    }

    /** The void by id has had its effect only if the inquiry no longer lists that id. */
    private void handleListedApprovals(AcquirerResult result) {
      long transactionId = entry.getTransactionId();
      List<AcquirerTransaction> lines =
          result.getTransactionsList().stream()
              .filter(line -> line.getTransactionId() == transactionId)
              .toList();

      if (lines.stream().anyMatch(AcquirerTransaction::getIsSettled)) {
        proposeResult(VoidResult.Status.ALREADY_SETTLED);
      } else if (!lines.isEmpty()
          || result.getTransactionId() == transactionId
          || (result.getTransactionId() == 0 && result.getTransactionsCount() == 0)) {
        repeatVoid();
      } else {
        // A host may list only one approval, so the void of that one asks again before a resend.
        if (operation != null && hasVoidedAttempt(operation)) {
          context.leader().proposeResult(entry.getReference(), result, () -> {});
        }
        proposeResult(VoidResult.Status.COMPLETED);
      }
    }

    private void repeatVoid() {
      isVerifying = false;
      handleFailure(true);
    }

    /**
     * The issuer also releases the rest when the capture clears, so a refusal needs no operator.
     */
    private void handlePartialResult(Status status) {
      switch (status) {
        case NOT_SENT, RATE_LIMITED, NOT_PROCESSED, TOO_EARLY -> submitRetry();
        case UNKNOWN -> {
          if (++failureCount < MAX_REFUSAL_COUNT) {
            submitRetry();
          } else {
            proposeResult(VoidResult.Status.COMPLETED);
          }
        }
        default -> proposeResult(VoidResult.Status.COMPLETED);
      }
    }

    private Priority getPriority() {
      boolean isFailing = entry.getIsRefused() || failureCount >= FAILURE_COUNT_TO_DEMOTE;
      if (entry.getIsWatched()) {
        return Priority.BACKGROUND;
      }
      if (entry.getKind() != TransactionKind.TRANSACTION_KIND_AUTHORIZATION) {
        return isFailing ? Priority.FAILING_VOID : Priority.VOID;
      }
      if (isFailing) {
        return Priority.BACKGROUND;
      }
      boolean isCancellation = !isByReference() && entry.getStrayAmount() == 0;
      return isCancellation ? Priority.ORDINARY : Priority.STRAY_HOLD;
    }

    private void handleFailure(boolean isRefusal) {
      long nowNanos = context.scheduler().getMonotonicNanos();
      rankTimeMs = context.scheduler().getWallClockMillis();
      refusalCount += isRefusal ? 1 : 0;
      if (failureCount++ == 0) {
        firstFailureNanos = nowNanos;
      }
      boolean isRefused =
          refusalCount >= MAX_REFUSAL_COUNT
              || (failureCount >= MAX_REFUSAL_COUNT
                  && nowNanos - firstFailureNanos >= MAX_FAILURE_TIME_NANOS);
      if (isRefused && !entry.getIsRefused() && !entry.getIsWatched()) {
        proposeResult(VoidResult.Status.REFUSED);
      } else if (isRefused && nowNanos - startNanos >= FREQUENT_RETRY_TIME_NANOS) {
        submitCall(getInfrequentRetryDelayNanos());
      } else {
        submitRetry();
      }
    }

    /** A host settles whatever is not voided by its cutoff, so its drain margin is not skipped. */
    private long getInfrequentRetryDelayNanos() {
      long maxDelayNanos = WATCH_BACKOFF.maxDelay().toNanos();
      CutoffSchedule schedule = new CutoffSchedule(profile);
      if (!schedule.isHostCapture()
          || entry.getKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION) {
        return maxDelayNanos;
      }
      long timeToDrainMs = schedule.getTimeToDrainMs(context.scheduler().getWallClockMillis());
      return Math.clamp(
          MILLISECONDS.toNanos(timeToDrainMs), FAILURE_BACKOFF.maxDelay().toNanos(), maxDelayNanos);
    }

    private boolean isByReference() {
      return entry.getTransactionId() == 0;
    }

    private boolean needsInquiry() {
      return isVerifying
          || (isByReference() && profile.recovery().reversalKey() == ReversalKey.TRANSACTION_ID);
    }

    /** A host settles every refund that is not voided, and the refund is sent again afterwards. */
    private boolean isRefundAtHost() {
      return entry.getKind() == TransactionKind.TRANSACTION_KIND_REFUND
          && profile.settlement().captureKind() == CaptureKind.HOST;
    }

    /** Only an inquiry tells whether the refund was paid, and under which transaction id. */
    private boolean needsVerification(Status status) {
      // At a terminal-capture acquirer, only a lost history can have settled the refund.
      return entry.getKind() == TransactionKind.TRANSACTION_KIND_REFUND
          && !isVerifying
          && ((status == Status.ALREADY_SETTLED && isByReference())
              || (status == Status.ACCEPTED && isRefundAtHost()));
    }

    private ReverseCall.Builder createReversal() {
      ReverseCall.Builder reversal =
          ReverseCall.newBuilder()
              .setOriginalKind(entry.getKind())
              .setRemainingAmount(entry.getCapturedAmount())
              .setTransactionId(entry.getTransactionId())
              .setTransactionText(entry.getTransactionText())
              .setIsRepeat(callCount > 0 || entry.getIsWatched());
      if (operation == null || operation.getKind() == OperationKind.TOMBSTONE) {
        return reversal.setOperation(
            AcquirerOperation.newBuilder()
                .setReference(entry.getReference())
                .setAmount(entry.getStrayAmount()));
      }
      if (operation.getIsCapturedSeparately()) {
        reversal.setOriginalKind(TransactionKind.TRANSACTION_KIND_AUTHORIZATION);
      }
      if (profile.recovery().reversalKey() == ReversalKey.REFERENCE_AND_CARD) {
        reversal.setEncryptedCard(operation.getEncryptedCard());
      }
      return reversal.setOperation(Operations.toAcquirerOperation(operation));
    }

    /**
     * The original may still arrive. Only a block or reconciliation (S4) makes a watch needless.
     */
    private void handleUnprovenVoid(boolean mayBeTooEarly) {
      if (!isByReference()
          || (profile.recovery().earlyReversalBlocksOriginal() && !mayBeTooEarly)) {
        proposeResult(VoidResult.Status.COMPLETED);
      } else if (isRefundAtHost() && profile.maxRequestAgeMs() == 0) {
        // The host would pay the original whenever it arrived, so the refund must not be repeated.
        handleFailure(true);
      } else if (profile.settlement().reportKind() != ReportKind.NONE) {
        proposeResult(VoidResult.Status.COMPLETED);
      } else if (entry.getIsWatched()) {
        submitWatchCall();
      } else {
        proposeResult(VoidResult.Status.UNMATCHED);
      }
    }

    /** A wrong wall clock makes the first call too early, or later by at most the minimum age. */
    private long getTimeToMinimumAgeNanos() {
      if (!isByReference() || operation == null) {
        return 0;
      }
      long minAgeMs = profile.recovery().minReversalAgeMs();
      if (isRefundAtHost()) {
        // By then the host shows the refund, or declines it whenever it arrives.
        minAgeMs = Math.max(minAgeMs, new CutoffSchedule(profile).getRequiredIdleMs());
      }
      long ageMs = context.scheduler().getWallClockMillis() - operation.getCreatedAtMs();
      return MILLISECONDS.toNanos(Math.clamp(minAgeMs - ageMs, 0, minAgeMs));
    }

    private void submitRetry() {
      submitCall(FAILURE_BACKOFF.getDelayNanos(callCount - 1));
    }

    private void submitWatchCall() {
      submitCall(WATCH_BACKOFF.getDelayNanos(callCount));
    }

    private void submitCall(long delayNanos) {
      RateLimitId.Limit limit =
          needsInquiry() ? RateLimitId.Limit.INQUIRIES : RateLimitId.Limit.REVERSALS;
      context.dispatcher().submitTask(entry.getAcquirer(), limit, this, delayNanos);
    }

    private void proposeResult(VoidResult.Status status) {
      if (status != VoidResult.Status.REFUSED) {
        unconfirmedTasks.remove(new VoidQueue.Key(entry), this);
      }
      VoidResult.Builder result = VoidResult.newBuilder().setEntry(entry).setStatus(status);
      context.proposer().accept(ResolutionCommand.newBuilder().setVoidResult(result).build());
    }
  }
}
