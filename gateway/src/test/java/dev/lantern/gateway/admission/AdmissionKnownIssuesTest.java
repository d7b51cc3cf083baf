package dev.lantern.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admission.SimulatedTraffic.Figures;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits of {@link AdmissionControllerTest} at their original values, which are missed. */
final class AdmissionKnownIssuesTest {
  private final SimulatedTraffic traffic = new SimulatedTraffic(4);

  AdmissionKnownIssuesTest() {
    traffic.offerTraffic(0.5, 0, 2);
  }

  @Test
  @ExpectedToFail("5.5: overload delays small merchants")
  void servesSmallMerchantsWithin130MillisDuringAFlashSale() {
    assertThat(measureOverload(0.5, 1.5).smallLatencyMillis.getValueAtPercentile(99))
        .isLessThan(130);
  }

  @Test
  @ExpectedToFail("5.5: overload delays small merchants")
  void servesSmallMerchantsWithin200MillisJustAboveTheCapacity() {
    assertThat(measureOverload(1.2, 0).smallLatencyMillis.getValueAtPercentile(99)).isLessThan(200);
  }

  @Test
  @ExpectedToFail("5.5: overload refuses small merchants")
  void givesSmallMerchantsUnder2PercentOfTheRefusalsAtTwiceTheCapacity() {
    Figures figures = measureOverload(2, 0);

    assertThat(figures.smallRefusedCount).isLessThan(figures.refusedCount / 50);
  }

  @Test
  @ExpectedToFail("5.6: refusals outlast an overload")
  void stopsRefusingTwoSecondsAfterAnOverload() {
    traffic.offerTraffic(2, 0, 10);
    traffic.offerTraffic(0.8, 0, 2);

    assertThat(traffic.offerTraffic(0.8, 0, 10).refusedCount).isZero();
  }

  private Figures measureOverload(double zipfLoad, double flashSaleLoad) {
    traffic.offerTraffic(zipfLoad, flashSaleLoad, 8);
    return traffic.offerTraffic(zipfLoad, flashSaleLoad, 15);
  }
}
