package dev.lantern.gateway.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.proto.EdgeMessage;
import dev.lantern.gateway.proto.GatewayMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SessionResumeTest {
  @ParameterizedTest
  @ValueSource(ints = {700, 1_500, 4_000})
  void resumesWithoutAReplayAfterEveryServingGatewayPaused(int pauseMillis) {
    ModelIngress ingress = new ModelIngress();

    sendRequestsAroundPause(ingress, pauseMillis);

    assertThat(countStartedRequests(ingress)).isEqualTo(200);
    assertThat(countReplays(ingress)).isZero();
  }

  /** An edge of release 0.3.0 sends no confirmation, so the gateway must not wait for one. */
  @Test
  void breaksTheSilentSessionOfAnEdgeThatCannotResume() {
    ModelIngress ingress =
        new ModelIngress(message ->
            message instanceof EdgeMessage sent
                ? sent.toBuilder().clearReceivedCount().build()
                : message);

    sendRequestsAroundPause(ingress, 1_500);

    assertThat(countReplays(ingress)).isPositive();
  }

  @Test
  void repeatsADeadGatewaysRequestsAtOnceAlthoughItsPeerIsSlow() {
    ModelIngress ingress = new ModelIngress();
    ingress.offerTraffic(100);
    long lostCount = Math.round(100 * ingress.getShare("a1"));
    ingress.world.setLinkModel((_, _, _) -> new long[] {TimeUnit.MILLISECONDS.toNanos(140)});
    ingress.world.findProcess("a1").orElseThrow().kill();
    // The detection takes 0.6 s, and the round trip 0.28 s.
    ingress.runFor(1_100 + ModelGateway.LATENCY_MILLIS);

    assertThat(countReplays(ingress)).isEqualTo(lostCount).isBetween(45L, 55L);
    assertThat(ingress.openCount).isZero();
  }

  @Test
  void servesAndReleasesThroughAGatewayThatGrantsNoCredits() {
    ModelIngress ingress =
        new ModelIngress(message ->
            message instanceof GatewayMessage sent
                ? sent.toBuilder().clearCreditCount().build()
                : message);
    ingress.world.findProcess("a1").orElseThrow().kill();
    ingress.offerTraffic(2_000);
    ingress.runFor(ModelGateway.LATENCY_MILLIS + 100);

    assertThat(ingress.openCount).isZero();
  }

  private static void sendRequestsAroundPause(ModelIngress ingress, int pauseMillis) {
    ingress.offerTraffic(100);
    ingress.startStalls("a1", pauseMillis, 60_000);
    ingress.startStalls("a2", pauseMillis, 60_000);
    ingress.offerTraffic(100);
    ingress.runFor(pauseMillis + ModelGateway.LATENCY_MILLIS + 200);
    assertThat(ingress.openCount).isZero();
  }

  private static int countStartedRequests(ModelIngress ingress) {
    return ingress.gatewayLoops.values().stream()
        .flatMap(List::stream)
        .mapToInt(loop -> loop.requests.size())
        .sum();
  }

  private static long countReplays(ModelIngress ingress) {
    return ingress.edgeLoops.stream()
        .mapToLong(loop -> loop.dispatcher.getStatistics().replayCount())
        .sum();
  }
}
