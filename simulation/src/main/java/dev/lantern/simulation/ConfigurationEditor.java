package dev.lantern.simulation;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.simulation.machine.GatewayMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Acts as an operator who edits the list of acquirers and restarts every node at once. The edit is
 * undone only if a node reports a conflict.
 */
final class ConfigurationEditor {
  private static final long STATUS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final SimulatedCluster cluster;
  private String conflict = "";

  ConfigurationEditor(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void changeRandomSetting() {
    List<AcquirerProfile> previousProfiles = cluster.getAcquirerLinks().getProfiles();
    List<AcquirerProfile> profiles = new ArrayList<>(previousProfiles);
    AcquirerProfile last = profiles.removeLast();
    switch (cluster
        .getWorld()
        .getRandom()
        .nextInt(profiles.isEmpty() || profiles.getFirst().weight() == 0 ? 1 : 4)) {
      case 0 -> profiles.add(copyProfile(last, last.name() + "2", last.weight()));
      case 1 -> profiles.add(copyProfile(last, last.name(), 0));
      case 2 -> profiles.addFirst(last);
      default -> {}
    }
    applyProfiles(profiles);
    cluster.setMessageObserver(message -> {
      if (message instanceof NodeReport report && !report.getSettingsConflict().isEmpty()) {
        conflict = report.getNode() + " " + report.getSettingsConflict();
      }
    });
    cluster.getWorld().runFor(STATUS_DELAY_NANOS);
    cluster.setMessageObserver(_ -> {});
    if (!conflict.isEmpty()) {
      cluster.addTrace(conflict);
      applyProfiles(previousProfiles);
    }
  }

  void applyProfiles(List<AcquirerProfile> profiles) {
    cluster.addTrace(
        "Configuring " + profiles.stream().map(p -> p.name() + "=" + p.weight()).toList());
    cluster.getAcquirerLinks().setProfiles(profiles);
    cluster.restartStores(profiles);
    for (GatewayMachine gateway : cluster.getMachines(GatewayMachine.class)) {
      gateway.kill();
      gateway.start();
    }
  }

  private static AcquirerProfile copyProfile(AcquirerProfile profile, String name, int weight) {
    return new AcquirerProfile(
        name,
        weight,
        profile.maxLatencyMs(),
        profile.maxRequestAgeMs(),
        profile.connection(),
        profile.recovery(),
        profile.settlement());
  }
}
