package dev.lantern.store.storage.index;

import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The stored part of a key index. Each batch of entries becomes a run, and a background thread
 * merges runs, so that their number grows with the logarithm of the entry count.
 *
 * <p>The caller commits a batch by storing the batch count elsewhere. Thread-safe, but one thread
 * adds the batches. The monitor guards {@code runs}, and is never held during a write.
 */
public final class KeyIndex implements AutoCloseable {
  /** Bounds a merge's time and temporary space: a run of this size has 4.8 GB. */
  private static final int MAX_RUN_ENTRY_COUNT = 1 << 28;

  /** A merge pauses after each slice for as long as the slice took. */
  private static final int SLICE_ENTRY_COUNT = 1 << 16;

  /** The summary of a larger run, over 2 MB, is loaded in the background, and can be shortened. */
  private static final int MAX_PRELOADED_ENTRY_COUNT = 1 << 20;

  private final Path directory;
  private final double mergeRatio;
  private final FilterBudget budget;
  private final List<Run> runs = new ArrayList<>();
  private final ByteBuffer lookupBlock = ByteBuffer.allocateDirect(RunFile.BLOCK_BYTES);
  private final ExecutorService mergeThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("index-merge").factory());
  private long committedBatchCount;

  /** Written only so that the compiler keeps the loads in {@link #findSequence}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  private volatile @Nullable IOException mergeFailure;
  private volatile boolean isClosed;

  private KeyIndex(Path directory, double mergeRatio, FilterBudget budget) {
    this.budget = budget;
    this.directory = directory;
    this.mergeRatio = mergeRatio;
  }

  /**
   * Opens the first {@code batchCount} batches in {@code directory}, and deletes later ones. A run
   * is merged once the newer ones hold {@code mergeRatio} times its entries.
   */
  public static KeyIndex openIndex(
      Path directory, long batchCount, double mergeRatio, FilterBudget budget) throws IOException {
    KeyIndex index = new KeyIndex(directory, mergeRatio, budget);
    try {
      for (RunRange range : RunRange.recoverRanges(directory, batchCount)) {
        index.runs.add(Run.openRun(directory, range));
        if (index.runs.getLast().entryCount() <= MAX_PRELOADED_ENTRY_COUNT) {
          index.loadSummary(index.runs.getLast());
        }
      }
      index.reportEntryCount();
      index.scheduleSummaryLoad();
      return index;
    } catch (IOException e) {
      index.close();
      throw e;
    }
  }

  /** Returns the sequence of {@code hash}, or {@link ShardStorage#NO_SEQUENCE}. */
  public synchronized long findSequence(long hash) throws IOException {
    int checksum = 0;
    for (Run run : runs) {
      checksum += run.prefetchLine(hash);
    }
    prefetchChecksum = checksum;
    for (Run run : runs) {
      long sequence = run.findSequence(hash, lookupBlock);
      if (sequence != ShardStorage.NO_SEQUENCE) {
        return sequence;
      }
    }
    return ShardStorage.NO_SEQUENCE;
  }

  /** Stores a batch durably, unless it is empty. Also reports the failure of background work. */
  public void addBatch(IndexBatch batch) throws IOException {
    IOException failure = mergeFailure;
    if (failure != null) {
      throw failure;
    }
    if (batch.getEntryCount() == 0) {
      return;
    }
    long[] entries = batch.sortEntries();
    long number = getBatchCount() + 1;
    try (RunWriter writer =
        new RunWriter(directory, new RunRange(number, number), batch.getEntryCount())) {
      for (int index = 0; index < entries.length; index += 2) {
        writer.addEntry(entries[index], entries[index + 1]);
      }
      replaceRuns(List.of(), writer.finishRun());
    }
    reportEntryCount();
    if (batch.getEntryCount() > MAX_PRELOADED_ENTRY_COUNT) {
      scheduleSummaryLoad();
    }
  }

  /** Returns the memory of the summaries that are loaded. */
  synchronized long getSummaryBytes() {
    return runs.stream().mapToLong(Run::getSummaryBytes).sum();
  }

  synchronized void scheduleSummaryLoad() {
    if (!isClosed) {
      mergeThread.execute(this::loadSummaries);
    }
  }

  public synchronized long getBatchCount() {
    return runs.isEmpty() ? 0 : runs.getLast().range().lastNumber();
  }

  /** Lets the batches so far be merged. From now on they can be opened or read only as a whole. */
  public synchronized void commitBatches() {
    if (!isClosed && committedBatchCount != getBatchCount()) {
      committedBatchCount = getBatchCount();
      mergeThread.execute(this::mergeDueRuns);
    }
  }

  /** Captures the first {@code batchCount} batches, which include every committed one. */
  public synchronized IndexCursor openCursor(long batchCount) throws IOException {
    if (batchCount < committedBatchCount || batchCount > getBatchCount()) {
      throw new IllegalArgumentException(
          "batchCount=%d is outside %d to %d"
              .formatted(batchCount, committedBatchCount, getBatchCount()));
    }
    return new IndexCursor(listRuns(batchCount));
  }

  public synchronized List<Path> listFiles() {
    return runs.stream().map(run -> run.file().getPath()).toList();
  }

  /** Links the runs into {@code target}, without holding up lookups. Called between batches. */
  public void linkFiles(Path target) throws IOException {
    List<Path> files;
    do {
      files = listFiles();
      for (Path file : files) {
        try {
          Files.createLink(target.resolve(file.getFileName()), file);
        } catch (NoSuchFileException | FileAlreadyExistsException e) {
          if (e instanceof NoSuchFileException && listFiles().contains(file)) {
            throw new CorruptFileException(file + " is missing", e);
          }
        }
      }
    } while (!files.equals(listFiles()));
    // Deletes the inputs of a merge that ended meanwhile.
    RunRange.recoverRanges(target, getBatchCount());
  }

  public synchronized long getStoredBytes() {
    return runs.stream().mapToLong(Run::getStoredBytes).sum();
  }

  /** Cancels a merge in progress, and waits for its thread. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      isClosed = true;
    }
    mergeThread.close();
    budget.setEntryCount(this, 0);
    for (Run run : runs) {
      run.close();
    }
  }

  private List<Run> listRuns(long batchCount) {
    return runs.stream().filter(run -> run.range().lastNumber() <= batchCount).toList();
  }

  /** Each run without a summary costs a lookup the same, so the smallest go first. */
  private void loadSummaries() {
    try {
      List<Run> currentRuns;
      synchronized (this) {
        currentRuns = List.copyOf(runs);
      }
      for (Run run : currentRuns.reversed()) {
        loadSummary(run);
      }
    } catch (IOException e) {
      mergeFailure = e;
    }
  }

  /** Gives {@code run} the summary that the budget allows. Lookups continue meanwhile. */
  private void loadSummary(Run run) throws IOException {
    int wordCount =
        run.entryCount() <= MAX_PRELOADED_ENTRY_COUNT
            ? RunSummary.WORDS_PER_LINE
            : budget.getWordCount();
    if (isClosed || run.hasSummary(wordCount)) {
      return;
    }
    RunSummary summary = run.file().readSummary(run.entryCount(), wordCount);
    RunSummary previous;
    synchronized (this) {
      previous = run.replaceSummary(summary);
    }
    if (previous != null) {
      previous.close();
    }
  }

  private void reportEntryCount() {
    long entryCount;
    synchronized (this) {
      entryCount = runs.stream().mapToLong(Run::entryCount).sum();
    }
    budget.setEntryCount(this, entryCount);
  }

  private void mergeDueRuns() {
    try {
      for (List<Run> inputs = selectDueRuns(); !inputs.isEmpty(); inputs = selectDueRuns()) {
        mergeRuns(inputs);
        loadSummaries();
      }
    } catch (IOException e) {
      mergeFailure = e;
    }
  }

  /** Returns the oldest run that is due and all newer committed ones, or nothing. */
  private synchronized List<Run> selectDueRuns() {
    List<Run> candidates = isClosed ? List.of() : listRuns(committedBatchCount);
    int firstIndex = candidates.size();
    long newerEntryCount = 0;
    for (int index = candidates.size() - 1; index >= 0; index--) {
      long entryCount = candidates.get(index).entryCount();
      if (newerEntryCount >= mergeRatio * entryCount
          && newerEntryCount + entryCount <= MAX_RUN_ENTRY_COUNT) {
        firstIndex = index;
      }
      newerEntryCount += entryCount;
    }
    return candidates.subList(firstIndex, candidates.size());
  }

  private void mergeRuns(List<Run> inputs) throws IOException {
    RunRange range =
        new RunRange(
            inputs.getFirst().range().firstNumber(), inputs.getLast().range().lastNumber());
    int entryCount = inputs.stream().mapToInt(Run::entryCount).sum();
    try (IndexCursor cursor = new IndexCursor(inputs);
        RunWriter writer = new RunWriter(directory, range, entryCount)) {
      while (copySlice(cursor, writer)) {
        if (isClosed) {
          return;
        }
      }
      replaceRuns(inputs, writer.finishRun());
    }
    for (Run input : inputs) {
      input.close();
      Files.delete(input.file().getPath());
    }
  }

  /** Returns whether entries may remain. */
  private static boolean copySlice(IndexCursor cursor, RunWriter writer) throws IOException {
    long startNanos = System.nanoTime();
    for (int count = 0; count < SLICE_ENTRY_COUNT; count++) {
      if (!cursor.readEntry()) {
        return false;
      }
      writer.addEntry(cursor.getHash(), cursor.getSequence());
    }
    LockSupport.parkNanos(System.nanoTime() - startNanos);
    return true;
  }

  private synchronized void replaceRuns(List<Run> inputs, Run output) {
    runs.add(inputs.isEmpty() ? runs.size() : runs.indexOf(inputs.getFirst()), output);
    runs.removeAll(inputs);
  }
}
