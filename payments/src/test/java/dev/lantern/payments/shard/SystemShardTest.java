package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SystemShardTest {
  private final SimulatedShards cluster = new SimulatedShards(1);

  @Test
  void assignsNoMerchantNumberAgainAfterLosingEntries() {
    int lostNumber = createMerchant("lost");

    cluster.loseSystemShard();

    assertThat(createMerchant("new")).isGreaterThan(lostNumber);
  }

  @Test
  void assignsNoMerchantNumberAgainAfterLosingASkip() {
    cluster.loseSystemShard();
    int lostNumber = createMerchant("lost");
    cluster.loseSystemShard();

    assertThat(createMerchant("new")).isNotEqualTo(lostNumber);
  }

  @Test
  void skipsMerchantNumbersOnceForARecoveryWhoseHoldNoLeaderSaw() {
    cluster.recoveryId = 1;
    cluster.changeLeaders("b-store", false);
    int firstNumber = createMerchant("first");
    cluster.changeLeaders("a-store", false);

    assertThat(firstNumber).isGreaterThan(500_000);
    assertThat(createMerchant("second")).isEqualTo(firstNumber + 1);
  }

  @Test
  void commitsABurstOfSmallCommandsWithoutARetransmission() {
    assertThat(countCommittedCommands(1_000, 0)).isEqualTo(1_000);
  }

  @Test
  void boundsTheCountAndTheBytesOfUncommittedCommands() {
    assertThat(countCommittedCommands(2_000, 0)).isEqualTo(1_024);
    assertThat(countCommittedCommands(100, 128 << 10)).isEqualTo(32);
  }

  /** Sends {@code commandCount} commands at the same time, each only once. */
  private int countCommittedCommands(int commandCount, int paddingBytes) {
    List<ChunkResult> results = new ArrayList<>();
    for (int index = 0; index < commandCount; index++) {
      MerchantCommand command =
          createCommand("merchant-" + index)
              .setOperationId(index + "x".repeat(paddingBytes))
              .build();
      cluster
          .getRpc(SimulatedShards.GATEWAY)
          .openCall(Topology.SYSTEM_SHARD, command, ChunkResult.getDefaultInstance(), results::add)
          .sendTo(cluster.topology.getShardAddress("a-store", Topology.SYSTEM_SHARD));
    }
    cluster.runForSeconds(1.2);
    return results.size();
  }

  private static MerchantCommand.Builder createCommand(String name) {
    MerchantCommand.Builder command = MerchantCommand.newBuilder().setOperationId(name);
    command.getCreateBuilder().setIsLastChunk(true).addMerchantsBuilder().setName(name);
    return command;
  }

  private int createMerchant(String name) {
    return cluster
        .callLeader(
            Topology.SYSTEM_SHARD, createCommand(name).build(), ChunkResult.getDefaultInstance())
        .getMerchants(0)
        .getNumber();
  }
}
