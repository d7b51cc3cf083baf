package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.testkit.SimulatedWorld;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class InvalidKeyFilterTest {
  private final ShardStorage storage =
      new MemoryShardStorage(new SimulatedWorld(1).startProcess("store"));
  private final InvalidKeyMarks marks = new InvalidKeyMarks(storage);
  private final InvalidKeyFilter filter = new InvalidKeyFilter(storage);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void passesEveryStoredMarkDuringAndAfterLoading() {
    long[] markedHashes =
        LongStream.concat(
                LongStream.of(0, -1, Long.MIN_VALUE),
                random.longs(2L * InvalidKeyFilter.MARKS_PER_STEP))
            .toArray();
    LongStream.of(markedHashes).forEach(marks::addMark);

    for (int step = 0; step < 3; step++) {
      assertThat(random.longs(100)).allMatch(filter::mayHaveMark);
      filter.continueLoading();
    }

    assertThat(LongStream.of(markedHashes)).allMatch(filter::mayHaveMark);
    assertThat(random.longs(1_000).filter(filter::mayHaveMark)).hasSizeLessThan(10);
  }

  @Test
  void passesAMarkThatIsAddedBehindTheLoadedPosition() {
    random.longs(InvalidKeyFilter.MARKS_PER_STEP + 1).forEach(marks::addMark);
    filter.continueLoading();
    marks.addMark(1);
    filter.addMark(1);
    filter.continueLoading();

    assertThat(filter.mayHaveMark(1)).isTrue();
    assertThat(filter.mayHaveMark(2)).isFalse();
  }

  @Test
  void forgetsEvictedMarksAndKeepsStoredOnesAfterAFlood() {
    marks.addMark(1);
    filter.continueLoading();
    LongStream.range(0, InvalidKeyFilter.MAX_ADDED_COUNT).forEach(_ -> filter.addMark(2));
    assertThat(filter.mayHaveMark(1)).isTrue();

    filter.continueLoading();

    assertThat(filter.mayHaveMark(1)).isTrue();
    assertThat(filter.mayHaveMark(2)).isFalse();
  }
}
