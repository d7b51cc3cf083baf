package dev.lantern.gateway.edge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.proto.EdgeMessage;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.HdrHistogram.Histogram;

/** Two real edges before two model gateways at each site, all with two loops. Site a serves. */
final class ModelIngress {
  static final int LOOP_COUNT = 2;

  private static final long DELAY_NANOS = MILLISECONDS.toNanos(15);
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("edge1", Role.EDGE, Location.THIRD, LOOP_COUNT),
              new Topology.Node("edge2", Role.EDGE, Location.THIRD, LOOP_COUNT),
              new Topology.Node("a1", Role.GATEWAY, Location.A, LOOP_COUNT),
              new Topology.Node("a2", Role.GATEWAY, Location.A, LOOP_COUNT),
              new Topology.Node("b1", Role.GATEWAY, Location.B, LOOP_COUNT),
              new Topology.Node("b2", Role.GATEWAY, Location.B, LOOP_COUNT)),
          1);

  record Link(Address edge, Address gateway) {}

  final SimulatedWorld world = new SimulatedWorld(1);
  final Map<String, List<ModelGateway>> gatewayLoops = new LinkedHashMap<>();
  final List<EdgeLoop> edgeLoops = new ArrayList<>();
  final Map<Link, Integer> requestCounts = new HashMap<>();

  /** The latency beyond the model gateway's, of the requests since the latest reset. */
  Histogram addedMillis = new Histogram(3);

  int probeCount;
  int openCount;
  private boolean isStalling = true;

  ModelIngress() {
    this(UnaryOperator.identity());
  }

  ModelIngress(UnaryOperator<Message> messageRewriter) {
    world.setMessageRewriter(messageRewriter);
    world.setLinkModel((source, destination, message) -> {
      if (message instanceof EdgeMessage sent) {
        probeCount += sent.hasEdgeStatus() ? 1 : 0;
        if (sent.hasRequest()) {
          requestCounts.merge(new Link(source, destination), 1, Integer::sum);
        }
      }
      return new long[] {DELAY_NANOS};
    });
    for (Topology.Node node : TOPOLOGY.getNodes()) {
      SimulatedProcess process = world.startProcess(node.name());
      for (int loopIndex = 1; loopIndex <= LOOP_COUNT; loopIndex++) {
        if (node.role() == Role.EDGE) {
          edgeLoops.add(new EdgeLoop(process, loopIndex));
        } else {
          ModelGateway loop = new ModelGateway(process, loopIndex);
          loop.setServing(node.location() == Location.A);
          gatewayLoops.computeIfAbsent(node.name(), _ -> new ArrayList<>()).add(loop);
        }
      }
    }
    runFor(11_000);
  }

  void runFor(long millis) {
    world.runFor(MILLISECONDS.toNanos(millis));
  }

  void resetMeasurements() {
    addedMillis = new Histogram(3);
    requestCounts.clear();
    probeCount = 0;
  }

  /** Pauses {@code node} for the start of each period, until {@link #stopStalls}. */
  void startStalls(String node, long stallMillis, long periodMillis) {
    if (isStalling) {
      SimulatedProcess process = world.findProcess(node).orElseThrow();
      process.pause();
      world.schedule(MILLISECONDS.toNanos(stallMillis), process::resume);
      world.schedule(
          MILLISECONDS.toNanos(periodMillis), () -> startStalls(node, stallMillis, periodMillis));
    }
  }

  /** Pauses {@code node} for a tenth of the time, in pauses of exponential length. */
  void startStolenTime(String node, long meanStallMillis) {
    SimulatedProcess process = world.findProcess(node).orElseThrow();
    long meanNanos = MILLISECONDS.toNanos(meanStallMillis);
    long stallNanos = (long) (world.getRandom().nextExponential() * meanNanos);
    long runNanos = (long) (world.getRandom().nextExponential() * 9 * meanNanos);
    process.pause();
    world.schedule(stallNanos, process::resume);
    world.schedule(stallNanos + runNanos + 1, () -> startStolenTime(node, meanStallMillis));
  }

  void stopStalls() {
    isStalling = false;
  }

  /** Sends one request each millisecond, to {@code loops} in turn. Each must be approved. */
  void offerTraffic(List<EdgeLoop> loops, int millis) {
    Histogram histogram = addedMillis;
    for (int index = 0; index < millis; index++) {
      long startNanos = world.getNowNanos();
      openCount++;
      loops
          .get(index % loops.size())
          .dispatcher
          .handleRequest(
              createRequest("/v1/payment_intents"),
              response -> {
                assertThat(response.getStatus()).isEqualTo(200);
                openCount--;
                histogram.recordValue(
                    NANOSECONDS.toMillis(world.getNowNanos() - startNanos)
                        - ModelGateway.LATENCY_MILLIS);
              });
      runFor(1);
    }
  }

  void offerTraffic(int millis) {
    offerTraffic(edgeLoops, millis);
  }

  /** Returns the share of the attempts since the latest reset that went to {@code gateway}. */
  double getShare(String gateway) {
    double count = 0;
    double totalCount = 0;
    for (Map.Entry<Link, Integer> entry : requestCounts.entrySet()) {
      count += entry.getKey().gateway().node().equals(gateway) ? entry.getValue() : 0;
      totalCount += entry.getValue();
    }
    return count / totalCount;
  }

  private static MerchantRequest createRequest(String path) {
    return new MerchantRequest(
        new MerchantRequest.Head("POST", path, "Bearer key", "key", null, null), new byte[0]);
  }

  static final class EdgeLoop implements EdgeDispatcher.Host {
    final EdgeDispatcher dispatcher;
    int closeCount;
    int handshakeDeficit;

    private EdgeLoop(SimulatedProcess process, int loopIndex) {
      dispatcher =
          new EdgeDispatcher(process, process.getNetwork(loopIndex), TOPOLOGY, 65_536, this);
    }

    boolean isReady() {
      List<MerchantResponse> responses = new ArrayList<>();
      dispatcher.handleRequest(createRequest("/ready"), responses::add);
      return responses.getFirst().getStatus() == 200;
    }

    @Override
    public boolean isStopping() {
      return false;
    }

    @Override
    public int getHandshakeDeficit() {
      return handshakeDeficit;
    }

    @Override
    public void closeConnections() {
      closeCount++;
    }

    @Override
    public void recordResponse(MerchantResponse response) {
      // The responses are recorded where the merchant receives them.
    }
  }
}
