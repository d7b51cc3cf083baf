package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import org.junit.jupiter.api.Test;

final class SystemShardTest {
  private final SimulatedShards cluster = new SimulatedShards(1);

  @Test
  void assignsNoMerchantNumberAgainAfterLosingEntries() {
    int lostNumber = createMerchant("lost");

    cluster.loseSystemShard();

    assertThat(createMerchant("new")).isGreaterThan(lostNumber);
  }

  private int createMerchant(String name) {
    MerchantCommand.Builder command = MerchantCommand.newBuilder().setOperationId(name);
    command.getCreateBuilder().setIsLastChunk(true).addMerchantsBuilder().setName(name);
    return cluster
        .callLeader(Topology.SYSTEM_SHARD, command.build(), ChunkResult.getDefaultInstance())
        .getMerchants(0)
        .getNumber();
  }
}
