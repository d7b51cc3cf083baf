package dev.lantern.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureSettingsTest {
  @ParameterizedTest
  @ValueSource(strings = {"600d", "600D", " 600 days ", "14400h"})
  void readsEachSpellingOfADuration(String text) {
    assertThat(new ErasureSettings(null, null, null, text).findRetention())
        .contains(Duration.ofDays(600));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "600", "0d", "-600d", "7y", "18 months"})
  void refusesADurationWithoutAKnownUnit(String text) {
    assertThatThrownBy(() -> new ErasureSettings(null, null, null, text))
        .hasMessageContaining("retention must be a positive number and d, h, m or s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"549d", "84m"})
  void refusesAShortRetentionOutsideASandbox(String text) {
    assertThatThrownBy(new ErasureSettings(null, null, null, text)::requireLiveMinimums)
        .hasMessageContaining("erasure.retention must be at least 550d");
  }
}
