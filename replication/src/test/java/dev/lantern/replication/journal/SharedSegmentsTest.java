package dev.lantern.replication.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SharedSegmentsTest {
  private static final int SEGMENT_BYTES = 1024;

  @Test
  @ExpectedToFail("One retained entry keeps every later segment, whichever shards those hold")
  void removesTheSegmentsOfATrimmedShardBesideARetainedEntry(@TempDir Path directory)
      throws IOException {
    Queue<Runnable> tasks = new ArrayDeque<>();
    Disk disk = new FileDisk(directory);
    Journal journal =
        new Journal(
            new Journal.Environment(disk, tasks::add, tasks::add, () -> 0, new SplittableRandom(1)),
            new Journal.Settings(SEGMENT_BYTES, 1, 0));
    Entry entry =
        Entry.newBuilder()
            .setTerm(1)
            .addCommands(ByteString.copyFrom(new byte[SEGMENT_BYTES]))
            .build();
    journal.openShardLog(0, tasks::add).appendEntry(entry);
    ShardLog busyLog = journal.openShardLog(1, tasks::add);

    for (int count = 0; count < 12; count++) {
      busyLog.appendEntry(entry);
      busyLog.sync(() -> busyLog.trimThrough(busyLog.getLastIndex()));
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }

    assertThat(disk.listFiles()).hasSizeLessThan(8);
  }
}
