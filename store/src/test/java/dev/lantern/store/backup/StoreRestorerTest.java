package dev.lantern.store.backup;

import static dev.lantern.store.backup.TestClusters.STORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.store.ReplicaProcess;
import dev.lantern.store.proto.BackupRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each entry of the archive has 1 MiB. */
class StoreRestorerTest {
  @TempDir private Path directory;
  private ClusterConfiguration configuration;

  @BeforeEach
  void createCluster() throws IOException {
    configuration = TestClusters.createCluster(directory);
    writeArchive(0, 1);
  }

  @Test
  void leavesNoJournalThreadBehindWhenASegmentIsBeingPreallocated() throws IOException {
    writeArchive(1, 21);
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();

    restoreStore((_, _) -> {});

    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> !earlierThreads.contains(thread))
        .noneMatch(thread -> thread.getName().startsWith("journal-"));
    assertThat(readLastIndex(1)).isEqualTo(21);
  }

  @Test
  void repeatsAnInterruptedRestoreAndRefusesToStartBefore() throws IOException {
    writeArchive(1, 2);
    assertThatThrownBy(() ->
            restoreStore((_, _) -> {
              throw new IllegalStateException("interrupted");
            }))
        .hasMessage("interrupted");
    assertThatThrownBy(() -> StoreRestorer.requireNoInterruptedRestore(getDataDirectory()))
        .hasMessageContaining("Repeat 'lantern backup restore'");

    restoreStore((_, _) -> {});

    StoreRestorer.requireNoInterruptedRestore(getDataDirectory());
    assertThatThrownBy(() -> restoreStore((_, _) -> {})).hasMessageContaining("holds data");
    StoreRestorer.requireNoInterruptedRestore(getDataDirectory());
    assertThat(readLastIndex(1)).isEqualTo(2);
  }

  private void restoreStore(BiConsumer<Integer, ShardArchive.Contents> onRestored)
      throws IOException {
    StoreRestorer.restoreStore(
        configuration, configuration.getNode(STORE), directory.resolve("archive"), onRestored);
  }

  private Path getDataDirectory() {
    return configuration.getNode(STORE).dataDirectory();
  }

  private long readLastIndex(int shard) throws IOException {
    Journal journal = ReplicaProcess.openJournal(getDataDirectory(), _ -> {}, _ -> {});
    return journal.openShardLog(shard, Runnable::run).getLastIndex();
  }

  private void writeArchive(int shard, int entryCount) throws IOException {
    ShardArchive archive = new ShardArchive(directory.resolve("archive"), shard);
    Files.createDirectories(archive.getDirectory());
    try (RecordFile.Writer snapshot = new RecordFile.Writer(archive.getPath(0, 0, true));
        RecordFile.Writer journal = new RecordFile.Writer(archive.getPath(0, 0, false))) {
      snapshot.appendRecord(
          BackupRecord.newBuilder().setSnapshotPosition(LogPosition.getDefaultInstance()).build());
      snapshot.appendRecord(BackupRecord.newBuilder().setSnapshotChunk(ByteString.EMPTY).build());
      EntryRange.Builder range = EntryRange.newBuilder().setCommitIndex(entryCount);
      Entry entry =
          Entry.newBuilder().setTerm(1).addCommands(ByteString.copyFrom(new byte[1 << 20])).build();
      while (range.getEntriesCount() < entryCount) {
        range.addEntries(entry.toByteString());
      }
      journal.appendRecord(BackupRecord.newBuilder().setEntries(range).build());
    }
  }
}
