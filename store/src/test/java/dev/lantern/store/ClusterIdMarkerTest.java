package dev.lantern.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterIdMarkerTest {
  private static final long CLUSTER_ID = 1_799_000_000_000L;

  @TempDir private Path directory;

  @Test
  void restoresTheClusterIdThatIsLostWithACorruptJournal() throws IOException {
    openMarker("store", CLUSTER_ID).writeClusterId();
    Path journalDirectory = directory.resolve("store").resolve(ReplicaProcess.JOURNAL_DIRECTORY);
    try (var segments = Files.newDirectoryStream(journalDirectory)) {
      for (Path segment : segments) {
        Files.write(segment, new byte[100]);
      }
    }
    ClusterIdMarker marker = openMarker("store", 0);
    assertThat(marker.journal().getClusterRecord().getClusterId()).isZero();

    marker.restoreClusterId();

    assertThat(marker.journal().getClusterRecord().getClusterId()).isEqualTo(CLUSTER_ID);
  }

  @Test
  void refusesOnlyAJournalOfAnotherClusterBesideTheShardFiles() throws IOException {
    openMarker("store", CLUSTER_ID).writeClusterId();

    openMarker("store", 0).restoreClusterId();
    assertThatThrownBy(openMarker("other", CLUSTER_ID + 1)::restoreClusterId)
        .hasMessageContaining("belongs to another cluster");
  }

  /** Stores {@code clusterId} in the journal of {@code node}, unless it is 0. */
  private ClusterIdMarker openMarker(String node, long clusterId) throws IOException {
    Queue<Runnable> tasks = new ArrayDeque<>();
    Journal journal = ReplicaProcess.openJournal(directory.resolve(node), tasks::add, tasks::add);
    if (clusterId != 0) {
      journal.storeClusterRecord(ClusterRecord.newBuilder().setClusterId(clusterId).build());
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return new ClusterIdMarker(Files.createDirectories(directory.resolve("shards")), journal);
  }
}
