package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ScrubberTest {
  private final TestLoop loop = new TestLoop();
  private final AtomicInteger corruptionCount = new AtomicInteger();
  private StorageEngine engine;
  private ShardStorage storage;
  private List<Path> files;

  @BeforeEach
  void writeCheckpoint(@TempDir Path directory) throws IOException {
    engine = new StorageEngine(directory);
    storage = engine.openShard(1, loop);
    storage.putRecord(1, new byte[100]);
    storage.putIndexEntry(1, 1);
    LogPosition position = LogPosition.newBuilder().setIndex(1).build();
    loop.awaitCompletion(done -> storage.startCheckpoint(position, () -> ByteString.EMPTY, done));
    files = engine.listDataFiles();
  }

  @AfterEach
  void closeStorage() {
    storage.close(false);
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".keys"})
  void marksReplicaOnceWhenUnreadFileIsDamaged(String suffix) throws IOException {
    runPass();
    assertThat(corruptionCount).hasValue(0);
    Path file =
        files.stream().filter(path -> path.toString().endsWith(suffix)).findFirst().orElseThrow();
    byte[] content = Files.readAllBytes(file);
    content[1] ^= 1;
    Files.write(file, content);

    runPass();
    runPass();

    assertThat(corruptionCount).hasValue(1);
    assertThat(file.resolveSibling(Database.CORRUPTION_MARKER)).content().contains("checksum");
  }

  @Test
  void skipsFilesThatWereDeletedAfterListing() throws IOException {
    storage.close(true);
    assertThat(engine.listDataFiles()).isEmpty();

    runPass();

    assertThat(corruptionCount).hasValue(0);
  }

  private void runPass() {
    try (Scrubber scrubber =
        new Scrubber(() -> files, engine::quarantineIfDamaged, corruptionCount::incrementAndGet)) {
      scrubber.runPass();
    }
  }
}
