package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.proto.Operation;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.MachineSpeed;
import dev.lantern.testkit.SimulatedWorld;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow leader can keep its prompt neighbor out of the in-sync set, and must still go (E5). */
class SlowLeaderSuccessorTest {
  private static final String SLOW_STORE = "a-store-1";
  private static final int STEP_MILLIS = 20;

  private final SimulatedCluster cluster =
      LongStream.range(1, 400)
          .mapToObj(seed -> new SimulatedCluster(new SimulatedWorld(seed), _ -> {}, 4))
          .filter(candidate -> candidate.getReplicasPerSite() == 2)
          .filter(candidate -> candidate.getTopology().getNodes(Role.STORE).size() == 4)
          .filter(candidate -> candidate.getTopology().getNodes(Role.LOG_REPLICA).size() == 2)
          .findFirst()
          .orElseThrow();
  private int paymentCount;

  @BeforeEach
  void startPayments() {
    new ClusterWaiter(cluster).requireCondition("the cluster serves", cluster::isFullyRedundant);
    runPayments(6);
  }

  @ParameterizedTest
  @CsvSource({"200", "300"})
  void replacesAStarvedLeaderWhoseNeighborHasRestarted(long delayMillis) {
    restartNeighbor();
    findMachine(SLOW_STORE)
        .setSpeed(new MachineSpeed(0, 0, TimeUnit.MILLISECONDS.toNanos(delayMillis)));

    runPayments(30);

    assertThat(countLedPaymentShards()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200, 400", "450, 500"})
  void replacesAStallingLeaderWhoseNeighborHasRestarted(long stallMillis, long periodMillis) {
    restartNeighbor();
    new Slowdown.PeriodicStall(stallMillis, periodMillis)
        .start(cluster, node -> node.name().equals(SLOW_STORE));

    runPayments(12);

    assertThat(countLedPaymentShards()).isZero();
  }

  @Test
  void replacesALeaderThatWasStarvedBeforeTheTrafficBegan() {
    findMachine(SLOW_STORE).setSpeed(new MachineSpeed(0, 0, TimeUnit.MILLISECONDS.toNanos(200)));
    cluster.getWorld().runFor(TimeUnit.SECONDS.toNanos(20));

    runPayments(30);

    assertThat(countLedPaymentShards()).isZero();
  }

  private void restartNeighbor() {
    findMachine("a-store-2").kill();
    findMachine("a-store-2").start();
  }

  private void runPayments(int seconds) {
    for (int timeMillis = 0; timeMillis < seconds * 1000; timeMillis += STEP_MILLIS) {
      ByteString key = ByteString.copyFromUtf8("key-" + paymentCount++);
      Operation.Builder sale = Operation.newBuilder().setAmount(100).setCurrency("usd");
      cluster
          .pickGateway()
          .submitOperation(
              sale.setMerchant(1).setIdempotencyKey(key).setFingerprint(key).build(),
              AuthorizeCall.newBuilder().setCardNumber(key.toStringUtf8()).build(),
              _ -> {});
      cluster.getWorld().runFor(TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS));
    }
  }

  private long countLedPaymentShards() {
    return cluster.getView().getShardsList().stream()
        .skip(1)
        .filter(shard -> shard.getLeader().getNode().equals(SLOW_STORE))
        .count();
  }

  private Machine findMachine(String node) {
    return cluster.getMachines().stream()
        .filter(machine -> machine.getNode().name().equals(node))
        .findFirst()
        .orElseThrow();
  }
}
