package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.KeyAnswer;
import dev.lantern.replication.proto.KeyQuery;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Only a failure inside {@code assertAll} is expected, so a failed precondition fails the build.
 */
class IndexFiltersDefectTest {
  private static final int SHARD_COUNT = 128;

  /** One shard's part of 36,000 payments a second. */
  private static final int KEYS_PER_MINUTE = 60 * 36_000 / SHARD_COUNT;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<KeyAnswer> answers = new ArrayList<>();

  @Test
  @ExpectedToFail(
      value = "F184: a log replica answers no key query beyond 256 MiB of filters",
      withExceptions = MultipleFailuresError.class)
  void answersAKeyQueryAfterAnAbsenceOf45MinutesAtPeak(@TempDir Path directory) throws IOException {
    IndexFilters filters = createFilters(directory);
    queryFiles(filters, 40);
    assertThat(answers).hasSize(1);

    queryFiles(filters, 45);

    assertAll(() -> assertThat(answers).hasSize(2));
  }

  /** Each file has the keys of one minute. A store admits no new key without the answer. */
  private void queryFiles(IndexFilters filters, int fileCount) {
    List<Long> fileIds = LongStream.rangeClosed(1, fileCount).boxed().toList();
    filters.updateFiles(
        fileIds.stream()
            .map(id -> IndexFiles.describeFile(IndexFile.newBuilder().setId(id).build()))
            .toList());
    filters.answerQuery(
        "store", KeyQuery.newBuilder().addAllFileIds(fileIds).addHashes(-1).build());
    world.runFor(SECONDS.toNanos(1));
  }

  private IndexFilters createFilters(Path directory) throws IOException {
    Topology topology =
        new Topology(
            List.of(
                new Topology.Node("store", Role.STORE, Location.B, 1),
                new Topology.Node("log", Role.LOG_REPLICA, Location.THIRD, 1)),
            SHARD_COUNT);
    world
        .startProcess("store")
        .getNetwork(1)
        .register(
            ShardMessage.getDefaultInstance(),
            (_, message) -> answers.add(message.getHistory().getKeyAnswer()));
    FetchNode logReplica =
        new FetchNode(
            world.startProcess("log"), topology, directory, new Journal.Settings(1 << 20, 0, 0));
    KeyFilter filter =
        new KeyFilter(
            TableChanges.newBuilder()
                .addAllIndexHashes(LongStream.range(0, KEYS_PER_MINUTE).boxed().toList())
                .build());
    return new IndexFilters(
        logReplica.contexts.getFirst(), (_, onLoaded) -> onLoaded.accept(Optional.of(filter)));
  }
}
