package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundTimerTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("store");

  private final class Shard {
    private final List<Long> remoteTimes = new ArrayList<>();
    private final List<Long> localTimes = new ArrayList<>();
    private final RoundTimer timer;

    private Shard(long roundTripMillis) {
      timer =
          new RoundTimer(
              process,
              () -> MILLISECONDS.toNanos(roundTripMillis),
              () -> remoteTimes.add(world.getNowNanos()),
              () -> localTimes.add(world.getNowNanos()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void delaysNothingWhenTheRoundTripLeavesNoSlack(int roundTripMillis) {
    Shard shard = new Shard(roundTripMillis);

    runTick(500, shard);
    runTick(500, shard);

    assertThat(shard.remoteTimes).hasSize(1_000).isEqualTo(shard.localTimes);
  }

  @Test
  void runsTheLocalPartsOfANodeAtTheSameTimes() {
    Shard shard = new Shard(61);
    Shard otherShard = new Shard(68);

    runTick(50, shard, otherShard);
    runTick(50, shard, otherShard);

    assertThat(shard.remoteTimes).hasSize(100);
    assertThat(shard.localTimes).hasSizeBetween(5, 6).isEqualTo(otherShard.localTimes);
  }

  @Test
  void delaysTheRemotePartOnlyAfterABusyTick() {
    Shard shard = new Shard(61);
    runTick(RoundTimer.BUSY_REQUEST_COUNT, shard);
    shard.remoteTimes.clear();

    runTick(100, shard);
    assertThat(shard.remoteTimes).hasSizeBetween(23, 24);

    world.runFor(MILLISECONDS.toNanos(3));
    shard.remoteTimes.clear();
    runTick(100, shard);
    assertThat(shard.remoteTimes).hasSize(100);
  }

  @Test
  void doublesTheRemotePeriodAfterAVeryBusyTick() {
    Shard shard = new Shard(61);
    runTick(RoundTimer.VERY_BUSY_REQUEST_COUNT, shard);
    shard.remoteTimes.clear();

    runTick(100, shard);

    assertThat(shard.remoteTimes).hasSizeBetween(11, 12);
  }

  @Test
  void boundsTheDelaysAfterAnOutageWasMeasuredAsTheRoundTrip() {
    Shard shard = new Shard(60_000);
    runTick(RoundTimer.BUSY_REQUEST_COUNT, shard);
    world.runFor(MILLISECONDS.toNanos(20));
    shard.remoteTimes.clear();
    shard.localTimes.clear();

    shard.timer.requestRound();

    world.runFor(MILLISECONDS.toNanos(3));
    assertThat(shard.remoteTimes).hasSize(1);
    world.runFor(MILLISECONDS.toNanos(17));
    assertThat(shard.localTimes).hasSize(1);
  }

  /** Spreads {@code requestCount} requests for each shard over one tick. */
  private void runTick(int requestCount, Shard... shards) {
    for (int index = 0; index < requestCount; index++) {
      List.of(shards).forEach(shard -> shard.timer.requestRound());
      world.runFor(MICROSECONDS.toNanos(1_000 * ReplicationSettings.TICK_MILLIS / requestCount));
    }
    List.of(shards).forEach(shard -> shard.timer.handleTick());
  }
}
