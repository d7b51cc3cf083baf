package dev.lantern.gateway.admission;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;

/**
 * The merchants with the highest request rates on one loop, for operators. A ranking reads only the
 * last ranking's merchants and those that have since exceeded its lowest rate.
 */
public final class HeaviestMerchants {
  /** One merchant's request rate. */
  public record Rate(int merchantNumber, double requestsPerSecond) {}

  /** Lists a gateway's ranking on its admin port. */
  public static final String ADMIN_PATH = "/v1/heaviest-merchants";

  private static final int LOOP_RANK_COUNT = 32;
  private static final int GATEWAY_RANK_COUNT = 10;

  /** Keeps occasional merchants from creating a time series each. In requests a second. */
  private static final double MIN_GATEWAY_RATE = 1;

  private static final Comparator<Rate> HIGHEST_FIRST =
      Comparator.comparingDouble(Rate::requestsPerSecond)
          .reversed()
          .thenComparingInt(Rate::merchantNumber);

  private final IntHashSet candidates = new IntHashSet();
  private double entryRate;
  private volatile List<Rate> ranking = List.of();

  HeaviestMerchants() {}

  /** Sums the last rankings of a gateway's {@code loops}, highest first. Any thread may call it. */
  public static List<Rate> mergeRankings(Stream<HeaviestMerchants> loops) {
    return sumRates(loops.flatMap(loop -> loop.ranking.stream()));
  }

  /** Returns the highest sums of one merchant's {@code rates}, highest first. */
  public static List<Rate> sumRates(Stream<Rate> rates) {
    Map<Integer, Double> sums =
        rates.collect(Collectors.toMap(Rate::merchantNumber, Rate::requestsPerSecond, Double::sum));
    return sums.entrySet().stream()
        .map(entry -> new Rate(entry.getKey(), entry.getValue()))
        .filter(rate -> rate.requestsPerSecond() >= MIN_GATEWAY_RATE)
        .sorted(HIGHEST_FIRST)
        .limit(GATEWAY_RANK_COUNT)
        .toList();
  }

  void recordRate(int merchantNumber, double requestsPerSecond) {
    if (requestsPerSecond > entryRate) {
      candidates.add(merchantNumber);
    }
  }

  /** {@code currentRates} maps a merchant's number to its requests a second. */
  void updateRanking(IntToDoubleFunction currentRates) {
    List<Rate> rates =
        candidates.stream()
            .map(merchant -> new Rate(merchant, currentRates.applyAsDouble(merchant)))
            .sorted(HIGHEST_FIRST)
            .limit(LOOP_RANK_COUNT)
            .toList();
    candidates.clear();
    rates.forEach(rate -> candidates.add(rate.merchantNumber()));
    entryRate = rates.size() < LOOP_RANK_COUNT ? 0 : rates.getLast().requestsPerSecond();
    ranking = rates;
  }
}
