package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalBatchTimerTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("store");
  private final List<Long> runTimes = new ArrayList<>();
  private final LocalBatchTimer timer = createTimer(runTimes);

  @Test
  void runsAtOnceWhenTheRoundTripLeavesNoSlack() {
    timer.requestRun(0);
    timer.requestRun(MILLISECONDS.toNanos(10));

    assertThat(runTimes).hasSize(2);
  }

  @Test
  void runsTheShardsOfANodeAtTheSameTimes() {
    List<Long> otherRunTimes = new ArrayList<>();
    LocalBatchTimer otherTimer = createTimer(otherRunTimes);

    for (int millis = 0; millis < 100; millis++) {
      timer.requestRun(MILLISECONDS.toNanos(61));
      otherTimer.requestRun(MILLISECONDS.toNanos(68));
      world.runFor(MILLISECONDS.toNanos(1));
    }

    assertThat(runTimes).hasSizeBetween(11, 12).isEqualTo(otherRunTimes);
  }

  @Test
  void boundsTheDelayAfterAnOutageWasMeasuredAsTheRoundTrip() {
    timer.requestRun(MILLISECONDS.toNanos(60_000));
    world.runFor(MILLISECONDS.toNanos(9));

    assertThat(runTimes).hasSize(1);
  }

  private LocalBatchTimer createTimer(List<Long> times) {
    return new LocalBatchTimer(process, () -> times.add(world.getNowNanos()));
  }
}
