package dev.lantern.payments.resolution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.CallRank.Priority;
import dev.lantern.payments.resolution.proto.RateLimitId.Limit;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.shard.OpenOperation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides one shard's in-doubt operations during one term (P3, P5, P7, P8).
 *
 * <p>It inquires, and adopts an approval or a decline. "Not found" leads to a void only if the
 * inquiry left after the acquirer's latency and visibility bounds had passed. Earlier inquiries
 * spend rate that would otherwise be idle, and succeed whenever the lag is below its bound. What is
 * still undecided at the deadline is voided. A capture is never voided: it is resubmitted.
 */
public final class Resolver {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);

  /** Leaves two of the promised ten minutes for detection and for further takeovers. */
  static final long DECISION_TIMEOUT_NANOS = MINUTES.toNanos(8);

  /** The time for inquiries that a wrong wall clock cannot take away. */
  private static final long MIN_INQUIRY_TIME_NANOS = SECONDS.toNanos(30);

  /** An age on the wall clock above this is a clock error, or the promise is already missed. */
  private static final long MAX_PLAUSIBLE_AGE_NANOS = MINUTES.toNanos(10);

  /** The time for the deposed site's gateways to report the responses that they hold (P4). */
  private static final long LATE_REPORT_DELAY_NANOS = SECONDS.toNanos(1);

  private static final long SWEEP_PERIOD_NANOS = SECONDS.toNanos(1);
  private static final long MIN_REPEAT_DELAY_NANOS = SECONDS.toNanos(1);
  private static final int EARLY_INQUIRY_COUNT = 8;
  private static final int FAILURE_COUNT_TO_DEMOTE = 4;

  /**
   * Of the inquiries without a result, one in this many has the long timeout, for an acquirer that
   * answers all of them late. The others notice the end of an outage sooner.
   */
  private static final int LONG_INQUIRY_PERIOD = 6;

  private static final int FAILURE_COUNT_TO_READ_LIST = 3;
  private static final long QUEUE_DELAY_TO_READ_LIST_NANOS = SECONDS.toNanos(10);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(500), Duration.ofSeconds(8));
  private static final Set<Status> FAILURE_STATUSES =
      Set.of(Status.UNKNOWN, Status.REJECTED, Status.RATE_LIMITED, Status.NOT_PROCESSED);

  private final LeaderContext context;
  private final Predicate<Operation> isSuspended;
  private final long termStartNanos;
  private final Map<Long, Resolution> resolutions = new LinkedHashMap<>();
  private final Set<String> unreachableAcquirers = new HashSet<>();
  private final Map<String, Long> consecutiveFailureCountsByAcquirer = new HashMap<>();
  private final Cancellable sweepTimer;

  /** A capture whose attempt matches {@code isSuspended} gets only inquiries. */
  public Resolver(LeaderContext context, Predicate<Operation> isSuspended) {
    this.context = context;
    this.isSuspended = isSuspended;
    this.termStartNanos = getNowNanos();
    this.sweepTimer =
        context.scheduler().schedulePeriodically(SWEEP_PERIOD_NANOS, this::sweepResolutions);
  }

  public void resolveOperation(OpenOperation operation) {
    Operation intent = operation.getIntent();
    if (!context.profiles().isConfigured(intent.getAcquirer())) {
      LOG.error(
          "An operation stays in doubt, because its acquirer is not configured: acquirer={}"
              + " reference={}",
          intent.getAcquirer(),
          intent.getReference());
      return;
    }
    Resolution resolution = new Resolution(operation);
    resolutions.put(intent.getReference(), resolution);
    resolution.submitFirstCall();
  }

  /** See {@link dev.lantern.payments.shard.SettlementLeader#confirmRefusal}. */
  public void confirmRefusal(long reference, Runnable onConfirmed) {
    if (resolutions.get(reference) instanceof Resolution resolution) {
      resolution.onRefusalConfirmed = onConfirmed;
    }
  }

  /** Returns whether operations are in doubt, and the latest call about one was not sent. */
  public boolean isUnreachable(String acquirer) {
    return unreachableAcquirers.contains(acquirer) && countInDoubt(acquirer) > 0;
  }

  public long countInDoubt(String acquirer) {
    return resolutions.values().stream()
        .filter(resolution -> !resolution.operation.isDecided())
        .filter(resolution -> resolution.intent.getAcquirer().equals(acquirer))
        .count();
  }

  /**
   * Returns the intents in doubt whose own inquiries keep failing or wait behind a backlog, or all
   * if every call fails.
   */
  public List<Operation> listUnansweredIntents(String acquirer) {
    long failureCount = consecutiveFailureCountsByAcquirer.getOrDefault(acquirer, 0L);
    return resolutions.values().stream()
        .filter(resolution -> resolution.intent.getAcquirer().equals(acquirer))
        .filter(resolution -> !resolution.isObsolete())
        .filter(resolution ->
            Math.max(failureCount, resolution.failureCount) >= FAILURE_COUNT_TO_READ_LIST
                || getNowNanos() - resolution.callDueNanos >= QUEUE_DELAY_TO_READ_LIST_NANOS)
        .map(resolution -> resolution.intent)
        .toList();
  }

  public void stop() {
    sweepTimer.cancel();
  }

  private long getNowNanos() {
    return context.scheduler().getMonotonicNanos();
  }

  private void sweepResolutions() {
    resolutions.values().removeIf(resolution -> resolution.operation.isDecided());
    // After a loss of entries, a merchant may hold an approval of an operation that looks open.
    if (context.leader().getLeadership().getClusterView().getRecoveryHold()) {
      return;
    }
    long nowNanos = getNowNanos();
    for (Resolution resolution : resolutions.values()) {
      if (!resolution.isObsolete() && !resolution.isCapture() && resolution.isOverdue(nowNanos)) {
        resolution.proposeVoid(/* isUnproven= */ true);
      }
    }
  }

  private final class Resolution implements RecoveryTask {
    private final OpenOperation operation;
    private final Operation intent;
    private final AcquirerProfile profile;
    private final long deadlineNanos;
    private long rankTimeMs;
    private long callDueNanos;
    private long callNanos;
    private int failureCount;

    /** The consecutive calls without a result. */
    private int unknownCount;

    /** No resubmission has left after this time. At first, it covers those of earlier terms. */
    private long lastResubmissionNanos = termStartNanos + Operations.SEND_DEADLINE_NANOS;

    private @Nullable Runnable onRefusalConfirmed;
    private boolean isResubmitting;
    private boolean hasDuplicate;
    private boolean isProposed;

    private Resolution(OpenOperation operation) {
      this.operation = operation;
      this.intent = operation.getIntent();
      this.profile = context.profiles().getProfile(intent.getAcquirer());
      this.deadlineNanos = getNowNanos() + computeTimeToDeadline();
      this.rankTimeMs = intent.getCreatedAtMs();
    }

    @Override
    public boolean isObsolete() {
      return isProposed || operation.isDecided();
    }

    @Override
    public CallRank getRank() {
      Priority priority =
          Operations.isPayment(intent.getKind())
              ? Priority.PAYMENT_IN_DOUBT
              : Priority.FOLLOW_UP_IN_DOUBT;
      if (isCapture() && failureCount >= FAILURE_COUNT_TO_DEMOTE) {
        priority = Priority.ORDINARY;
      }
      return CallRank.newBuilder().setPriority(priority).setTimeMs(rankTimeMs).build();
    }

    @Override
    public RecoveryCall.Builder createCall() {
      callNanos = getNowNanos();
      RecoveryCall.Builder call = RecoveryCall.newBuilder();
      if (isResubmitting) {
        onRefusalConfirmed = null;
        return call.setCall(Operations.createCall(intent, AuthorizeCall.getDefaultInstance()));
      }
      return call.setCall(
          Inquiries.createInquiry(intent)
              .setHasLongTimeout(unknownCount % LONG_INQUIRY_PERIOD == LONG_INQUIRY_PERIOD - 1));
    }

    @Override
    public void handleResult(AcquirerResult response) {
      boolean wasResubmitted = isResubmitting;
      // The decline of a repeated capture says as little about earlier sends as a rejection does.
      AcquirerResult result =
          wasResubmitted && response.getStatus() == Status.DECLINED
              ? response.toBuilder().setStatus(Status.REJECTED).build()
              : selectApproval(response);
      endResubmission();
      Status status = result.getStatus();
      recordAcquirerStatus(status);
      unknownCount = status == Status.UNKNOWN ? unknownCount + 1 : 0;
      if (!CallResults.isPostponed(status)) {
        // A repeated call follows the first calls of all operations that exist by now.
        rankTimeMs = Math.max(rankTimeMs, context.scheduler().getWallClockMillis());
      }
      if (!isCapture() && CallResults.isPartialApproval(result, intent.getAmount())) {
        proposeVoid();
      } else if (status == Status.APPROVED || status == Status.DECLINED) {
        handleDecision(result);
      } else if (status == Status.REJECTED && wasResubmitted) {
        proposeResult(result);
      } else if (status == Status.DUPLICATE && wasResubmitted) {
        handleDuplicate();
      } else if (status == Status.NOT_FOUND || status == Status.PROCESSING) {
        handleMissingOutcome(status);
      } else if (status == Status.REVERSED && !isCapture()) {
        proposeVoid();
      } else {
        // A capture has no deadline, so it must not depend on the acquirer serving inquiries.
        isResubmitting = isCapture() && !wasResubmitted && callNanos - getVisibleNanos() >= 0;
        submitCall(BACKOFF.getDelayNanos(failureCount++));
      }
    }

    private void recordAcquirerStatus(Status status) {
      if (status == Status.NOT_SENT) {
        unreachableAcquirers.add(intent.getAcquirer());
      } else {
        unreachableAcquirers.remove(intent.getAcquirer());
      }
      if (FAILURE_STATUSES.contains(status)) {
        consecutiveFailureCountsByAcquirer.merge(intent.getAcquirer(), 1L, Long::sum);
      } else {
        consecutiveFailureCountsByAcquirer.remove(intent.getAcquirer());
      }
    }

    /**
     * Of several approvals of one duplicated request, selects the one that was captured or has
     * settled. A lost history may have adopted it, and the shard voids all the others (S5).
     */
    private AcquirerResult selectApproval(AcquirerResult result) {
      if (isCapture() || result.getStatus() != Status.APPROVED) {
        return result;
      }
      List<AcquirerTransaction> used =
          result.getTransactionsList().stream()
              .filter(listed ->
                  listed.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
                      || (listed.getIsSettled() && listed.getAmount() == intent.getAmount()))
              .toList();
      return used.isEmpty()
              || used.stream().anyMatch(it -> it.getTransactionId() == result.getTransactionId())
          ? result
          : result.toBuilder()
              .setTransactionId(used.getFirst().getTransactionId())
              .setTransactionText(used.getFirst().getTransactionText())
              .clearApprovalCode()
              .build();
    }

    /**
     * An acquirer can also refuse the reference of a capture that it declined. If the next inquiry
     * decides nothing, the second refusal defers the capture, in doubt and with an exception.
     */
    private void handleDuplicate() {
      if (hasDuplicate) {
        proposeResult(AcquirerResult.newBuilder().setStatus(Status.REJECTED).build());
      } else {
        submitCall(hasDuplicate ? BACKOFF.getDelayNanos(failureCount++) : 0);
        hasDuplicate = true;
      }
    }

    private void endResubmission() {
      if (isResubmitting && getNowNanos() - lastResubmissionNanos > 0) {
        lastResubmissionNanos = getNowNanos();
      }
      isResubmitting = false;
    }

    private boolean isCapture() {
      return intent.getKind() == OperationKind.CAPTURE;
    }

    private boolean isOverdue(long nowNanos) {
      return nowNanos - deadlineNanos >= 0;
    }

    private boolean isFromEarlierEpoch() {
      return intent.getIntentEpoch() < context.leader().getLeadership().getEpoch();
    }

    /** A restart resets the monotonic age, so the wall clock may bring the deadline forward. */
    private long computeTimeToDeadline() {
      long remainingNanos = DECISION_TIMEOUT_NANOS - (getNowNanos() - operation.getAppliedNanos());
      long wallAgeNanos =
          MILLISECONDS.toNanos(context.scheduler().getWallClockMillis() - intent.getCreatedAtMs());
      if (wallAgeNanos < 0 || wallAgeNanos > MAX_PLAUSIBLE_AGE_NANOS) {
        return remainingNanos;
      }
      return Math.min(
          remainingNanos, Math.max(DECISION_TIMEOUT_NANOS - wallAgeNanos, MIN_INQUIRY_TIME_NANOS));
    }

    /** Returns the time by which a punctual request has an outcome that inquiries show. */
    private long getVisibleNanos() {
      long lastSendNanos = operation.getAppliedNanos() + Operations.SEND_DEADLINE_NANOS;
      // Every lease of an earlier epoch ended before this term started (E2).
      if (isFromEarlierEpoch() && termStartNanos - lastSendNanos < 0) {
        lastSendNanos = termStartNanos;
      }
      return lastSendNanos + getVisibilityDelayNanos();
    }

    private long getVisibilityDelayNanos() {
      return MILLISECONDS.toNanos(
          profile.getCallTimeoutMs() + profile.recovery().visibilityLagMs());
    }

    /** An inquiry can show the decline of a capture before the approval of its copy. */
    private void handleDecision(AcquirerResult result) {
      long remainingNanos =
          Math.max(
              getVisibleNanos() - callNanos,
              lastResubmissionNanos + getVisibilityDelayNanos() - callNanos);
      if (isCapture() && result.getStatus() == Status.DECLINED && remainingNanos > 0) {
        submitCall(callNanos + remainingNanos - getNowNanos());
      } else {
        proposeResult(result);
      }
    }

    private void submitFirstCall() {
      long answeredNanos =
          operation.getAppliedNanos() + MILLISECONDS.toNanos(profile.maxLatencyMs());
      long delayNanos = answeredNanos - getNowNanos();
      submitCall(isFromEarlierEpoch() ? Math.max(delayNanos, LATE_REPORT_DELAY_NANOS) : delayNanos);
    }

    private void handleMissingOutcome(Status status) {
      long visibleNanos = getVisibleNanos();
      if (callNanos - visibleNanos < 0) {
        long lagNanos = MILLISECONDS.toNanos(profile.recovery().visibilityLagMs());
        long delayNanos = Math.max(MIN_REPEAT_DELAY_NANOS, lagNanos / EARLY_INQUIRY_COUNT);
        submitCall(Math.min(delayNanos, visibleNanos - getNowNanos()));
      } else if (status == Status.PROCESSING) {
        submitCall(BACKOFF.getDelayNanos(failureCount++));
      } else if (onRefusalConfirmed instanceof Runnable onConfirmed) {
        isProposed = true;
        logProposal("declined");
        onConfirmed.run();
      } else if (isCapture()) {
        isResubmitting = true;
        submitCall(0);
      } else {
        proposeVoid();
      }
    }

    private void submitCall(long delayNanos) {
      if (isResubmitting && isSuspended.test(intent)) {
        isResubmitting = false;
        submitCall(BACKOFF.maxDelay().toNanos());
        return;
      }
      Limit limit = isResubmitting ? Limit.OPERATIONS : Limit.INQUIRIES;
      callDueNanos = getNowNanos() + Math.max(0, delayNanos);
      context.dispatcher().submitTask(profile.name(), limit, this, delayNanos);
    }

    private void proposeResult(AcquirerResult result) {
      isProposed = true;
      logProposal(result.getStatus().name().toLowerCase(Locale.ROOT));
      context.leader().proposeResult(intent.getReference(), result, () -> {});
    }

    private void proposeVoid() {
      proposeVoid(/* isUnproven= */ false);
    }

    private void proposeVoid(boolean isUnproven) {
      isProposed = true;
      logProposal("voided");
      context
          .proposer()
          .accept(
              ResolutionCommand.newBuilder()
                  .setVoidReference(intent.getReference())
                  .setIsUnproven(isUnproven)
                  .build());
    }

    /** Another decision may commit first (P2), so only the ledger is authoritative. */
    private void logProposal(String decision) {
      long paymentReference =
          Operations.isFollowUp(intent.getKind())
              ? intent.getPaymentReference()
              : intent.getReference();
      LOG.atInfo()
          .addKeyValue("payment_id", References.formatId("pi_", paymentReference))
          .addKeyValue("kind", intent.getKind())
          .addKeyValue("acquirer", intent.getAcquirer())
          .addKeyValue("intent_epoch", intent.getIntentEpoch())
          .addKeyValue("epoch", context.leader().getLeadership().getEpoch())
          .addKeyValue("decision", decision)
          .log("Proposed a decision for an operation in doubt");
    }
  }
}
