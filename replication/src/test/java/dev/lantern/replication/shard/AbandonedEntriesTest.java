package dev.lantern.replication.shard;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ShardConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Term 9 adopts a log with two entries of term 1, and the empty entry of term 2. */
final class AbandonedEntriesTest {
  private Journal journal;
  private int shardCount;

  @BeforeEach
  void openJournal(@TempDir Path directory) throws IOException {
    journal =
        new Journal(
            new Journal.Environment(
                new FileDisk(directory), _ -> {}, _ -> {}, () -> 0, new SplittableRandom(1)),
            Journal.Settings.DEFAULT);
  }

  @Test
  void acceptsALongerLogThatAnOrdinaryElectionSuperseded() {
    assertThatCode(() -> createLog(1, 1, 1).requireNoAbandonedEntries(createAdoption(3)))
        .doesNotThrowAnyException();
  }

  @Test
  void haltsALongerLogThatOnlyAFailedAdoptionSuperseded() {
    assertThatThrownBy(() -> createLog(1, 1, 1).requireNoAbandonedEntries(createAdoption(2)))
        .hasMessageContaining("ends at index=2 term=1, but this node's log ends at index=3");
  }

  @Test
  void acceptsALogThatStartsAtTheEmptyEntry() {
    ReplicatedLog log = createLog();
    log.resetTo(LogPosition.newBuilder().setIndex(3).setTerm(2).build());

    assertThatCode(() -> log.requireNoAbandonedEntries(createAdoption(2)))
        .doesNotThrowAnyException();
  }

  private Adoption createAdoption(long firstAdoptingTerm) {
    return createLog(1, 1, 2)
        .createAdoption(
            ShardConfiguration.newBuilder()
                .setTerm(9)
                .setFirstAdoptingTerm(firstAdoptingTerm)
                .build());
  }

  private ReplicatedLog createLog(long... entryTerms) {
    ShardLog log = journal.openShardLog(++shardCount, Runnable::run);
    for (long term : entryTerms) {
      log.appendEntry(Entry.newBuilder().setTerm(term).build());
    }
    return new ReplicatedLog(shardCount, log, null);
  }
}
