package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.replication.storage.MemoryObjects;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Gives each site an object store and each store a tiny hot window, and injects their faults. */
final class SimulatedColdStorage {
  private static final int FAULT_COUNT = 40;

  private enum Fault {
    OUTAGE,
    LATENCY,
    DELETED_OBJECT,
    CORRUPT_OBJECT,
    DAMAGED_FILE
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<Location, Map<Integer, MemoryObjects>> objects = new EnumMap<>(Location.class);

  SimulatedColdStorage(SimulatedCluster cluster, long hotWindowBytes) {
    this.cluster = cluster;
    this.random = cluster.getWorld().getRandom();
    cluster.useSmallSegments();
    for (ReplicaMachine store : cluster.getMachines(ReplicaMachine.class)) {
      store.useColdStorage(shard -> getObjects(store.getNode().location(), shard), hotWindowBytes);
    }
  }

  /** Returns {@code file} with its middle byte inverted. */
  static ByteString damageFile(ByteString file) {
    byte[] bytes = file.toByteArray();
    bytes[bytes.length / 2] ^= (byte) 0xFF;
    return ByteString.copyFrom(bytes);
  }

  /** Half of the damaged objects cannot be read at all. */
  private static ByteString damageObject(ByteString file) {
    return file.size() % 2 == 0 ? MemoryObjects.UNREADABLE : damageFile(file);
  }

  MemoryObjects getObjects(Location site, int shard) {
    return objects
        .computeIfAbsent(site, _ -> new TreeMap<>())
        .computeIfAbsent(shard, _ -> new MemoryObjects());
  }

  List<ReplicaMachine> listStores(Location site) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(store -> store.getNode().role() == Role.STORE && store.getNode().location() == site)
        .toList();
  }

  /**
   * Schedules faults at one site. A copy is destroyed only if the other site has an object of it,
   * because the run's other faults may erase any disk.
   *
   * @param mayServeAlone whether {@code site} may still have to serve without the other. It then
   *     keeps its objects, and loses only the files of which it has one.
   */
  void scheduleFaults(Location site, long durationNanos, BooleanSupplier mayServeAlone) {
    for (int count = 0; count < FAULT_COUNT; count++) {
      cluster
          .getWorld()
          .schedule(
              random.nextLong(durationNanos),
              () -> injectFault(site, mayServeAlone.getAsBoolean()));
    }
  }

  private void injectFault(Location site, boolean mayServeAlone) {
    int shard = random.nextInt(1, cluster.getTopology().getPaymentShardCount() + 1);
    MemoryObjects target = getObjects(site, shard);
    Location intactSite = mayServeAlone ? site : site.getOtherSite();
    List<String> names = List.copyOf(getObjects(intactSite, shard).getObjects().keySet());
    String name = names.isEmpty() ? "" : names.get(random.nextInt(names.size()));
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    if (mayServeAlone && (fault == Fault.DELETED_OBJECT || fault == Fault.CORRUPT_OBJECT)) {
      fault = Fault.DAMAGED_FILE;
    }
    cluster.addTrace("Cold storage: %s site=%s shard=%d %s".formatted(fault, site, shard, name));
    long durationNanos = random.nextLong(SECONDS.toNanos(10));
    switch (fault) {
      case OUTAGE -> {
        target.setAvailable(false);
        cluster.getWorld().schedule(durationNanos, () -> target.setAvailable(true));
      }
      case LATENCY -> {
        target.setLatencyNanos(durationNanos);
        cluster
            .getWorld()
            .schedule(durationNanos, () -> target.setLatencyNanos(MILLISECONDS.toNanos(10)));
      }
      case DELETED_OBJECT -> target.getObjects().remove(name);
      case CORRUPT_OBJECT ->
          target.getObjects().computeIfPresent(name, (_, file) -> damageObject(file));
      case DAMAGED_FILE -> {
        List<ReplicaMachine> stores = listStores(site);
        MemoryDisk disk = stores.get(random.nextInt(stores.size())).getShardDisk(shard);
        if (disk.getCheckpoint().getSegmentsMap().get(name) instanceof ByteString file) {
          disk.putSegment(name, damageFile(file));
        }
      }
    }
  }
}
