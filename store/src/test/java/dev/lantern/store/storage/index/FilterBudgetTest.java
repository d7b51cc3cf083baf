package dev.lantern.store.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FilterBudgetTest {
  /** Large enough for the budget to apply to the run. */
  private static final int ENTRY_COUNT = 1_100_000;

  private static final int ABSENT_COUNT = 20_000;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"8, 0.004", "5, 0.025", "2, 0.21", "0, 1"})
  void shortenedFilterPassesEveryStoredHash(int wordCount, double maxPassedShare)
      throws IOException {
    try (KeyIndex index = KeyIndex.openIndex(directory, 0, 2, new FilterBudget(Long.MAX_VALUE))) {
      addEntries(index);
    }
    try (Run run = Run.openRun(directory, new RunRange(1, 1))) {
      run.replaceSummary(run.file().readSummary(ENTRY_COUNT, wordCount));

      assertThat(drawHashes(1, ENTRY_COUNT).allMatch(run::mayContain)).isTrue();
      assertThat(drawHashes(2, ABSENT_COUNT).filter(run::mayContain).count())
          .isLessThanOrEqualTo((long) (maxPassedShare * ABSENT_COUNT));
    }
  }

  @Test
  void indexesShareTheBudgetAndRegainWhatOneReleases() throws IOException {
    long wholeBytes = RunSummary.getSize(ENTRY_COUNT, RunSummary.WORDS_PER_LINE);
    FilterBudget budget = new FilterBudget(wholeBytes);
    try (KeyIndex first = openIndex("first", budget)) {
      addEntries(first);
      try (KeyIndex second = openIndex("second", budget)) {
        addEntries(second);

        await().until(() -> first.getSummaryBytes() + second.getSummaryBytes() <= wholeBytes);
        assertThat(budget.getWordCount()).isEqualTo(3);
        long sequence = 1;
        for (long hash : drawHashes(1, ABSENT_COUNT).toArray()) {
          assertThat(first.findSequence(hash)).isEqualTo(sequence++);
        }
      }
      await().until(() -> first.getSummaryBytes() == wholeBytes);
    }
  }

  private KeyIndex openIndex(String name, FilterBudget budget) throws IOException {
    return KeyIndex.openIndex(Files.createDirectory(directory.resolve(name)), 0, 2, budget);
  }

  private static void addEntries(KeyIndex index) throws IOException {
    IndexBatch batch = new IndexBatch();
    drawHashes(1, ENTRY_COUNT).forEach(hash -> batch.addEntry(hash, batch.getEntryCount() + 1L));
    index.addBatch(batch);
  }

  private static LongStream drawHashes(long seed, int count) {
    return new SplittableRandom(seed).longs(count);
  }
}
