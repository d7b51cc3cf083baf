package dev.lantern.replication.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.proto.Stall;
import dev.lantern.replication.proto.StallCause;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("node");
  private final ResponseDelay responseDelay = new ResponseDelay();
  private long writeStartNanos = Long.MAX_VALUE;
  private final StallMonitor monitor =
      new StallMonitor(
          process,
          () -> Math.max(0, world.getNowNanos() - writeStartNanos),
          () -> responseDelay.getExcessNanos(world.getNowNanos()));

  @Test
  void ignoresAProcessThatHasJustStarted() {
    runFor(1000);
    pauseFor(500);

    assertThat(monitor.listRecentStalls()).isEmpty();
  }

  @Test
  void reportsAPauseForOneSecond() {
    runFor(6000);
    pauseFor(300);

    requireOneStall(StallCause.STALL_CAUSE_SCHEDULING, 280);
    runFor(1100);
    assertThat(monitor.listRecentStalls()).isEmpty();
  }

  @Test
  void reportsAPauseBeforeItsOwnTimerHasRun() {
    runFor(6000);
    process.pause();
    runFor(300);

    requireOneStall(StallCause.STALL_CAUSE_SCHEDULING, 280);
    process.resume();
    requireOneStall(StallCause.STALL_CAUSE_SCHEDULING, 280);
  }

  @Test
  void leavesOutTheGarbageCollectorsPauses() {
    runFor(6000);
    process.addCollectionPauseNanos(TimeUnit.MILLISECONDS.toNanos(300));
    pauseFor(300);
    runFor(100);
    pauseFor(100);

    requireOneStall(StallCause.STALL_CAUSE_SCHEDULING, 80);
  }

  @Test
  void countsEachOverdueWriteAsOneStall() {
    runFor(6000);
    for (int count = 0; count < 2; count++) {
      writeStartNanos = world.getNowNanos();
      runFor(300);
    }

    assertThat(monitor.listRecentStalls())
        .hasSize(2)
        .allMatch(stall -> stall.getCause() == StallCause.STALL_CAUSE_DISK)
        .allMatch(stall -> stall.getDurationMillis() == 220);
  }

  @Test
  void measuresAResponseAgainstTheUsualRoundTrip() {
    runFor(6000);
    for (int count = 0; count < 3; count++) {
      responseDelay.recordReport(world.getNowNanos());
      long sentNanos = world.getNowNanos();
      runFor(count < 2 ? 200 : 510);
      responseDelay.recordResponse(sentNanos, world.getNowNanos());
    }

    requireOneStall(StallCause.STALL_CAUSE_NETWORK, 220);
  }

  private void requireOneStall(StallCause cause, long durationMillis) {
    assertThat(monitor.listRecentStalls())
        .containsExactly(
            Stall.newBuilder()
                .setNumber(1)
                .setCause(cause)
                .setDurationMillis(durationMillis)
                .build());
  }

  private void pauseFor(long durationMillis) {
    process.pause();
    runFor(durationMillis);
    process.resume();
  }

  private void runFor(long durationMillis) {
    world.runFor(TimeUnit.MILLISECONDS.toNanos(durationMillis));
  }
}
