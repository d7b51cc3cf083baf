package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.shard.Leadership;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Cancels each uncaptured authorization from before a gap that its acquirer reports as reversed,
 * because a lost history has canceled it (S5). It runs on the leader, one inquiry at a time.
 */
final class LostCancellationSearch {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Scheduler scheduler;
  private final AppliedState state;
  private final Leadership leadership;
  private final SettlementLeader settlement;
  private final AuthorizationExpirer expirer;
  private final RecordGuard guard;
  private Cancellable timer = () -> {};
  private boolean isStopped;

  /** The first authorization that this pass could not decide, or 0. */
  private long retrySequence;

  LostCancellationSearch(
      Scheduler scheduler,
      AppliedState state,
      Leadership leadership,
      SettlementLeader settlement,
      AuthorizationExpirer expirer,
      RecordGuard guard) {
    this.guard = guard;
    this.scheduler = scheduler;
    this.state = state;
    this.leadership = leadership;
    this.settlement = settlement;
    this.expirer = expirer;
    // Entries are lost only between terms, and the gap is applied before this is created.
    if (state.getSettlement().precedesGap(References.createReference(state.getShard(), 1))) {
      scheduleStep(POLL_INTERVAL_NANOS, 0);
    }
  }

  void stop() {
    isStopped = true;
    timer.cancel();
  }

  private void scheduleStep(long delayNanos, long firstSequence) {
    timer =
        scheduler.schedule(
            delayNanos,
            () -> readOrRepeat(firstSequence, () -> inquireNextAuthorization(firstSequence)));
  }

  /** Starts again at {@code firstSequence} if {@code step} needs a record that is not local. */
  private void readOrRepeat(long firstSequence, Runnable step) {
    if (!state.getStorage().tryRead(step)) {
      scheduleStep(POLL_INTERVAL_NANOS, firstSequence);
    }
  }

  private void inquireNextAuthorization(long firstSequence) {
    List<Long> sequences = expirer.findSequences(firstSequence, Long.MAX_VALUE, 1);
    long sequence = sequences.isEmpty() ? state.getNextSequence() : sequences.getFirst();
    long reference = References.createReference(state.getShard(), sequence);
    if (!state.getSettlement().precedesGap(reference)) {
      if (retrySequence != 0) {
        scheduleStep(RETRY_INTERVAL_NANOS, retrySequence);
        retrySequence = 0;
      }
      return;
    }
    Operation payment = state.findOperation(reference);
    if (payment == null) {
      guard.reportError(new MissingRecordException(reference));
      scheduleStep(0, sequence + 1);
    } else if (leadership.getClusterView().getRecoveryHold()) {
      scheduleStep(POLL_INTERVAL_NANOS, sequence);
    } else if (settlement.isConfigured(payment.getAcquirer())) {
      settlement.inquireInBackground(
          payment, result -> readOrRepeat(sequence, () -> handleResult(payment, result)));
    } else {
      scheduleStep(0, sequence + 1);
    }
  }

  private void handleResult(Operation payment, AcquirerResult result) {
    if (isStopped) {
      return;
    }
    // While a duplicate is live, the inquiry may name it whether or not the approval is reversed.
    boolean hidesApproval =
        result.getStatus() == AcquirerResult.Status.APPROVED
            && OperationTransitions.isStrayApproval(payment, result.getTransactionId());
    if (hidesApproval) {
      settlement.voidDuplicates(payment, result.getTransactionsList());
    }
    boolean isDecided =
        switch (result.getStatus()) {
          case APPROVED -> !hidesApproval;
          case DECLINED, NOT_FOUND -> true;
          case REVERSED -> !leadership.isAtCapacity() && expirer.proposeCancel(payment);
          default -> false;
        };
    long sequence = References.getSequence(payment.getReference());
    if (!isDecided && retrySequence == 0) {
      retrySequence = sequence;
    }
    scheduleStep(0, sequence + 1);
  }
}
