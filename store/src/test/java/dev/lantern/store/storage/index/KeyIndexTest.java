package dev.lantern.store.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyIndexTest {
  private static final double MERGE_RATIO = 2;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Long> model = new TreeMap<>();
  private final FilterBudget budget = new FilterBudget(Long.MAX_VALUE);
  @TempDir private Path directory;
  private KeyIndex index;

  @BeforeEach
  void openIndex() throws IOException {
    index = KeyIndex.openIndex(directory, 0, MERGE_RATIO, budget);
  }

  @AfterEach
  void closeIndex() throws IOException {
    index.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 254, 255, 256, 510, 8_160, 70_000})
  void findsEntriesBeforeAndAfterMerge(int batchSize) throws IOException {
    addBatches(3, batchSize);
    assertMatchesModel();

    mergeInto("1-3.keys");

    assertMatchesModel();
    reopenIndex(3);
    assertMatchesModel();
  }

  @ParameterizedTest
  @CsvSource({"1, 64", "255, 64", "70000, 64", "70000, 40"})
  void runFindsEveryEntryBeforeItsSummaryIsLoaded(int entryCount, int hashBits) throws IOException {
    Long2LongHashMap sequencesByHash = new Long2LongHashMap(ShardStorage.NO_SEQUENCE);
    while (sequencesByHash.size() < entryCount) {
      sequencesByHash.put(
          random.nextLong() >> (Long.SIZE - hashBits) & ~1L, 1 + random.nextLong(1L << 40));
    }
    addBatch(sequencesByHash);
    ByteBuffer block = ByteBuffer.allocate(RunFile.BLOCK_BYTES);

    try (Run run = Run.openRun(directory, new RunRange(1, 1))) {
      for (Map.Entry<Long, Long> entry : model.entrySet()) {
        assertThat(run.findSequence(entry.getKey(), block)).isEqualTo(entry.getValue());
        assertThat(run.findSequence(entry.getKey() + 1, block)).isEqualTo(ShardStorage.NO_SEQUENCE);
      }
      assertThat(run.findSequence(Long.MIN_VALUE, block)).isEqualTo(ShardStorage.NO_SEQUENCE);
      assertThat(run.findSequence(Long.MAX_VALUE, block)).isEqualTo(ShardStorage.NO_SEQUENCE);
    }
  }

  @Test
  void batchFindsEntriesFromBeforeAndAfterItsFirstLookup() {
    IndexBatch batch = new IndexBatch();
    for (long sequence = 1; sequence <= 1_000; sequence++) {
      batch.addEntry(-sequence, sequence);
    }
    assertThat(batch.findSequence(5)).isEqualTo(ShardStorage.NO_SEQUENCE);
    batch.addEntry(5, 1_001);

    assertThat(batch.findSequence(5)).isEqualTo(1_001);
    assertThat(batch.findSequence(-1)).isEqualTo(1);
    assertThat(batch.findSequence(-1_000)).isEqualTo(1_000);
    assertThat(batch.createSuccessor().findSequence(5)).isEqualTo(ShardStorage.NO_SEQUENCE);
  }

  @Test
  void refusesToStoreARepeatedHash() {
    IndexBatch batch = new IndexBatch();
    batch.addEntry(7, 1);
    batch.addEntry(7, 2);

    assertThatThrownBy(() -> index.addBatch(batch)).hasMessageContaining("hash=7");
    assertThat(index.getBatchCount()).isZero();
  }

  @Test
  void findsExtremeAndAdjacentHashes() throws IOException {
    Long2LongHashMap batch = new Long2LongHashMap(ShardStorage.NO_SEQUENCE);
    for (long hash : new long[] {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE - 1, Long.MAX_VALUE}) {
      batch.put(hash, Long.MAX_VALUE - batch.size());
    }

    addBatch(batch);

    assertMatchesModel();
  }

  @Test
  void findsEveryEntryWhileMergesKeepFewRuns() throws IOException {
    for (int count = 0; count < 100; count++) {
      addBatches(1, random.nextInt(1, 100));
      index.commitBatches();
      assertFindsModel();
    }

    await().until(() -> directory.toFile().list().length <= 10);
  }

  @Test
  void discardsUncommittedBatchAndUnfinishedFile() throws IOException {
    addBatches(2, 300);
    Map<Long, Long> committed = Map.copyOf(model);
    addBatches(1, 300);
    Files.createFile(directory.resolve("1-2.keys.unfinished"));
    model.keySet().retainAll(committed.keySet());

    reopenIndex(2);

    assertMatchesModel();
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("1-1.keys", "2-2.keys");
  }

  @Test
  void deletesInputsThatCrashLeftAfterMerge() throws IOException {
    addBatches(3, 300);
    byte[] input = Files.readAllBytes(directory.resolve("1-1.keys"));
    mergeInto("1-3.keys");
    Files.write(directory.resolve("1-1.keys"), input);

    reopenIndex(3);

    assertMatchesModel();
    assertThat(directory.toFile().list()).containsExactly("1-3.keys");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void refusesBatchCountThatRunsDoNotMatch(int batchCount) throws IOException {
    addBatches(3, 300);
    mergeInto("1-3.keys");

    assertThatThrownBy(() -> KeyIndex.openIndex(directory, batchCount, MERGE_RATIO, budget))
        .isInstanceOf(CorruptFileException.class);
    assertThat(directory.toFile().list()).containsExactly("1-3.keys");
  }

  @Test
  void cursorOutlivesMergeAndIgnoresLaterBatches() throws IOException {
    addBatches(2, 300);
    List<Map.Entry<Long, Long>> expected = List.copyOf(new TreeMap<>(model).entrySet());
    addBatches(1, 300);

    try (IndexCursor cursor = index.openCursor(2)) {
      mergeInto("1-3.keys");

      assertThat(listEntries(cursor)).isEqualTo(expected);
    }
  }

  @Test
  void reportsDamageThatMergeFindsAtNextBatch() throws IOException {
    addBatches(3, 300);
    Path run = directory.resolve("2-2.keys");
    byte[] content = Files.readAllBytes(run);
    content[RunFile.BLOCK_BYTES + 1] ^= 1;
    Files.write(run, content);

    index.commitBatches();

    await()
        .untilAsserted(() ->
            assertThatThrownBy(() -> addBatches(1, 0)).isInstanceOf(CorruptFileException.class));
    assertThat(directory.toFile().list()).hasSize(3);
  }

  @Test
  void filterPassesFewAbsentHashesAlthoughItsOwnAreInNarrowRange() throws IOException {
    try (RunWriter writer = new RunWriter(directory, new RunRange(1, 1), 10_000)) {
      for (long hash : random.longs(10_000, 0, 1L << 50).sorted().toArray()) {
        writer.addEntry(hash, 1);
      }
      try (Run run = writer.finishRun()) {
        assertThat(random.longs(100_000, 0, 1L << 50).filter(run::mayContain).count())
            .isLessThan(300);
      }
    }
  }

  private void addBatches(int batchCount, int batchSize) throws IOException {
    for (int count = 0; count < batchCount; count++) {
      Long2LongHashMap batch = new Long2LongHashMap(ShardStorage.NO_SEQUENCE);
      random.longs(batchSize).forEach(hash -> batch.put(hash, random.nextLong(1, Long.MAX_VALUE)));
      addBatch(batch);
    }
  }

  private void addBatch(Long2LongHashMap sequencesByHash) throws IOException {
    model.putAll(sequencesByHash);
    IndexBatch batch = new IndexBatch();
    sequencesByHash.forEachLong(batch::addEntry);
    index.addBatch(batch);
  }

  private void mergeInto(String fileName) {
    index.commitBatches();
    await().untilAsserted(() -> assertThat(directory.toFile().list()).containsExactly(fileName));
  }

  private void reopenIndex(long batchCount) throws IOException {
    index.close();
    index = KeyIndex.openIndex(directory, batchCount, MERGE_RATIO, budget);
  }

  private void assertFindsModel() throws IOException {
    Map<Long, Long> found = new TreeMap<>();
    for (long hash : model.keySet()) {
      found.put(hash, index.findSequence(hash));
    }
    assertThat(found).isEqualTo(model);
  }

  private void assertMatchesModel() throws IOException {
    assertFindsModel();
    for (long hash : random.longs(10_000).toArray()) {
      assertThat(index.findSequence(hash)).isEqualTo(ShardStorage.NO_SEQUENCE);
    }
    try (IndexCursor cursor = index.openCursor(index.getBatchCount())) {
      assertThat(listEntries(cursor)).isEqualTo(List.copyOf(model.entrySet()));
    }
  }

  private static List<Map.Entry<Long, Long>> listEntries(IndexCursor cursor) throws IOException {
    List<Map.Entry<Long, Long>> entries = new ArrayList<>();
    while (cursor.readEntry()) {
      entries.add(Map.entry(cursor.getHash(), cursor.getSequence()));
    }
    return entries;
  }
}
