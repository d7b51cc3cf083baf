package dev.lantern.replication.gateway;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.cluster.StallMonitor;
import dev.lantern.replication.cluster.WitnessLink;
import dev.lantern.replication.proto.EdgeReport;
import java.util.List;
import java.util.function.Supplier;

/** Tells the witnesses which gateways an edge reaches (I6). An edge needs nothing in return. */
public final class EdgeReporter {
  private EdgeReporter() {}

  public static void startReporting(
      Scheduler scheduler,
      Network network,
      Topology topology,
      Supplier<List<String>> reachableGateways) {
    long incarnation = scheduler.getRandom().nextLong();
    StallMonitor stalls = new StallMonitor(scheduler, () -> 0, () -> 0);
    scheduler.schedulePeriodically(
        WitnessLink.REPORT_PERIOD_NANOS,
        () -> {
          EdgeReport report =
              EdgeReport.newBuilder()
                  .setIncarnation(incarnation)
                  .setSentNanos(scheduler.getMonotonicNanos())
                  .setFormatVersion(ClusterFormat.CURRENT)
                  .addAllStalls(stalls.listRecentStalls())
                  .addAllReachableGateways(reachableGateways.get())
                  .build();
          for (Topology.Node witness : topology.getNodes(Role.WITNESS)) {
            network.send(Address.ofControlLoop(witness.name()), report);
          }
        });
  }
}
