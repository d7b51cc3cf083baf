package dev.lantern.gateway.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.proto.EdgeMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SlowEdgeTest {
  private final ModelIngress ingress = new ModelIngress();
  private final ModelIngress.EdgeLoop first = ingress.edgeLoops.getFirst();
  private final ModelIngress.EdgeLoop second = ingress.edgeLoops.getLast();

  @ParameterizedTest
  @CsvSource({
    "94, 100, 1700",
    "200, 400, 1300",
    "450, 900, 1500",
    "900, 1000, 2000",
    "300, 3000, 3450",
    "2000, 2100, 4300"
  })
  void sendsMerchantsAwayUntilItsStallsEnd(int stallMillis, int periodMillis, int detectionMillis) {
    ingress.startStalls("edge1", stallMillis, periodMillis);
    ingress.runFor(detectionMillis);
    assertThat(first.closeCount).isPositive();
    for (int count = 0; count < 100; count++) {
      assertThat(first.isReady()).isFalse();
      assertThat(second.isReady()).isTrue();
      ingress.runFor(310);
    }

    ingress.stopStalls();
    ingress.runFor(13_000);

    assertThat(first.isReady()).isTrue();
    assertThat(second.closeCount).isZero();
  }

  @Test
  void keepsItsMerchantsForAsLongAsATakeoversHandshakesAreOverdue() {
    ingress.gatewayLoops.values().forEach(loops -> loops.forEach(loop -> loop.adoptView(2, "a")));
    first.handshakeDeficit = 100;
    ingress.startStalls("edge1", 200, 400);
    ingress.runFor(40_000);
    assertThat(first.closeCount).isZero();

    first.handshakeDeficit = 0;
    ingress.runFor(12_000);
    assertThat(first.closeCount).isPositive();
  }

  @Test
  void sendsMerchantsAwayIfHandshakesStayOverdueLongAfterATakeover() {
    ingress.gatewayLoops.values().forEach(loops -> loops.forEach(loop -> loop.adoptView(2, "a")));
    first.handshakeDeficit = 100;
    ingress.startStalls("edge1", 200, 400);
    ingress.runFor(72_000);

    assertThat(first.closeCount).isPositive();
  }

  @Test
  void sendsMerchantsAwayDespiteOverdueHandshakesWithoutATakeover() {
    first.handshakeDeficit = 100;
    ingress.startStalls("edge1", 200, 400);
    ingress.runFor(1_300);

    assertThat(first.closeCount).isPositive();
  }

  @Test
  void stopsSendingMerchantsAwayAtATakeover() {
    ingress.startStalls("edge1", 200, 400);
    ingress.runFor(3_000);
    ingress.gatewayLoops.values().forEach(loops -> loops.forEach(loop -> loop.adoptView(2, "a")));
    ingress.runFor(1_000);
    int closeCount = first.closeCount;

    ingress.runFor(8_000);

    assertThat(first.isReady()).isTrue();
    assertThat(first.closeCount).isPositive().isEqualTo(closeCount);
  }

  @Test
  void keepsItsMerchantsAfterASingleStall() {
    ingress.startStalls("edge1", 3_000, 60_000);
    ingress.runFor(10_000);

    assertThat(first.closeCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300})
  void keepsItsMerchantsWhileTheOtherEdgeStallsAsMuch(int phaseMillis) {
    ingress.startStalls("edge1", 200, 400);
    ingress.runFor(phaseMillis);
    ingress.startStalls("edge2", 200, 400);
    ingress.runFor(20_000);

    assertThat(first.closeCount + second.closeCount).isZero();
  }

  /** An edge of release 0.3.0 sends no status, so it may be as slow, or stopping. */
  @Test
  void keepsItsMerchantsIfTheOtherEdgeReportsNoStatus() {
    ModelIngress mixedIngress =
        new ModelIngress(message ->
            message instanceof EdgeMessage sent
                ? sent.toBuilder().clearEdgeStatus().build()
                : message);
    mixedIngress.startStalls("edge1", 200, 400);
    mixedIngress.startStalls("edge2", 200, 400);
    mixedIngress.runFor(10_000);

    assertThat(mixedIngress.edgeLoops.getFirst().closeCount).isZero();
    assertThat(mixedIngress.edgeLoops.getFirst().isReady()).isTrue();
  }

  @Test
  void keepsItsMerchantsOnHostsThatStealATenthOfTheTime() {
    ingress.startStolenTime("edge1", 20);
    ingress.startStolenTime("edge2", 20);
    ingress.runFor(600_000);

    assertThat(first.closeCount + second.closeCount).isZero();
  }

  @Test
  void isReadyAgainOnceTheOtherEdgeIsLost() {
    ingress.startStalls("edge1", 200, 400);
    ingress.runFor(3_000);
    assertThat(first.isReady()).isFalse();

    ingress.world.findProcess("edge2").orElseThrow().kill();
    ingress.runFor(3_000);

    assertThat(first.isReady()).isTrue();
  }
}
