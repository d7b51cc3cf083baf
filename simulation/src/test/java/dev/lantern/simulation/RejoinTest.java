package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When a restarted store that acknowledges late returns to the in-sync sets. */
class RejoinTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
  private final Machine store = fixture.findStore(Location.B);

  RejoinTest() {
    store.kill();
    fixture.runFor(Duration.ofSeconds(3));
    store.start();
  }

  @Test
  void joinsOnceItAcknowledgesPromptly() {
    runWithStalls(Duration.ofSeconds(10));
    assertThat(fixture.isInAnySet(store)).isFalse();

    fixture.waitUntil("it joins", fixture.cluster::isFullyRedundant, Duration.ofSeconds(2));
  }

  @Test
  void joinsAfterTheLongestDelayIfItStaysLate() {
    runWithStalls(Duration.ofSeconds(19));

    assertThat(fixture.cluster.isFullyRedundant()).isTrue();
  }

  /** The store stalls for 300 ms in every 500, which is within the failure timeout. */
  private void runWithStalls(Duration duration) {
    for (long stepIndex = 0; stepIndex < duration.toMillis() / 100; stepIndex++) {
      store.setPaused(stepIndex % 5 < 3);
      fixture.submitPayment();
      fixture.runFor(Duration.ofMillis(100));
    }
  }
}
