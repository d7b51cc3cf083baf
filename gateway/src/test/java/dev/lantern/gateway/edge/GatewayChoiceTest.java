package dev.lantern.gateway.edge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GatewayChoiceTest {
  private final ModelIngress ingress = new ModelIngress();

  @Test
  void sendsAnEdgeLoopsRequestsToItsOwnGatewayLoopsOnly() {
    ingress.offerTraffic(3_000);
    ingress.resetMeasurements();
    ingress.offerTraffic(4_000);

    // Of 16 links to the active site.
    assertThat(ingress.requestCounts).hasSize(4);
    assertThat(ingress.getShare("a1")).isEqualTo(0.5);
  }

  @Test
  void spreadsTheRequestsOfOneBusyEdgeLoop() {
    ingress.offerTraffic(List.of(ingress.edgeLoops.getFirst()), 5_000);

    assertThat(ingress.requestCounts).hasSize(4);
    assertThat(ingress.getShare("a1")).isBetween(0.5, 0.6);
  }

  @Test
  void probesEachIdleGatewayFromOneLoopOfAnEdge() {
    ingress.resetMeasurements();
    ingress.runFor(10_000);

    // 8 pairs of processes 20 times a second, and the other 24 sessions twice.
    assertThat(ingress.probeCount).isEqualTo(10 * (8 * 20 + 24 * 2));
  }

  @ParameterizedTest
  @CsvSource({"a1, 0", "a2, 130", "b1, 260", "b2, 390"})
  void reportsALostGatewayWithin250Millis(String gateway, int phaseMillis) {
    ingress.runFor(phaseMillis);
    assertThat(listReachableGateways()).hasSize(4);

    ingress.world.findProcess(gateway).orElseThrow().kill();
    ingress.runFor(15 + 250);

    assertThat(listReachableGateways()).hasSize(3).doesNotContain(gateway);
  }

  @ParameterizedTest
  @CsvSource({
    "50, 55",
    "70, 130",
    "94, 100",
    "150, 700",
    "200, 400",
    "300, 1500",
    "450, 900",
    "900, 1000",
    "2000, 2100",
    "2000, 4000"
  })
  void avoidsAGatewayThatStallsFromTheThirdSecond(int stallMillis, int periodMillis) {
    ingress.offerTraffic(2_000);
    ingress.startStalls("a1", stallMillis, periodMillis);
    ingress.offerTraffic(2_000);
    ingress.resetMeasurements();
    ingress.offerTraffic(30_000);
    ingress.runFor(5_000);

    assertThat(ingress.openCount).isZero();
    assertThat(ingress.addedMillis.getValueAtPercentile(99)).isEqualTo(30);
  }

  @Test
  void returnsRequestsGraduallyToARecoveredGateway() {
    ingress.startStalls("a1", 200, 400);
    ingress.offerTraffic(5_000);
    ingress.stopStalls();
    ingress.offerTraffic(2_500);
    ingress.resetMeasurements();
    ingress.offerTraffic(1_500);
    assertThat(ingress.getShare("a1")).isBetween(0.02, 0.35);

    ingress.offerTraffic(3_000);
    ingress.resetMeasurements();
    ingress.offerTraffic(2_000);
    assertThat(ingress.getShare("a1")).isEqualTo(0.5);
  }

  @ParameterizedTest
  @CsvSource({"400, 65, 0, 0.03", "400, 400, 0.49, 0.51"})
  void avoidsAGatewayOnlyIfItsIntentsAloneAreSlow(
      int firstMillis, int secondMillis, double minShare, double maxShare) {
    setIntentLatency("a1", firstMillis);
    setIntentLatency("a2", secondMillis);
    ingress.offerTraffic(2_000);
    ingress.resetMeasurements();
    ingress.offerTraffic(10_000);

    assertThat(ingress.getShare("a1")).isBetween(minShare, maxShare);
  }

  @Test
  void boundsTheReplaysWhileBothGatewaysStallInTurn() {
    ingress.startStalls("a1", 900, 1_400);
    ingress.offerTraffic(700);
    ingress.startStalls("a2", 900, 1_400);
    ingress.resetMeasurements();
    ingress.offerTraffic(30_000);
    ingress.runFor(5_000);

    assertThat(ingress.openCount).isZero();
    assertThat(ingress.getShare("a1")).isBetween(0.4, 0.6);
    assertThat(ingress.requestCounts.values().stream().mapToInt(Integer::intValue).sum())
        .isLessThan(30_000 * 13 / 10);
  }

  private void setIntentLatency(String gateway, long millis) {
    ingress
        .gatewayLoops
        .getOrDefault(gateway, List.of())
        .forEach(loop -> loop.intentLatencyNanos = MILLISECONDS.toNanos(millis));
  }

  private List<String> listReachableGateways() {
    return ingress.edgeLoops.stream()
        .limit(ModelIngress.LOOP_COUNT)
        .flatMap(loop -> loop.dispatcher.getStatistics().reachableGateways().stream())
        .distinct()
        .toList();
  }
}
