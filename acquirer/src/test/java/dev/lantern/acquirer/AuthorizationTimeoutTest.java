package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AuthorizationTimeoutTest {
  private final AuthorizationTimeout timeout =
      new AuthorizationTimeout(SimulatedSite.PROFILES.getFirst(), 0);

  @ParameterizedTest
  @CsvSource({"2000,100,3000", "3500,2,3000", "3500,3,4500", "30000,3,7000"})
  void followsSlowResponsesUpToTheShardsDeadline(long latencyMs, int count, long expectedMs) {
    recordResponses(latencyMs, count);

    assertThat(timeout.getTimeoutNanos(0)).isEqualTo(MILLISECONDS.toNanos(expectedMs));
  }

  @Test
  void returnsToTheProfilesTimeout() {
    recordResponses(4_000, 3);

    assertThat(timeout.getTimeoutNanos(SECONDS.toNanos(19))).isEqualTo(SECONDS.toNanos(5));
    assertThat(timeout.getTimeoutNanos(SECONDS.toNanos(20))).isEqualTo(SECONDS.toNanos(3));
  }

  private void recordResponses(long latencyMs, int count) {
    for (int index = 0; index < count; index++) {
      timeout.recordResponse(MILLISECONDS.toNanos(latencyMs), 0);
    }
  }
}
