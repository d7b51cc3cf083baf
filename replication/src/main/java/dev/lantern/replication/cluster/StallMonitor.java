package dev.lantern.replication.cluster;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.Stall;
import dev.lantern.replication.proto.StallCause;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the periods in which a node cannot work for a cause that is not its load (E5). It runs
 * on the control loop, which serves no payment, so a backlog of payments does not delay it. The
 * garbage collector's pauses grow with the load, and are left out.
 */
public final class StallMonitor {
  /** A stall of 50 ms delays a sample by at least {@link #MIN_LATENESS_NANOS}. */
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Shorter delays are usual on a busy or virtual machine, and no merchant notices them. */
  private static final long MIN_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A write or a response is overdue once it is this much later than usual. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The control loop of a process that has just started loads classes. */
  private static final long STARTUP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Each stall is in several reports, so that a lost report loses none. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record RecordedStall(long number, StallCause cause, long durationNanos, long endNanos) {}

  private final Scheduler scheduler;
  private final LongSupplier diskWaitNanos;
  private final LongSupplier networkWaitNanos;
  private final Deque<RecordedStall> recentStalls = new ArrayDeque<>();
  private long stallCount;
  private long lastSampleNanos;
  private long lastWaitNanos;
  private long lastCollectionNanos;

  /**
   * Starts to sample. Each supplier returns how much longer than usual its oldest open operation
   * has taken so far, or 0.
   */
  public StallMonitor(
      Scheduler scheduler, LongSupplier diskWaitNanos, LongSupplier networkWaitNanos) {
    this.scheduler = scheduler;
    this.diskWaitNanos = diskWaitNanos;
    this.networkWaitNanos = networkWaitNanos;
    this.lastSampleNanos = scheduler.getMonotonicNanos() + STARTUP_NANOS;
    scheduler.schedule(STARTUP_NANOS + SAMPLE_PERIOD_NANOS, this::runTimer);
  }

  /** Returns the stalls that have not ended, or did within the last second, oldest first. */
  public List<Stall> listRecentStalls() {
    long nowNanos = scheduler.getMonotonicNanos();
    // After a stall the report's timer can run before the sample's.
    if (nowNanos - lastSampleNanos >= SAMPLE_PERIOD_NANOS + MIN_LATENESS_NANOS) {
      takeSample();
    }
    recentStalls.removeIf(stall -> nowNanos - stall.endNanos() > RETENTION_NANOS);
    return recentStalls.stream()
        .map(stall ->
            Stall.newBuilder()
                .setNumber(stall.number())
                .setCause(stall.cause())
                .setDurationMillis(TimeUnit.NANOSECONDS.toMillis(stall.durationNanos()))
                .build())
        .toList();
  }

  private void runTimer() {
    takeSample();
    scheduler.schedule(SAMPLE_PERIOD_NANOS, this::runTimer);
  }

  private void takeSample() {
    long nowNanos = scheduler.getMonotonicNanos();
    long latenessNanos = nowNanos - lastSampleNanos - SAMPLE_PERIOD_NANOS;
    long diskNanos = diskWaitNanos.getAsLong();
    long waitNanos = Math.max(diskNanos, networkWaitNanos.getAsLong());
    long collectionNanos = scheduler.getCollectionPauseNanos();
    long stalledNanos = latenessNanos - (collectionNanos - lastCollectionNanos);
    lastCollectionNanos = collectionNanos;
    if (stalledNanos >= MIN_LATENESS_NANOS) {
      addStall(StallCause.STALL_CAUSE_SCHEDULING, stalledNanos, nowNanos);
    } else if (latenessNanos < MIN_LATENESS_NANOS && waitNanos >= MAX_WAIT_NANOS) {
      recordWait(
          waitNanos == diskNanos ? StallCause.STALL_CAUSE_DISK : StallCause.STALL_CAUSE_NETWORK,
          waitNanos,
          nowNanos);
    }
    lastWaitNanos = waitNanos;
    lastSampleNanos = nowNanos;
  }

  /** A wait that has grown since the previous sample is still for the same operation. */
  private void recordWait(StallCause cause, long waitNanos, long nowNanos) {
    long elapsedNanos = nowNanos - lastSampleNanos;
    if (lastWaitNanos >= MAX_WAIT_NANOS
        && waitNanos >= lastWaitNanos
        && recentStalls.pollLast() instanceof RecordedStall last) {
      recentStalls.add(
          new RecordedStall(
              last.number(), last.cause(), last.durationNanos() + elapsedNanos, nowNanos));
    } else {
      addStall(cause, elapsedNanos, nowNanos);
    }
  }

  private void addStall(StallCause cause, long durationNanos, long nowNanos) {
    recentStalls.add(new RecordedStall(++stallCount, cause, durationNanos, nowNanos));
  }
}
