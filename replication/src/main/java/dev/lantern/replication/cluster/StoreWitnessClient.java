package dev.lantern.replication.cluster;

import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.StoreProbe;
import dev.lantern.replication.proto.StoreProbeResponse;
import dev.lantern.replication.proto.StoreReport;
import dev.lantern.replication.proto.ViewUpdate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Connects a store or log replica to the witness group. Owned by the control loop. */
public final class StoreWitnessClient {
  private final WitnessLink link;

  /**
   * Starts to report {@code reportSupplier}'s value every 100 ms. {@code onView} receives complete,
   * committed views in increasing revision order, possibly with gaps.
   */
  public StoreWitnessClient(
      Scheduler scheduler,
      Network network,
      Topology topology,
      Supplier<StoreReport> reportSupplier,
      Consumer<ClusterView> onView) {
    this.link = new WitnessLink(scheduler, network, topology, onView, (_, _) -> {});
    network.register(
        StoreProbe.getDefaultInstance(),
        (source, probe) -> {
          network.send(source, StoreProbeResponse.getDefaultInstance());
          if (probe.hasViewRevision() && probe.getViewRevision() < link.getView().getRevision()) {
            network.send(source, ViewUpdate.newBuilder().setView(link.getView()).build());
          }
        });
    scheduler.schedulePeriodically(
        WitnessLink.REPORT_PERIOD_NANOS,
        () -> link.sendReport(NodeReport.newBuilder().setStore(reportSupplier.get())));
  }

  /** Starts to check {@code source}'s settings against the cluster's. */
  public void setSettingsSource(Supplier<NodeSettings> source) {
    link.getSettings().setSource(source);
  }

  /** Starts to report the stalls of the journal, whose current one {@code source} returns. */
  public void setDiskWaitSource(LongSupplier source) {
    link.setDiskWaitSource(source);
  }

  /**
   * Sends {@code change} once. The caller repeats it until a view shows a higher version. The
   * witness rejects a change that breaks R2 or R4 by incrementing the version and nothing else.
   */
  public void submitChange(MembershipChange change) {
    link.broadcastMessage(change);
  }
}
