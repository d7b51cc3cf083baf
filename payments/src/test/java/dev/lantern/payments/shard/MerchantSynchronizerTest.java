package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantSynchronizer;
import dev.lantern.testkit.SimulatedProcess;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The age of a gateway's copy of the merchants. */
final class MerchantSynchronizerTest {
  @Test
  void countsTheDelayOfAResponseTowardsTheAge() {
    SimulatedShards cluster = new SimulatedShards(1);
    SimulatedProcess gateway = cluster.getProcess(SimulatedShards.GATEWAY);
    MerchantDirectory directory = new MerchantDirectory();
    new MerchantSynchronizer(gateway, cluster.shardClient, directory).start();
    gateway.pause();
    cluster.runForSeconds(1.5);
    gateway.resume();
    cluster.runForSeconds(0.01);

    assertThat(directory.isLoaded()).isTrue();
    assertThat(directory.getAgeNanos(gateway.getMonotonicNanos()))
        .isGreaterThan(TimeUnit.SECONDS.toNanos(1));

    cluster.runForSeconds(0.3);
    assertThat(directory.getAgeNanos(gateway.getMonotonicNanos()))
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(300));
  }
}
