package dev.lantern.sandbox.acquirer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AcquirerModelTest {
  @ParameterizedTest
  @CsvSource({"A,431", "B,659", "C,844", "D,1034", "E,1213", "F,1496"})
  void drawsLatenciesWithDocumentedMean(AcquirerModel model, double expectedMeanMs) {
    SplittableRandom random = new SplittableRandom(1);

    IntSummaryStatistics latencies =
        IntStream.generate(() -> model.drawLatencyMs(random)).limit(100_000).summaryStatistics();

    assertThat(latencies.getAverage()).isCloseTo(expectedMeanMs, withinPercentage(1));
    assertThat(latencies.getMin()).isGreaterThanOrEqualTo(200);
    assertThat(latencies.getMax()).isLessThanOrEqualTo(2_000);
  }

  @Test
  void declinesFivePercentOfOtherCards() {
    long declineCount =
        LongStream.range(0, 100_000)
            .filter(reference -> Issuer.findDecline("4111111111111111", reference) != null)
            .count();

    assertThat(declineCount).isBetween(4_700L, 5_300L);
  }
}
