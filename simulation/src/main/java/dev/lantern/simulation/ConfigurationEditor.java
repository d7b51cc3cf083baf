package dev.lantern.simulation;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.simulation.machine.GatewayMachine;
import java.util.ArrayList;
import java.util.List;

/** Acts as an operator who edits the list of acquirers and restarts the nodes, with no checks. */
final class ConfigurationEditor {
  private final SimulatedCluster cluster;

  ConfigurationEditor(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void changeRandomSetting() {
    List<AcquirerProfile> profiles = new ArrayList<>(cluster.getAcquirerLinks().getProfiles());
    AcquirerProfile last = profiles.removeLast();
    switch (cluster.getWorld().getRandom().nextInt(profiles.isEmpty() ? 1 : 4)) {
      case 0 -> profiles.add(copyProfile(last, last.name() + "2", last.weight()));
      case 1 -> profiles.add(copyProfile(last, last.name(), 0));
      case 2 -> profiles.addFirst(last);
      default -> {}
    }
    applyProfiles(profiles);
  }

  private void applyProfiles(List<AcquirerProfile> profiles) {
    cluster.addTrace(
        "Configuring " + profiles.stream().map(p -> p.name() + "=" + p.weight()).toList());
    cluster.getAcquirerLinks().setProfiles(profiles);
    for (GatewayMachine gateway : cluster.getMachines(GatewayMachine.class)) {
      gateway.kill();
      gateway.start();
    }
    cluster.restartStores(profiles);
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
