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

    runTick(20, shard, otherShard);
    runTick(20, shard, otherShard);

    assertThat(shard.remoteTimes).hasSize(40);
    assertThat(shard.localTimes).hasSizeBetween(5, 6).isEqualTo(otherShard.localTimes);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 61})
  void delaysTheRemotePartOnlyAfterABusyTick(int roundTripMillis) {
    Shard shard = new Shard(roundTripMillis);
    runTick(RoundTimer.BUSY_REQUEST_COUNT, shard);
    shard.remoteTimes.clear();

    runTick(20, shard);
    assertThat(shard.remoteTimes).hasSizeBetween(11, 12);

    world.runFor(MILLISECONDS.toNanos(5));
    shard.remoteTimes.clear();
    runTick(20, shard);
    assertThat(shard.remoteTimes).hasSize(20);
  }

  @Test
  void boundsTheDelaysAfterAnOutageWasMeasuredAsTheRoundTrip() {
    Shard shard = new Shard(60_000);
    runTick(RoundTimer.BUSY_REQUEST_COUNT, shard);
    world.runFor(MILLISECONDS.toNanos(20));
    shard.remoteTimes.clear();
    shard.localTimes.clear();

    shard.timer.requestRound();

    world.runFor(MILLISECONDS.toNanos(5));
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
