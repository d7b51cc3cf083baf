package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.payments.operation.AuthorizationLifetimes;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.IntentCommand;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import dev.lantern.replication.shard.Leadership;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Cancels authorizations that were not captured in time. It runs on the leader. */
final class AuthorizationExpirer {

  private static final long PASS_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long FETCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int BATCH_SIZE = 100;

  private final Scheduler scheduler;
  private final AppliedState state;
  private final Leadership leadership;
  private final Proposer proposer;
  private final RecordGuard guard;
  private final TableKeys table;
  private Cancellable timer;
  private long oldestSequence;
  private long adoptionCount;

  /** {@code table} is UNCAPTURED or EARLY_EXPIRY. Each is in the order of its expiries. */
  AuthorizationExpirer(
      Scheduler scheduler,
      AppliedState state,
      Leadership leadership,
      Proposer proposer,
      RecordGuard guard,
      TableKeys table) {
    this.guard = guard;
    this.table = table;
    this.scheduler = scheduler;
    this.state = state;
    this.leadership = leadership;
    this.proposer = proposer;
    this.timer = scheduleNextPass();
  }

  void stop() {
    timer.cancel();
  }

  private Cancellable scheduleNextPass() {
    return scheduler.schedule(PASS_INTERVAL_NANOS, this::startPass);
  }

  private void startPass() {
    // An adopted authorization has the sequence number that the lost history gave it.
    if (adoptionCount != state.getAdoptionCount()) {
      adoptionCount = state.getAdoptionCount();
      oldestSequence = 0;
    }
    // Resuming at the oldest entry keeps each pass from reading over the same deleted ones. A
    // pending authorization may still add an entry before it.
    long endSequence =
        state.getOpenOperations().stream()
            .findFirst()
            .map(open -> References.getSequence(open.getIntent().getReference()))
            .orElse(state.getNextSequence());
    List<Long> oldest = findSequences(oldestSequence, Long.MAX_VALUE, 1);
    oldestSequence = oldest.isEmpty() ? endSequence : Math.min(oldest.getFirst(), endSequence);
    expireAuthorizations(oldestSequence);
  }

  private void expireAuthorizations(long firstSequence) {
    boolean canWrite = !leadership.isAtCapacity() && !leadership.getClusterView().getRecoveryHold();
    // Until the witnesses have sent a time, this store's own clock is the only source.
    boolean isTimeConfirmed = scheduler.getWallClock().hasReference();
    long maxCreatedAtMs = readEarliestClockMs() - AuthorizationLifetimes.STANDARD_MS;
    List<Long> sequences =
        canWrite && isTimeConfirmed
            ? findSequences(firstSequence, maxCreatedAtMs, BATCH_SIZE)
            : List.of();
    // One whose record is not local is requested now, and canceled by the next pass.
    boolean isComplete = true;
    for (long sequence : sequences) {
      long reference = References.createReference(state.getShard(), sequence);
      isComplete &=
          state
              .getStorage()
              .tryRead(
                  guard.wrapTask(
                      () -> proposeCancel(state.getOperations().getOperation(reference))));
    }
    if (!isComplete) {
      timer = scheduler.schedule(FETCH_INTERVAL_NANOS, this::startPass);
    } else if (sequences.size() == BATCH_SIZE) {
      leadership.confirmLeadership(() -> expireAuthorizations(sequences.getLast() + 1));
    } else {
      timer = scheduleNextPass();
    }
  }

  /** A cancellation is irreversible, so it waits for whichever clock is furthest behind. */
  private long readEarliestClockMs() {
    WallClock clock = scheduler.getWallClock();
    return Math.min(clock.getMillis(), clock.getSystemMillis());
  }

  /** Sequence order is creation order, so the scan ends at the first newer authorization. */
  List<Long> findSequences(long firstSequence, long maxCreatedAtMs, int limit) {
    List<Long> sequences = new ArrayList<>();
    state
        .getStorage()
        .scanEntries(
            table.createKey(firstSequence),
            table.createKey(Long.MAX_VALUE),
            false,
            (key, value) -> {
              if (ByteBuffer.wrap(value).getLong() > maxCreatedAtMs) {
                return false;
              }
              sequences.add(TableKeys.getNumber(key));
              return sequences.size() < limit;
            });
    return sequences;
  }

  /** Returns false, unless {@code payment} can be canceled now. */
  boolean proposeCancel(Operation payment) {
    Operation cancel =
        Operation.newBuilder()
            .setKind(OperationKind.CANCEL)
            .setMerchant(payment.getMerchant())
            .setPaymentReference(payment.getReference())
            .build();
    if (state.getLifecycle().checkAdmission(cancel, leadership.getClusterView().getFormatVersion())
            instanceof Admission.Admitted
        && !state.getSettlement().maySearchResume(payment.getReference())) {
      proposer.proposeCommand(
          ShardCommand.newBuilder().setIntent(IntentCommand.newBuilder().setRequest(cancel)),
          unused -> {});
      return true;
    }
    return false;
  }
}
