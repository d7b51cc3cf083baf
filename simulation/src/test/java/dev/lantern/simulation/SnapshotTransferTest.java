package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotChunk;
import dev.lantern.replication.proto.ViewUpdate;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rebuild of a wiped store from rows, which a cluster uses until its format is current. */
class SnapshotTransferTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
  private final ReplicaMachine store = (ReplicaMachine) fixture.findStore(Location.B);

  /** The chunks sent for shard 1. */
  private final List<SnapshotChunk> chunks = new ArrayList<>();

  SnapshotTransferTest() {
    fixture.startPayments(6_000);
    // Checkpoints let the leaders trim their journals.
    fixture.runFor(Duration.ofSeconds(30));
    fixture.world.setMessageRewriter(SnapshotTransferTest::clearFormatVersion);
    store.kill();
    store.damageDisk(Machine.DiskDamage.WIPE);
    fixture.cluster.setMessageObserver(message -> {
      if (message instanceof ShardMessage sent && sent.getShard() == 1 && sent.hasSnapshotChunk()) {
        chunks.add(sent.getSnapshotChunk());
      }
    });
    fixture.runFor(Duration.ofSeconds(3));
    store.start();
    fixture.waitUntil("the transfer runs", () -> chunks.size() >= 3, Duration.ofSeconds(10));
  }

  @Test
  void continuesTheSameTransferAfterASilence() {
    stallStore(Duration.ofSeconds(3));

    fixture.waitUntil("it is rebuilt", fixture.cluster::isFullyRedundant, Duration.ofSeconds(30));
    assertThat(chunks)
        .map(SnapshotChunk::getTransferId)
        .containsOnly(chunks.getFirst().getTransferId());
  }

  @Test
  void needsOneTransferAlthoughTheInstallationIsSlow() {
    store.setSnapshotTimes(new MemoryDisk.Times(0, Duration.ofMinutes(3).toNanos(), 0));

    while (!fixture.cluster.isFullyRedundant() && chunks.size() < 1_000) {
      fixture.submitPayment();
      fixture.runFor(Duration.ofMillis(100));
    }

    assertThat(chunks)
        .map(SnapshotChunk::getTransferId)
        .containsOnly(chunks.getFirst().getTransferId());
    assertThat(fixture.cluster.isFullyRedundant()).isTrue();
  }

  @Test
  void pausesAfterAChunkThatTheStoreWasSlowToWrite() {
    stallStore(Duration.ofMillis(500));
    int chunkCount = chunks.size();

    fixture.runFor(Duration.ofSeconds(1));
    assertThat(chunks).hasSize(chunkCount);

    fixture.runFor(Duration.ofSeconds(1));
    assertThat(chunks).hasSizeGreaterThan(chunkCount + 2);
  }

  /** The system shard's snapshot is far smaller than the others. */
  @Test
  void joinsNoSetWhileAnotherShardReceivesItsSnapshot() {
    int chunkCount = 0;
    while (chunks.size() > chunkCount) {
      assertThat(fixture.isInAnySet(store)).as("in a set after %d chunks", chunks.size()).isFalse();
      chunkCount = chunks.size();
      fixture.runFor(Duration.ofMillis(500));
    }

    fixture.waitUntil("it joins", fixture.cluster::isFullyRedundant, Duration.ofSeconds(6));
  }

  static Message clearFormatVersion(Message message) {
    return message instanceof ViewUpdate update
        ? update.toBuilder().setView(update.getView().toBuilder().clearFormatVersion()).build()
        : message;
  }

  private void stallStore(Duration duration) {
    store.setPaused(true);
    fixture.runFor(duration);
    store.setPaused(false);
  }
}
