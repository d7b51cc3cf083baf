package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.settlement.proto.LostRefundCount;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts, by acquirer and amount, the refunds that the ledger lacks and that await an operator. */
public final class LostRefunds {
  private record Key(String acquirer, long amount) {}

  private final Map<Key, Long> counts =
      new TreeMap<>(Comparator.comparing(Key::acquirer).thenComparingLong(Key::amount));

  public LostRefunds(List<LostRefundCount> image) {
    image.forEach(entry -> addCount(entry.getAcquirer(), entry.getAmount(), entry.getCount()));
  }

  public List<LostRefundCount> captureImage() {
    return counts.entrySet().stream()
        .map(entry ->
            LostRefundCount.newBuilder()
                .setAcquirer(entry.getKey().acquirer())
                .setAmount(entry.getKey().amount())
                .setCount(entry.getValue())
                .build())
        .toList();
  }

  public void addCount(String acquirer, long amount, long change) {
    Key key = new Key(acquirer, amount);
    counts.merge(key, change, Long::sum);
    counts.remove(key, 0L);
  }

  void clearCounts() {
    counts.clear();
  }

  public boolean containsAmount(String acquirer, long amount) {
    return counts.containsKey(new Key(acquirer, amount));
  }

  /** Sums the refunds of at most {@code maxAmount} each. */
  public long sumAmounts(String acquirer, long maxAmount) {
    return counts.entrySet().stream()
        .filter(entry -> entry.getKey().acquirer().equals(acquirer))
        .filter(entry -> entry.getKey().amount() <= maxAmount)
        .mapToLong(entry -> entry.getKey().amount() * entry.getValue())
        .sum();
  }
}
