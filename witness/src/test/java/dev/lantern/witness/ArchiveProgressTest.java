package dev.lantern.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArchiveProgressTest {
  @ParameterizedTest
  @CsvSource({"0, true, true", "0, false, false", "16, true, false"})
  void countsOnlyAContinuousArchiverWithARecentArchiveAsRunning(
      long ageSeconds, boolean isContinuous, boolean isRunning) {
    ArchiveProgress progress = new ArchiveProgress();

    progress.recordAge(Duration.ofSeconds(ageSeconds), isContinuous);

    assertThat(progress.isArchiverRunning()).isEqualTo(isRunning);
  }
}
