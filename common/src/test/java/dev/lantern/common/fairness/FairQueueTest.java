package dev.lantern.common.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
  private static final int BURST_COST = 2;

  private final FairQueue<String> queue = new FairQueue<>(BURST_COST);

  @Test
  void alternatesBetweenBackloggedKeysInTheOrderOfEachKeysArrivals() {
    addItems(1, "a", 4);
    addItems(2, "b", 2);

    assertThat(removeItems(6)).containsExactly("a0", "b0", "a1", "b1", "a2", "a3");
  }

  @Test
  void sharesCostAndNotItems() {
    addItems(1, "a", 4);
    queue.addItem(2, 3, "large0");
    queue.addItem(2, 3, "large1");

    assertThat(removeItems(6)).containsExactly("a0", "large0", "a1", "a2", "a3", "large1");
  }

  @Test
  void servesOnlyTheBurstOfAnIdleKeyBeforeABacklog() {
    addItems(1, "a", 100);
    removeItems(50);
    assertThat(queue.getExcess(1)).isEqualTo(51);
    assertThat(queue.getExcess(2)).isEqualTo(-BURST_COST);
    addItems(2, "b", 5);

    assertThat(removeItems(7)).containsExactly("b0", "b1", "b2", "a50", "b3", "a51", "b4");
  }

  @Test
  void refundsTheNewestItemOfTheHeaviestKey() {
    addItems(1, "a", 10);
    addItems(2, "b", 5);
    FairQueue.Entry<String> last = queue.getLast();

    assertThat(queue.removeLast()).isEqualTo("a9");
    assertThat(last.getItem()).isNull();
    assertThat(queue.getExcess(1)).isEqualTo(9 - BURST_COST);
  }

  @Test
  void chargesAKeyNothingForABacklogThatHasExpired() {
    List<FairQueue.Entry<String>> entries =
        Stream.generate(() -> queue.addItem(1, 1, "a")).limit(100).toList();
    entries.forEach(queue::expireEntry);

    assertThat(queue.getExcess(1)).isZero();
  }

  @Test
  void remembersAHeavyKeyThroughAFloodOfInventedOnes() {
    queue.chargeKey(0, 100);
    for (int key = 1; key < 1_000_000; key++) {
      queue.chargeKey(key, 1);
    }

    assertThat(queue.getExcess(0)).isEqualTo(100 - BURST_COST);
    assertThat(queue.getExcess(1)).isEqualTo(-BURST_COST);
  }

  @Test
  void forgetsUsageOnlyWhileEmpty() {
    addItems(1, "a", 10);
    queue.forgetUsage();
    assertThat(queue.getExcess(1)).isPositive();

    removeItems(10);
    queue.forgetUsage();
    assertThat(queue.getExcess(1)).isEqualTo(-BURST_COST);
  }

  private void addItems(long key, String prefix, int count) {
    for (int index = 0; index < count; index++) {
      queue.addItem(key, 1, prefix + index);
    }
  }

  private List<String> removeItems(int count) {
    return Stream.generate(queue::removeFirst).limit(count).toList();
  }
}
