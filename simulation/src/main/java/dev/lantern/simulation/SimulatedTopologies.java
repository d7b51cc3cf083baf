package dev.lantern.simulation;

import dev.lantern.common.config.WitnessLayout;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.simulation.SimulatedCluster.Purpose;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Draws the nodes of a {@link SimulatedCluster} from its seed. */
final class SimulatedTopologies {
  private SimulatedTopologies() {}

  static Topology createTopology(
      SimulatedWorld world, Purpose purpose, int replicasPerSite, IntSupplier paymentShardCount) {
    RandomGenerator random = world.getRandom();
    List<Topology.Node> nodes = new ArrayList<>();
    int storeCount = replicasPerSite + random.nextInt(2);
    int gatewayCount = random.nextInt(1, 3) + (purpose == Purpose.SETTLEMENT ? 1 : 0);
    for (Location site : List.of(Location.A, Location.B)) {
      addNodes(nodes, Role.STORE, site, storeCount);
      addNodes(nodes, Role.GATEWAY, site, gatewayCount);
    }
    WitnessLayout layout =
        world.getSeed() >= SimulatedCluster.FIRST_SPREAD_SEED
            ? WitnessLayout.SPREAD
            : WitnessLayout.THIRD;
    for (Location location : Location.values()) {
      addNodes(
          nodes, Role.WITNESS, location, Collections.frequency(layout.getLocations(), location));
    }
    addNodes(nodes, Role.LOG_REPLICA, Location.THIRD, random.nextInt(1, 3));
    addNodes(nodes, Role.EDGE, Location.THIRD, purpose == Purpose.EDGE ? random.nextInt(2, 4) : 0);
    if (world.getSeed() % SimulatedCluster.FIRST_SPREAD_SEED >= SimulatedCluster.FIRST_RELAY_SEED) {
      addNodes(nodes, Role.RELAY, Location.THIRD, random.nextInt(1, 3));
    }
    return new Topology(nodes, paymentShardCount.getAsInt());
  }

  private static void addNodes(List<Topology.Node> nodes, Role role, Location location, int count) {
    for (int number = 1; number <= count; number++) {
      String name = location.getLabel() + "-" + role.getLabel() + "-" + number;
      nodes.add(new Topology.Node(name, role, location, role == Role.WITNESS ? 0 : 1));
    }
  }
}
