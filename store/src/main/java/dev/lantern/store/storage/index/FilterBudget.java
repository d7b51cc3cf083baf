package dev.lantern.store.storage.index;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory that the key filters of all of a store's shards share. When the keys outgrow it, the
 * large runs keep fewer words of each filter line. Lookups stay exact, but each word less makes a
 * new key 2.3 times as likely to cost a block read. Thread-safe.
 */
public final class FilterBudget {
  private static final Logger LOG = LoggerFactory.getLogger(FilterBudget.class);

  private final long maxBytes;
  private final Map<KeyIndex, Long> entryCounts = new HashMap<>();
  private volatile int wordCount = RunSummary.WORDS_PER_LINE;

  public FilterBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the words of each line that a large run keeps, from 0 to 8. */
  int getWordCount() {
    return wordCount;
  }

  public double getKeptShare() {
    return (double) wordCount / RunSummary.WORDS_PER_LINE;
  }

  /** Records the size of {@code index}, 0 once it is closed. Its monitor must not be held. */
  void setEntryCount(KeyIndex index, long entryCount) {
    updateWordCount(index, entryCount).forEach(KeyIndex::scheduleSummaryLoad);
  }

  /** Returns the indexes that must load their summaries again. */
  private synchronized List<KeyIndex> updateWordCount(KeyIndex index, long entryCount) {
    entryCounts.compute(index, (_, _) -> entryCount == 0 ? null : entryCount);
    int newWordCount = RunSummary.WORDS_PER_LINE;
    while (newWordCount > 0 && computeBytes(newWordCount) > maxBytes) {
      newWordCount--;
    }
    if (newWordCount == wordCount) {
      return List.of();
    }
    if (newWordCount < wordCount) {
      LOG.warn(
          "Key filters are shortened to fit storage_memory_mib, so new payments read the disk more"
              + " often: requiredBytes={} maxBytes={} wordCount={}",
          computeBytes(RunSummary.WORDS_PER_LINE),
          maxBytes,
          newWordCount);
    }
    wordCount = newWordCount;
    return List.copyOf(entryCounts.keySet());
  }

  private long computeBytes(int keptWordCount) {
    return entryCounts.values().stream()
        .mapToLong(entryCount -> RunSummary.getSize(entryCount, keptWordCount))
        .sum();
  }
}
