package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With spread witnesses, whole locations lose their machines and disks under load. */
class LocationLossTest {
  private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(50);

  static LongStream listSeeds() {
    return LongStream.range(0, 4).map(offset -> SimulatedCluster.FIRST_SPREAD_SEED + offset);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesTheThirdLocationAndThenTheActiveSiteOnceEmptyMachinesHaveReplacedIt(long seed) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, seed);
    submitPayments(fixture, 40);

    destroyLocation(fixture, Location.THIRD);
    submitPayments(fixture, 200);
    fixture.applyToSite(Location.THIRD, Machine::start);
    submitPayments(fixture, 100);
    fixture.runFor(Duration.ofSeconds(3));
    assertThat(fixture.readOutcomes()).isSubsetOf(Outcome.APPROVED, Outcome.DECLINED);
    assertThat(fixture.cluster.getView().getEpoch()).isEqualTo(1);

    submitPayments(fixture, 20);
    fixture.runFor(Duration.ofMillis(100));
    destroyLocation(fixture, Location.A);

    fixture.runFor(Duration.ofSeconds(2));
    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("b");
    assertThat(fixture.cluster.getView().getRecoveryHold()).isFalse();
    fixture.runFor(Duration.ofSeconds(30));
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  private static void destroyLocation(SettlementFixture fixture, Location location) {
    fixture.applyToSite(location, Machine::losePower);
    fixture.applyToSite(location, machine -> machine.damageDisk(Machine.DiskDamage.WIPE));
  }

  private static void submitPayments(SettlementFixture fixture, int count) {
    for (int index = 0; index < count; index++) {
      fixture.submitPayment();
      fixture.runFor(PAYMENT_INTERVAL);
    }
  }
}
