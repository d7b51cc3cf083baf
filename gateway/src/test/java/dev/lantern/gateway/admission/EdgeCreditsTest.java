package dev.lantern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

final class EdgeCreditsTest {
  private static final int SESSION_COUNT = 32;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("gateway");
  private final EdgeCredits credits = new EdgeCredits(process, () -> 0);
  private final EdgeCredits.Usage usage = new EdgeCredits.Usage();

  @Test
  void raisesTheCreditsOfALoopThatIsIdleBetweenLongBursts() {
    credits.setSessionCount(SESSION_COUNT);
    int restCount = credits.getCount();

    serveBursts(/* busyMillis= */ 60, /* idleMillis= */ 60);

    assertThat(credits.getCount()).isGreaterThan(2 * restCount);
  }

  @Test
  void lowersTheCreditsOfALoopThatIsNeverIdle() {
    credits.setSessionCount(SESSION_COUNT);
    int restCount = credits.getCount();

    serveBursts(/* busyMillis= */ 60, /* idleMillis= */ 1);

    assertThat(credits.getCount()).isLessThan(restCount / 2);
  }

  /** In each burst, a session uses all of its credits. */
  private void serveBursts(long busyMillis, long idleMillis) {
    for (int burstIndex = 0; burstIndex < 20; burstIndex++) {
      for (int count = credits.getCount(); count > 0; count--) {
        credits.recordRequest(usage);
      }
      process.pause();
      world.runFor(MILLISECONDS.toNanos(busyMillis));
      process.resume();
      world.runFor(MILLISECONDS.toNanos(idleMillis));
    }
  }
}
