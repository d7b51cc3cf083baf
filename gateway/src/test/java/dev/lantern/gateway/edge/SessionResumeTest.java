package dev.lantern.gateway.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.proto.EdgeMessage;
import java.util.List;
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
