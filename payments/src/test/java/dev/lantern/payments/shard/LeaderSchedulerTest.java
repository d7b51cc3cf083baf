package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.shard.MissingSegmentException;
import org.junit.jupiter.api.Test;

class LeaderSchedulerTest {
  private final SimulatedShards cluster = new SimulatedShards(1);

  @Test
  void endsOnlyTheTermIfATimerReadsADamagedSegment() {
    TestShardGroup shard = cluster.shards.getFirst();
    long term = shard.getConfiguration().getTerm();

    shard
        .getSettlement()
        .getLeader()
        .getScheduler()
        .schedule(
            0,
            () -> {
              throw new MissingSegmentException(32);
            });
    cluster.runForSeconds(1);

    assertThat(shard.getConfiguration().getTerm()).isEqualTo(term + 1);
    assertThat(
            cluster
                .completeOperation(SimulatedShards.createSale("sale", 100))
                .getOperation()
                .getOutcome())
        .isEqualTo(Outcome.APPROVED);
  }
}
