package dev.lantern.gateway.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway whose copy of the API keys has missed changes. */
final class StaleMerchantsTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);

  @Test
  void refusesAnUnknownKeyFinallyOnlyWithARecentCopy() {
    gateway.startServing(1);
    removeApiKey();
    gateway.sendPayment();
    runForMs(1_100);
    gateway.sendPayment();

    assertThat(gateway.getStatuses()).containsExactly(401, 503);
  }

  @Test
  void newSiteWaitsForTheRevocationsThatItHasMissed() {
    startServingAfterMs(10_000);
    gateway.sendPayment();
    runForMs(300);
    removeApiKey();
    runForMs(100);

    assertThat(gateway.submissions).isEmpty();
    assertThat(gateway.getStatuses()).containsExactly(401);
  }

  @Test
  void newSiteServesWithoutTheSystemShardAfterATimeout() {
    startServingAfterMs(10_000);
    gateway.sendPayment();
    runForMs(2_100);

    assertThat(gateway.submissions).hasSize(1);
  }

  @Test
  void ordinaryTakeoverDoesNotWait() {
    startServingAfterMs(4_900);
    runForMs(200);
    gateway.sendPayment();
    runForMs(1);

    assertThat(gateway.submissions).hasSize(1);
  }

  private void startServingAfterMs(long ageMs) {
    recordSynchronization();
    runForMs(ageMs);
    gateway.startServing(2);
  }

  private void removeApiKey() {
    gateway
        .settings
        .merchants()
        .applyChanges(
            MerchantChanges.newBuilder()
                .addMerchants(MerchantRecord.newBuilder().setNumber(1))
                .build());
    recordSynchronization();
  }

  private void recordSynchronization() {
    gateway.settings.merchants().recordSynchronization(gateway.process.getMonotonicNanos());
  }

  private void runForMs(long durationMs) {
    world.runFor(MILLISECONDS.toNanos(durationMs));
  }
}
