package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.shard.DeferredOperations;
import dev.lantern.replication.shard.MissingSegmentException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the next attempt of each of one shard's deferred captures and refunds, during one term
 * (P8). A refund waits until the acquirer has confirmed the void of every earlier attempt, and the
 * capture of its sale (S7).
 */
public final class DeferredOperationSender {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredOperationSender.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(30));
  private static final Backoff VOIDED_BACKOFF =
      new Backoff(Duration.ofSeconds(1), Duration.ofHours(2));
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final DeferredOperations operations;
  private final Predicate<Operation> isBlocked;
  private final Predicate<Operation> isAccepting;
  private boolean isStopped;

  /**
   * {@code isBlocked} tells whether an operation waits for another call, and {@code isAccepting}
   * whether this leader would admit the request for an attempt.
   */
  public DeferredOperationSender(
      LeaderContext context,
      DeferredOperations operations,
      Predicate<Operation> isBlocked,
      Predicate<Operation> isAccepting) {
    this.isAccepting = isAccepting;
    this.context = context;
    this.operations = operations;
    this.isBlocked = isBlocked;
    operations.getOperations().forEach(this::startTask);
    operations.setListener(this::startTask);
  }

  public void stop() {
    isStopped = true;
    operations.setListener(_ -> {});
  }

  private void startTask(Operation parent) {
    Deferral deferral = parent.getDeferral();
    if (!context.profiles().isConfigured(parent.getAcquirer())) {
      LOG.error(
          "An operation stays deferred, because its acquirer is not configured: acquirer={}"
              + " reference={}",
          parent.getAcquirer(),
          parent.getReference());
    } else if (deferral.getOpenReference() == 0) {
      new AttemptTask(parent).scheduleCall(computeDelayNanos(deferral));
    }
  }

  private static long computeDelayNanos(Deferral deferral) {
    if (deferral.getVoidedCount() > 0) {
      return VOIDED_BACKOFF.getDelayNanos(deferral.getVoidedCount() - 1);
    }
    // Attempts that an outage left unsent do not lengthen the series of rejections that follows.
    int rejectionCount = deferral.getFailedReferencesCount();
    return BACKOFF.getDelayNanos(
        rejectionCount > 0 ? rejectionCount - 1 : deferral.getAttemptCount());
  }

  private final class AttemptTask implements RecoveryTask {
    private final Operation parent;

    private boolean wasHandedOut;

    private AttemptTask(Operation parent) {
      this.parent = parent;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each change replaces the instance, and starts a task.
    public boolean isObsolete() {
      return isStopped || operations.findOperation(parent.getReference()) != parent;
    }

    /** An operation that has been tried follows all that exist by now. */
    @Override
    public CallRank getRank() {
      boolean isFirst = parent.getDeferral().getAttemptCount() == 0 && !wasHandedOut;
      return CallRank.newBuilder()
          .setPriority(CallRank.Priority.ORDINARY)
          .setTimeMs(isFirst ? parent.getCreatedAtMs() : context.scheduler().getWallClockMillis())
          .build();
    }

    @Override
    public RecoveryCall.Builder createCall() {
      return RecoveryCall.newBuilder().setAttempt(Attempts.createRequest(parent));
    }

    /** The task is obsolete if the attempt has an intent, whatever became of it. */
    @Override
    public void handleResult(AcquirerResult result) {
      wasHandedOut = true;
      scheduleCall(RETRY_DELAY_NANOS);
    }

    private void scheduleCall(long delayNanos) {
      context.scheduler().schedule(delayNanos, this::submitCall);
    }

    private void submitCall() {
      if (isObsolete()) {
        return;
      }
      // Each refusal pauses the sender, so an operation that this leader holds back stays here.
      if (isBlocked.test(parent) || (wasHandedOut && isHeldBack())) {
        scheduleCall(RETRY_DELAY_NANOS);
      } else {
        context
            .dispatcher()
            .submitTask(parent.getAcquirer(), RateLimitId.Limit.OPERATIONS, this, 0);
      }
    }

    /** The read of the payment requests its segment, if that is damaged or evicted. */
    private boolean isHeldBack() {
      try {
        return !isAccepting.test(Attempts.createRequest(parent));
      } catch (MissingSegmentException _) {
        return true;
      }
    }
  }
}
