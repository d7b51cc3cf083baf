package dev.lantern.gateway.edge;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.proto.EdgeMessage;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One edge loop before one gateway loop that reads 2,000 requests a second from its socket. */
final class EdgeOverloadTest implements EdgeDispatcher.Host {
  private static final int CAPACITY = 2_000;
  private static final int MAX_REQUEST_COUNT = 65_536;
  private static final long READ_NANOS = MICROSECONDS.toNanos(500);
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(15);
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("edge", Role.EDGE, Location.THIRD, 1),
              new Topology.Node("a1", Role.GATEWAY, Location.A, 1)),
          1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess edgeProcess = world.startProcess("edge");
  private final EdgeDispatcher edge =
      new EdgeDispatcher(edgeProcess, edgeProcess.getNetwork(1), TOPOLOGY, MAX_REQUEST_COUNT, this);
  private final ModelGateway gateway = new ModelGateway(world.startProcess("a1"));
  private final Histogram smallAddedMillis = new Histogram(3);
  private final List<Integer> smallStatuses = new ArrayList<>();
  private final List<Integer> heavyStatuses = new ArrayList<>();
  private long readEndNanos;
  private int connectionCount = 1;

  EdgeOverloadTest() {
    world.setLinkModel((_, _, message) -> {
      if (!(message instanceof EdgeMessage sent)) {
        return new long[] {DELAY_NANOS};
      }
      readEndNanos =
          Math.max(readEndNanos, world.getNowNanos()) + (sent.hasRequest() ? READ_NANOS : 1);
      return new long[] {DELAY_NANOS + readEndNanos - world.getNowNanos()};
    });
    gateway.setServing(true);
    world.runFor(MILLISECONDS.toNanos(3_000));
  }

  @Test
  void shedsOnlyTheHeavyMerchantAtThreeTimesTheCapacity() {
    offerTraffic(3 * CAPACITY, 20);
    smallAddedMillis.reset();
    gateway.requests.clear();
    offerTraffic(3 * CAPACITY, 10);

    assertThat(gateway.requests).hasSizeGreaterThan(9 * CAPACITY);
    assertThat(smallStatuses).containsOnly(200);
    assertThat(heavyStatuses).containsOnly(200, 429);
    // The session's window alone holds a second of this gateway's work.
    assertThat(smallAddedMillis.getValueAtPercentile(99)).isLessThan(1_200);
  }

  /** HTTP/1.1 has a connection for each open request. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12, Integer.MAX_VALUE})
  void shedsOnlyTheHeavyMerchantWhenItsRequestsWouldFillTheMemoryBudget(int connectionCount) {
    this.connectionCount = connectionCount;
    offerTraffic(6 * CAPACITY, 20);

    assertThat(smallStatuses).hasSizeGreaterThan(10 * CAPACITY).containsOnly(200);
    assertThat(heavyStatuses).containsOnly(200, 429);
  }

  /** The edge avoids a gateway after 250 ms of silence, and restarts the session after 600. */
  @ParameterizedTest
  @ValueSource(ints = {550, 800, 1_200})
  void keepsTheFairOrderThroughAPauseOfTheSaturatedGateway(int pauseMillis) {
    offerTraffic(3 * CAPACITY, 12);
    gateway.process.pause();
    readEndNanos += MILLISECONDS.toNanos(pauseMillis);
    world.schedule(MILLISECONDS.toNanos(pauseMillis), gateway.process::resume);
    offerTraffic(3 * CAPACITY, 25);

    assertThat(smallStatuses).hasSizeGreaterThan(10 * CAPACITY).containsOnly(200);
    // A restarted session repeats its 3,000 attempts in flight ahead of the queue.
    assertThat(smallAddedMillis.getValueAtPercentile(99)).isLessThan(7_000);
  }

  @Test
  void releasesTheQueuedRequestsAtTheGrantedPaceInANewEpoch() {
    offerTraffic(3 * CAPACITY, 2);
    gateway.setServing(false);
    world.runFor(MILLISECONDS.toNanos(2_000));
    gateway.requests.clear();
    gateway.adoptView(2, "a", "a1");
    gateway.setServing(true);
    world.runFor(MILLISECONDS.toNanos(40));

    // These are the credits of a cold gateway, less one for a probe.
    assertThat(readEndNanos - world.getNowNanos()).isBetween(200 * READ_NANOS, 256 * READ_NANOS);
  }

  @Test
  void refusesNothingInABurstThatTheGatewayServesWithinSeconds() {
    offerTraffic(3 * CAPACITY, 2);
    offerTraffic(CAPACITY / 4, 10);

    assertThat(heavyStatuses).hasSizeGreaterThan(5 * CAPACITY).containsOnly(200);
  }

  @Test
  void holdsTheQueuedRequestsWhileNoGatewayServes() {
    offerTraffic(3 * CAPACITY, 2);
    gateway.setServing(false);
    world.runFor(MILLISECONDS.toNanos(12_000));
    gateway.setServing(true);
    world.runFor(MILLISECONDS.toNanos(12_000));

    assertThat(heavyStatuses.size() + smallStatuses.size()).isEqualTo(6 * CAPACITY);
    assertThat(heavyStatuses).containsOnly(200);
  }

  @Override
  public boolean isStopping() {
    return false;
  }

  @Override
  public void closeConnections() {
    throw new AssertionError("The edge is never cut off");
  }

  @Override
  public void recordResponse(MerchantResponse response) {
    // The responses are recorded where the merchant receives them.
  }

  /** One request in ten comes from one of 1,000 small merchants. */
  private void offerTraffic(int rate, int seconds) {
    for (int index = 0; index < rate * seconds; index++) {
      boolean isSmall = index % 10 == 0;
      String authorization = "Bearer " + (isSmall ? index / 10 % 1_000 : "heavy");
      MerchantRequest.Head head =
          new MerchantRequest.Head(
              "POST", "/v1/refunds", authorization, "key", null, null, null, null);
      long endNanos = world.getNowNanos() + MILLISECONDS.toNanos(ModelGateway.LATENCY_MILLIS);
      edge.handleRequest(
          new MerchantRequest(head, new byte[0], index % connectionCount, () -> false),
          response -> {
            (isSmall ? smallStatuses : heavyStatuses).add(response.getStatus());
            if (isSmall && response.getStatus() == 200) {
              smallAddedMillis.recordValue((world.getNowNanos() - endNanos) / 1_000_000);
            }
          });
      world.runFor(1_000_000_000L / rate);
    }
  }
}
