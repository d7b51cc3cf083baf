package dev.lantern.replication.gateway;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.NodeReportResponse;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Maintains the {@link Lease} of a gateway or a relay. Owned by the control loop.
 *
 * <p>Each witness grants a share of the lease. The lease is valid while a majority of the shares of
 * one epoch are unexpired, each measured from when this node sent its request (E1).
 */
final class LeaseHolder {
  private final Scheduler scheduler;
  private final List<? extends Executor> workerLoops;
  private final Lease lease;
  private final LeaseShares shares = new LeaseShares();
  private long shareEpoch;
  // Shares of epochs up to revokedEpoch are ignored; stoppedEpoch follows once the loops agree.
  private long revokedEpoch;
  private long stoppedEpoch;

  /** {@code workerLoops} are all the loops that read the lease. */
  LeaseHolder(Scheduler scheduler, List<? extends Executor> workerLoops) {
    this.scheduler = scheduler;
    this.workerLoops = List.copyOf(workerLoops);
    this.lease = new Lease(scheduler::getMonotonicNanos);
  }

  Lease getLease() {
    return lease;
  }

  /** Returns the highest epoch whose lease no loop will use again (E2). */
  long getStoppedEpoch() {
    return stoppedEpoch;
  }

  /** Ends the lease if {@code view} revokes it. Returns whether it revokes a further epoch. */
  boolean applyRevocation(ClusterView view) {
    boolean isRevoking = view.getPhase() == EpochPhase.EPOCH_PHASE_REVOKING;
    long endedEpoch = isRevoking ? view.getEpoch() : view.getEpoch() - 1;
    if (endedEpoch <= revokedEpoch) {
      return false;
    }
    revokedEpoch = endedEpoch;
    if (shareEpoch <= revokedEpoch) {
      lease.release();
    }
    return true;
  }

  /** Runs {@code onStopped} once {@link #getStoppedEpoch} covers the latest revocation. */
  void awaitStop(Runnable onStopped) {
    long endedEpoch = revokedEpoch;
    runAfterWorkerLoops(() -> {
      stoppedEpoch = Math.max(stoppedEpoch, endedEpoch);
      onStopped.run();
    });
  }

  /** Takes the share in {@code response}, if any, and returns whether it renewed the lease. */
  boolean addShare(String witness, NodeReportResponse response) {
    long epoch = response.getGrantedEpoch();
    if (epoch <= revokedEpoch || epoch < shareEpoch) {
      return false;
    }
    if (epoch > shareEpoch) {
      shareEpoch = epoch;
      shares.clear();
    }
    shares.addShare(witness, response);
    var expiryNanos = shares.findExpiryNanos();
    expiryNanos.ifPresent(nanos -> lease.renew(epoch, nanos));
    return expiryNanos.isPresent();
  }

  /** Runs {@code task} on the control loop once each worker loop has run its earlier tasks. */
  void runAfterWorkerLoops(Runnable task) {
    AtomicInteger remainingCount = new AtomicInteger(workerLoops.size() + 1);
    Runnable countDown =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            scheduler.execute(task);
          }
        };
    workerLoops.forEach(loop -> loop.execute(countDown));
    countDown.run();
  }
}
