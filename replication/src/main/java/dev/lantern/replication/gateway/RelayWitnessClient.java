package dev.lantern.replication.gateway;

import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.WitnessLink;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeReportResponse;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.RelayReport;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Connects a relay to the witness group, for views and for a lease of every epoch, whichever site
 * is active (A2). Owned by the control loop.
 */
public final class RelayWitnessClient {
  private final LeaseHolder holder;
  private final WitnessLink link;
  private final Consumer<ClusterView> onView;
  private long epoch;

  /** Starts to report. {@code workerLoops} are all the loops that read the lease. */
  public RelayWitnessClient(
      Scheduler scheduler,
      Network network,
      Topology topology,
      List<? extends Executor> workerLoops,
      Supplier<NodeSettings> settings,
      Consumer<ClusterView> onView) {
    this.holder = new LeaseHolder(scheduler, workerLoops);
    this.onView = onView;
    this.link = new WitnessLink(scheduler, network, topology, this::handleView, this::addShare);
    link.getSettings().setSource(settings);
    scheduler.schedulePeriodically(WitnessLink.REPORT_PERIOD_NANOS, this::sendReport);
  }

  /** Callable from any thread. */
  public Lease getLease() {
    return holder.getLease();
  }

  private void sendReport() {
    link.sendReport(
        NodeReport.newBuilder()
            .setRelay(RelayReport.newBuilder().setStoppedEpoch(holder.getStoppedEpoch())));
  }

  private void handleView(ClusterView view) {
    if (holder.applyRevocation(view)) {
      holder.awaitStop(this::sendReport);
    }
    if (link.getSettings().hasConflict()) {
      holder.getLease().release();
    }
    onView.accept(view);
    if (view.getEpoch() > epoch) {
      epoch = view.getEpoch();
      sendReport();
    }
  }

  private void addShare(String witness, NodeReportResponse response) {
    if (!link.getSettings().hasConflict()) {
      holder.addShare(witness, response);
    }
  }
}
