package dev.lantern.simulation;

import static dev.lantern.simulation.RebuildFixture.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.RebuildPhase;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A store returns with outdated state, on a disk that cannot hold a snapshot beside it. */
class RebuildDiskSpaceTest {
  private final RebuildFixture fixture = new RebuildFixture(Location.B);
  private final MemoryDisk disk = fixture.store.getShardDisk(SHARD);
  private final long stateBytes = disk.getCheckpoint().getSerializedSize();

  RebuildDiskSpaceTest() {
    fixture.submitPaymentsFor(Duration.ofSeconds(40));
  }

  @Test
  void deletesTheOutdatedStateIfThatMakesRoom() {
    disk.setCapacityBytes(stateBytes * 3 / 2);
    fixture.store.start();

    fixture.submitPaymentsUntil("the store joins", fixture::isMember);
    assertThat(fixture.exportIds).hasSize(1);
  }

  @Test
  void keepsTheLastCopyOfTheStateIfItsSourcesAreLostWhileItWaits() {
    disk.setCapacityBytes(stateBytes);
    fixture.store.start();
    fixture.submitPaymentsUntil(
        "it waits for space",
        () -> fixture.getProgress().getPhase() == RebuildPhase.REBUILD_PHASE_WAITING_FOR_SPACE);
    fixture.settlement.cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> !machine.equals(fixture.store))
        .forEach(ReplicaMachine::kill);

    disk.setCapacityBytes(stateBytes * 3 / 2);
    fixture.settlement.runFor(Duration.ofSeconds(30));

    assertThat(disk.getCheckpoint().getRecordsCount()).isEqualTo(6_000);
  }

  @Test
  void deletesTheOutdatedStateIfThatMakesRoomAfterAWait() {
    disk.setCapacityBytes(stateBytes);
    fixture.store.start();
    fixture.submitPaymentsFor(Duration.ofSeconds(10));

    disk.setCapacityBytes(stateBytes * 3 / 2);

    fixture.submitPaymentsUntil("the store joins", fixture::isMember);
    assertThat(fixture.exportIds).hasSize(1);
  }

  @Test
  void keepsTheStateAndWaitsUntilTheDiskIsLargeEnough() {
    disk.setCapacityBytes(stateBytes);
    fixture.store.start();
    fixture.submitPaymentsFor(Duration.ofSeconds(30));

    assertThat(fixture.getProgress().getPhase())
        .isEqualTo(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SPACE);
    assertThat(fixture.sentBytes).isZero();
    assertThat(disk.getCheckpoint().getRecordsCount()).isEqualTo(6_000);

    disk.setCapacityBytes(3 * stateBytes);
    fixture.submitPaymentsUntil("the store joins", fixture::isMember);
  }
}
