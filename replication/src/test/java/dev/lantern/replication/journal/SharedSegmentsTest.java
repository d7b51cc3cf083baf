package dev.lantern.replication.journal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard retains a small entry in every segment, while another fills and trims them. */
final class SharedSegmentsTest {
  private static final int SEGMENT_BYTES = 256 * 1024;
  private static final int SEGMENT_COUNT = 12;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ByteString> retainedEntries = new ArrayList<>();
  @TempDir private Path directory;
  private ShardLog retainingLog;
  private ShardLog busyLog;

  @BeforeEach
  void openJournal() throws IOException {
    tasks.clear();
    backgroundTasks.clear();
    Journal journal =
        new Journal(
            new Journal.Environment(
                new FileDisk(directory), tasks::add, backgroundTasks::add, () -> 0, random),
            new Journal.Settings(SEGMENT_BYTES, 0, 0));
    retainingLog = journal.openShardLog(0, tasks::add);
    busyLog = journal.openShardLog(1, tasks::add);
    runAllTasks();
  }

  @Test
  void freesTheSpaceOfATrimmedShardBesideRetainedEntries() throws IOException {
    for (int count = 0; count < SEGMENT_COUNT; count++) {
      fillSegment();
      busyLog.trimThrough(busyLog.getLastIndex());
      runAllTasks();
    }

    assertThat(measureAllocatedBytes()).isLessThan(8L * SEGMENT_BYTES);
    assertThat(readRetainedEntries()).isEqualTo(retainedEntries);
    openJournal();
    assertThat(readRetainedEntries()).isEqualTo(retainedEntries);
    assertThat(busyLog.getLastIndex()).isEqualTo(SEGMENT_COUNT);
  }

  @Test
  void keepsPinnedEntriesInMemoryUpToTheLimit() {
    ByteString entry = createEntry(100);
    busyLog.pinEntriesAfter(2, 3L * entry.size());
    List<Long> cachedCounts = new ArrayList<>();

    for (int count = 0; count < 6; count++) {
      busyLog.appendEncodedEntry(entry);
      busyLog.releaseThrough(busyLog.getLastIndex());
      cachedCounts.add(busyLog.getCacheBytes() / entry.size());
    }

    assertThat(cachedCounts).containsExactly(0L, 0L, 1L, 2L, 3L, 3L);
  }

  @Test
  void endsAReadWhoseEntriesAreCompactedBeforeItStarts() {
    fillJournal();
    // The read is issued before the trim, and reaches the disk after the compaction.
    List<List<ByteString>> results = new ArrayList<>();
    busyLog.readEntries(1, 1, results::add);
    Runnable delayedRead = backgroundTasks.remove();
    trimBusyLog();
    runAllTasks();

    delayedRead.run();
    runAllTasks();

    assertThat(results).containsExactly(List.of());
  }

  @Test
  void leavesADamagedSegmentUnchanged() throws IOException {
    fillJournal();
    Path segment = directory.resolve("0000000000000001.segment");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[SEGMENT_BYTES / 2] ^= 1;
    Files.write(segment, bytes);

    trimBusyLog();
    runAllTasks();

    assertThat(segment).hasBinaryContent(bytes);
    assertThat(measureAllocatedBytes()).isLessThan(8L * SEGMENT_BYTES);
  }

  @Test
  void ignoresTheRemainsOfAnInterruptedCopy() throws IOException {
    fillJournal();
    Files.write(directory.resolve("compacted"), createEntry(SEGMENT_BYTES).toByteArray());

    trimBusyLog();
    runAllTasks();
    openJournal();

    assertThat(busyLog.getStart().getIndex()).isEqualTo(SEGMENT_COUNT);
    assertThat(readRetainedEntries()).isEqualTo(retainedEntries);
  }

  private void fillJournal() {
    for (int count = 0; count < SEGMENT_COUNT; count++) {
      fillSegment();
      runAllTasks();
    }
  }

  private void trimBusyLog() {
    busyLog.trimThrough(busyLog.getLastIndex());
    fillSegment();
  }

  private void fillSegment() {
    retainedEntries.add(createEntry(100));
    retainingLog.appendEncodedEntry(retainedEntries.getLast());
    busyLog.appendEncodedEntry(createEntry(SEGMENT_BYTES));
    busyLog.sync(() -> {});
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    retainingLog.releaseThrough(retainingLog.getLastIndex());
    busyLog.releaseThrough(busyLog.getLastIndex());
  }

  private ByteString createEntry(int commandBytes) {
    byte[] command = new byte[commandBytes];
    random.nextBytes(command);
    return Entry.newBuilder()
        .setTerm(1)
        .addCommands(ByteString.copyFrom(command))
        .build()
        .toByteString();
  }

  private List<ByteString> readRetainedEntries() {
    List<ByteString> entries = new ArrayList<>();
    while (entries.size() < retainingLog.getLastIndex()) {
      int previousCount = entries.size();
      retainingLog.readEntries(previousCount + 1L, retainingLog.getLastIndex(), entries::addAll);
      runAllTasks();
      assertThat(entries).hasSizeGreaterThan(previousCount);
    }
    return entries;
  }

  private void runAllTasks() {
    while (!tasks.isEmpty() || !backgroundTasks.isEmpty()) {
      (tasks.isEmpty() ? backgroundTasks : tasks).remove().run();
    }
  }

  /** Java has no call for the space that a file with holes occupies. */
  private long measureAllocatedBytes() throws IOException {
    Process process = new ProcessBuilder("du", "-sB1", directory.toString()).start();
    String output = new String(process.getInputStream().readAllBytes(), US_ASCII);
    return Long.parseLong(output.substring(0, output.indexOf('\t')));
  }
}
