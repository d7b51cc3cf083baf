package dev.lantern.common.config;

import static dev.lantern.common.config.ConfigurationChecks.require;
import static dev.lantern.common.config.ConfigurationChecks.requireName;
import static dev.lantern.common.config.ConfigurationChecks.requirePresent;
import static dev.lantern.common.config.ConfigurationChecks.requireRange;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One process of the cluster.
 *
 * @param workerCount event loops besides the control loop; a witness needs none
 * @param peer the port for other nodes; outbound connections bind to its listen host
 * @param merchant the merchant API, present exactly on gateways and edges
 * @param storageMemoryMib a store's memory outside the heap, or null for a quarter of the machine's
 */
public record NodeConfiguration(
    String name,
    Role role,
    Location location,
    int workerCount,
    Path dataDirectory,
    ServiceAddress peer,
    ServiceAddress admin,
    @Nullable ServiceAddress merchant,
    @Nullable Integer storageMemoryMib) {
  public static final int MAX_WORKER_COUNT = 256;

  private static final int MIN_STORAGE_MEMORY_MIB = 256;

  public NodeConfiguration {
    requireName("name", name);
    requirePresent("role", role);
    requirePresent("location", location);
    requirePresent("data_directory", dataDirectory);
    requirePresent("peer", peer);
    requirePresent("admin", admin);
    requireRange("worker_count", workerCount, role == Role.WITNESS ? 0 : 1, MAX_WORKER_COUNT);
    boolean belongsToSite = role == Role.GATEWAY || role == Role.STORE;
    require(
        role == Role.WITNESS || belongsToSite == (location != Location.THIRD),
        "location must be "
            + (belongsToSite ? "a or b" : "third")
            + (role == Role.EDGE ? " for an " : " for a ")
            + role.getLabel());
    if (role == Role.GATEWAY || role == Role.EDGE) {
      requirePresent("merchant", merchant);
    } else {
      require(merchant == null, "merchant is valid only for a gateway or an edge");
    }
    if (storageMemoryMib != null) {
      require(role == Role.STORE, "storage_memory_mib is valid only for a store");
      requireRange(
          "storage_memory_mib", storageMemoryMib, MIN_STORAGE_MEMORY_MIB, Integer.MAX_VALUE);
    }
  }

  /** Creates a node with the default storage memory. */
  public NodeConfiguration(
      String name,
      Role role,
      Location location,
      int workerCount,
      Path dataDirectory,
      ServiceAddress peer,
      ServiceAddress admin,
      @Nullable ServiceAddress merchant) {
    this(name, role, location, workerCount, dataDirectory, peer, admin, merchant, null);
  }

  public Topology.Node toTopologyNode() {
    return new Topology.Node(name, role, location, workerCount);
  }
}
