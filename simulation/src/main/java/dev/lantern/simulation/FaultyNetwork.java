package dev.lantern.simulation;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Links with the sandbox's latencies, which can be cut, lossy, duplicating and reordering. */
final class FaultyNetwork implements SimulatedWorld.LinkModel {
  private static final long[] DROPPED = {};
  private static final long LOCAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long THIRD_LOCATION_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long BETWEEN_SITES_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long MAX_STRAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A node, and the time of the last arrival on each of its outgoing links. */
  @SuppressWarnings("ArrayRecordComponent") // Endpoints are never compared.
  private record Endpoint(Topology.Node node, int index, long[] lastArrivalNanos) {}

  private record Loss(BiPredicate<Topology.Node, Topology.Node> isAffected, double probability) {}

  private final SimulatedWorld world;
  private final List<Loss> losses = new ArrayList<>();

  private final List<BiPredicate<Topology.Node, Topology.Node>> cuts = new ArrayList<>();
  private final Map<String, Endpoint> endpointsByName = new HashMap<>();
  private double anomalyProbability;

  FaultyNetwork(SimulatedWorld world, Topology topology) {
    this.world = world;
    List<Topology.Node> nodes = topology.getNodes();
    for (Topology.Node node : nodes) {
      endpointsByName.put(
          node.name(), new Endpoint(node, endpointsByName.size(), new long[nodes.size()]));
    }
  }

  /** Drops the messages for which {@code cut} holds, until the returned action runs. */
  Runnable addCut(BiPredicate<Topology.Node, Topology.Node> cut) {
    cuts.add(cut);
    return () -> cuts.remove(cut);
  }

  /**
   * Delays messages as TCP does on links that lose packets with {@code probability}, until the
   * returned action runs. Later messages wait behind a retransmission.
   */
  Runnable addLoss(BiPredicate<Topology.Node, Topology.Node> isAffected, double probability) {
    Loss loss = new Loss(isAffected, probability);
    losses.add(loss);
    return () -> losses.remove(loss);
  }

  /** Sets the share of messages that are lost, duplicated or delayed by seconds. */
  void setAnomalyProbability(double probability) {
    anomalyProbability = probability;
  }

  @Override
  public long[] getDelaysNanos(Address source, Address destination, Message message) {
    Endpoint from = Objects.requireNonNull(endpointsByName.get(source.node()));
    Endpoint to = Objects.requireNonNull(endpointsByName.get(destination.node()));
    for (BiPredicate<Topology.Node, Topology.Node> cut : cuts) {
      if (from.index() != to.index() && cut.test(from.node(), to.node())) {
        return DROPPED;
      }
    }
    RandomGenerator random = world.getRandom();
    long delayNanos = drawOrderedDelay(from, to);
    if (anomalyProbability == 0 || random.nextDouble() >= anomalyProbability) {
      return new long[] {delayNanos};
    }
    long strayDelayNanos = delayNanos + random.nextLong(MAX_STRAY_DELAY_NANOS >> random.nextInt(8));
    return switch (random.nextInt(3)) {
      case 0 -> DROPPED;
      case 1 -> new long[] {strayDelayNanos};
      default -> new long[] {delayNanos, strayDelayNanos};
    };
  }

  /** A message that waits behind a lost one is retransmitted with it. */
  private long drawRetransmissionNanos(Endpoint from, Endpoint to) {
    long delayNanos = 0;
    for (Loss loss : losses) {
      if (loss.isAffected().test(from.node(), to.node())
          && from.lastArrivalNanos()[to.index()] - world.getNowNanos() < 2 * BETWEEN_SITES_NANOS) {
        // The timeout doubles with each loss.
        while (delayNanos < MAX_STRAY_DELAY_NANOS
            && world.getRandom().nextDouble() < loss.probability()) {
          delayNanos = 2 * delayNanos + MIN_RETRANSMISSION_NANOS;
        }
      }
    }
    return delayNanos;
  }

  private long drawOrderedDelay(Endpoint from, Endpoint to) {
    Location source = from.node().location();
    Location destination = to.node().location();
    long latencyNanos = BETWEEN_SITES_NANOS;
    if (source == destination) {
      latencyNanos = LOCAL_NANOS;
    } else if (source == Location.THIRD || destination == Location.THIRD) {
      latencyNanos = THIRD_LOCATION_NANOS;
    }
    long arrivalNanos =
        Math.max(
            from.lastArrivalNanos()[to.index()],
            world.getNowNanos()
                + latencyNanos
                + world.getRandom().nextLong(latencyNanos / 4)
                + drawRetransmissionNanos(from, to));
    from.lastArrivalNanos()[to.index()] = arrivalNanos;
    return arrivalNanos - world.getNowNanos();
  }
}
