package dev.lantern.acquirer.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RequestLimitTest {
  private final RequestLimit limit = new RequestLimit();

  @Test
  void learnsNothingFromADrainingServer() {
    limit.recordGoAway(1, 5);
    limit.recordGoAway(1, 5);

    assertThat(limit.isReached(1_000)).isFalse();
  }

  @Test
  void keepsALimitOnlyWhileTheServerEndsConnectionsThere() {
    limit.recordGoAway(250, 252);
    limit.recordGoAway(250, 252);
    for (int connection = 0; connection < 10; connection++) {
      limit.recordRequest(250);
      limit.recordGoAway(250, 250);
    }
    assertThat(limit.isReached(250)).isTrue();

    for (int connection = 0; connection < 4; connection++) {
      limit.recordRequest(250);
    }

    assertThat(limit.isReached(250)).isFalse();
  }
}
