package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class EchoMonitorTest {
  private final EchoMonitor monitor = new EchoMonitor();
  private long nowNanos;

  @Test
  void measuresFromTheOldestUnansweredEcho() {
    monitor.recordEcho(nowNanos);
    assertThat(isOverdueAfter(25)).isFalse();
    monitor.recordEcho(nowNanos);
    assertThat(isOverdueAfter(1)).isTrue();

    monitor.recordResponse(nowNanos);
    assertThat(isOverdueAfter(1_000)).isFalse();
  }

  @Test
  void adaptsToADistantAcquirer() {
    for (int index = 0; index < 100; index++) {
      exchangeEcho(200);
    }

    monitor.recordEcho(nowNanos);
    assertThat(isOverdueAfter(215)).isFalse();
    assertThat(isOverdueAfter(11)).isTrue();
  }

  @Test
  void keepsItsTimeoutAfterAnOutage() {
    exchangeEcho(30_000);

    monitor.recordEcho(nowNanos);
    assertThat(isOverdueAfter(29)).isTrue();
  }

  private void exchangeEcho(long roundTripMs) {
    monitor.recordEcho(nowNanos);
    nowNanos += MILLISECONDS.toNanos(roundTripMs);
    monitor.recordResponse(nowNanos);
  }

  private boolean isOverdueAfter(long delayMs) {
    nowNanos += MILLISECONDS.toNanos(delayMs);
    return monitor.isOverdue(nowNanos);
  }
}
