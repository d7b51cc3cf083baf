package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.restore.Adoptions;
import dev.lantern.payments.restore.LostHistory;
import dev.lantern.payments.restore.SearchProgress;
import dev.lantern.payments.settlement.proto.EndSearch;
import dev.lantern.payments.settlement.proto.ExceptionResolution;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SearchReference;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.shard.ShardLeader;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.MissingSegmentException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes operators' decisions during one term, and repeats each postponed adoption when due. */
final class DecisionService {
  private static final Logger LOG = LoggerFactory.getLogger(DecisionService.class);
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int ADOPTIONS_PER_STEP = 32;

  /** Several passes, and less than a coordinator's timeout for its request. */
  private static final long MAX_DRAIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Scheduler scheduler;
  private final SettlementTables tables;
  private final OperatorRemedies operatorRemedies;
  private final ShardLeader leader;

  /** The keys of the uncommitted adoptions, in UTF-8. */
  private final List<ByteString> proposedKeys = new ArrayList<>();

  private int proposedAdoptionCount;
  private boolean isSearchEndProposed;
  private boolean isStopped;
  private Cancellable timer;

  DecisionService(
      Scheduler scheduler,
      SettlementTables tables,
      OperatorRemedies operatorRemedies,
      ShardLeader leader) {
    this.scheduler = scheduler;
    this.tables = tables;
    this.operatorRemedies = operatorRemedies;
    this.leader = leader;
    this.timer = scheduler.schedule(PASS_INTERVAL_NANOS, () -> resumeAdoptions(0));
    leader
        .getLeadership()
        .registerHandler(SearchReference.getDefaultInstance(), this::handleSearch);
  }

  void stop() {
    isStopped = true;
    timer.cancel();
  }

  /** Returns whether an uncommitted adoption may take the index slot of {@code key}. */
  boolean isKeyProposed(ByteString key) {
    return !proposedKeys.isEmpty() && proposedKeys.contains(KeyEncodings.convertToUtf8(key));
  }

  /** Passes the refusal, or an empty string, to {@code onApplied}. */
  void proposeDecision(ResolveException request, Consumer<String> onApplied) {
    String refusal = operatorRemedies.checkExpiredResubmission(request);
    if (!refusal.isEmpty()) {
      onApplied.accept(refusal);
      return;
    }
    ByteString key = KeyEncodings.convertToUtf8(request.getIdempotencyKey());
    if (!key.isEmpty()) {
      proposedKeys.add(key);
    }
    leader.proposeCommand(
        SettlementCommand.newBuilder().setResolveException(request).build().toByteString(),
        () -> {
          proposedKeys.remove(key);
          onApplied.accept(operatorRemedies.getLastRefusal());
        });
  }

  /**
   * Runs {@code drain} once no adoption at {@code acquirer} is due, or after a timeout. A batch can
   * drain right after its predecessor has settled, and would postpone them for another day.
   */
  void runAfterDueAdoptions(String acquirer, Runnable drain) {
    awaitDueAdoptions(acquirer, scheduler.getMonotonicNanos() + MAX_DRAIN_DELAY_NANOS, drain);
  }

  private void awaitDueAdoptions(String acquirer, long deadlineNanos, Runnable drain) {
    boolean isAnyDue =
        tables.getExceptions().findPendingAdoptions(0, ADOPTIONS_PER_STEP).stream()
            .anyMatch(
                exception -> exception.getKey().getAcquirer().equals(acquirer) && isDue(exception));
    if (isAnyDue && scheduler.getMonotonicNanos() - deadlineNanos < 0) {
      scheduler.schedule(
          STEP_INTERVAL_NANOS,
          () -> {
            if (!isStopped) {
              awaitDueAdoptions(acquirer, deadlineNanos, drain);
            }
          });
    } else {
      drain.run();
    }
  }

  /** An adoption is not due until the segment of its payment is local, which the read requests. */
  private boolean isDue(SettlementException exception) {
    try {
      return !new Adoptions(tables).mustPostpone(exception, exception.getAdoption());
    } catch (MissingSegmentException _) {
      return false;
    }
  }

  private void handleSearch(SearchReference request, Consumer<Message> responder) {
    ExceptionResolution.Builder resolution = ExceptionResolution.newBuilder();
    if (!new LostHistory(tables).mayBeLost(request.getReference(), /* isHeld= */ true)) {
      responder.accept(resolution.setRefusal("the ledger has it, or it is in no gap").build());
    } else {
      leader.proposeCommand(
          SettlementCommand.newBuilder()
              .setSearchReference(request.getReference())
              .build()
              .toByteString(),
          () -> responder.accept(resolution.build()));
    }
  }

  /** An acquirer that an operator adds during the hold can have lost transactions. */
  private void recordSearchEnd() {
    ClusterView view = leader.getLeadership().getClusterView();
    if (!isSearchEndProposed
        && !view.getRecoveryHold()
        && new SearchProgress(tables).findUnrecordedEnd() instanceof EndSearch end) {
      isSearchEndProposed = true;
      leader.proposeCommand(
          SettlementCommand.newBuilder().setEndSearch(end).build().toByteString(),
          () -> isSearchEndProposed = false);
    }
  }

  private void resumeAdoptions(long firstReference) {
    recordSearchEnd();
    if (proposedAdoptionCount > 0) {
      timer = scheduler.schedule(STEP_INTERVAL_NANOS, () -> resumeAdoptions(firstReference));
      return;
    }
    List<SettlementException> exceptions =
        tables.getExceptions().findPendingAdoptions(firstReference, ADOPTIONS_PER_STEP);
    exceptions.stream().filter(this::isDue).forEach(this::resumeAdoption);
    boolean isLastStep = exceptions.size() < ADOPTIONS_PER_STEP;
    long nextReference = isLastStep ? 0 : exceptions.getLast().getTransaction().getReference() + 1;
    timer =
        scheduler.schedule(
            isLastStep ? PASS_INTERVAL_NANOS : STEP_INTERVAL_NANOS,
            () -> resumeAdoptions(nextReference));
  }

  private void resumeAdoption(SettlementException exception) {
    proposedAdoptionCount++;
    proposeDecision(
        exception.getAdoption(),
        refusal -> {
          proposedAdoptionCount--;
          if (!refusal.isEmpty()) {
            LOG.error(
                "A postponed adoption is refused, and its exception stays open: acquirer={}"
                    + " transactionId={} refusal={}",
                exception.getKey().getAcquirer(),
                Long.toUnsignedString(exception.getKey().getSubject()),
                refusal);
          }
        });
  }
}
