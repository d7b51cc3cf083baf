package dev.lantern.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelProfiles;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultHistoryTest {
  @ParameterizedTest
  @CsvSource({
    "115, 130, 140, 15", // The fault precedes a settlement at the deadline.
    "115, 130, 110, 40", // The fault follows an early close.
    "105, 130, 110, 30" // The fault lasts beyond an early close.
  })
  void countsOnlyFaultsBeforeTheSettlement(
      long faultStartMs, long faultEndMs, long settledAtMs, long expectedMs) {
    Random random = new Random(1);
    var acquirer = new ModelAcquirer(ModelProfiles.drawProfile("x", random), random, () -> 0);
    FaultHistory history = new FaultHistory();
    history.addDisruption(faultStartMs, faultEndMs);
    history.addOutage(acquirer, faultStartMs, faultEndMs);

    assertThat(
            history.findLongestFaultFreeMs(acquirer, List.of(faultStartMs), 100, 140, settledAtMs))
        .isEqualTo(expectedMs);
  }
}
