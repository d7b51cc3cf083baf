package dev.lantern.cli;

import static java.util.Objects.requireNonNullElse;

import dev.lantern.replication.witness.AcquirerStatus;
import dev.lantern.replication.witness.AcquirerStatus.Filter;
import dev.lantern.witness.RoutingChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Finds the payments for which a change of one acquirer's routing rule leaves no acquirer. */
final class RoutingCoverage {
  /** Stands for every value that no rule lists. */
  private static final String UNLISTED = "(any unlisted)";

  private record Rule(boolean hasWeight, Filter currencies, Filter brands, Filter merchants) {}

  private RoutingCoverage() {}

  /** Describes a payment that only {@code name} admits now, and that {@code change} excludes. */
  static Optional<String> findExcludedPayment(
      List<AcquirerStatus> acquirers,
      Map<String, Integer> configuredWeights,
      String name,
      RoutingChange change) {
    RoutingChange noChange = new RoutingChange(null, null, null, null, null);
    // The changed acquirer's current rule comes first, and its new rule last.
    List<Rule> rules = new ArrayList<>();
    Rule changedRule = null;
    for (AcquirerStatus acquirer : acquirers) {
      int configuredWeight = configuredWeights.getOrDefault(acquirer.name(), 0);
      boolean isChanged = acquirer.name().equals(name);
      rules.add(isChanged ? 0 : rules.size(), applyChange(acquirer, configuredWeight, noChange));
      if (isChanged) {
        changedRule = applyChange(acquirer, configuredWeight, change);
      }
    }
    if (changedRule == null) {
      return Optional.empty();
    }
    rules.add(changedRule);

    Map<BitSet, String> brands = groupValues(rules, Rule::brands);
    Map<BitSet, String> merchants = groupValues(rules, Rule::merchants);
    for (var currency : groupValues(rules, Rule::currencies).entrySet()) {
      for (var brand : brands.entrySet()) {
        for (var merchant : merchants.entrySet()) {
          BitSet admittingRules = (BitSet) currency.getKey().clone();
          admittingRules.and(brand.getKey());
          admittingRules.and(merchant.getKey());
          if (admittingRules.length() == 1) {
            return Optional.of(
                "currency %s, brand %s and merchant %s"
                    .formatted(currency.getValue(), brand.getValue(), merchant.getValue()));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static Rule applyChange(
      AcquirerStatus acquirer, int configuredWeight, RoutingChange change) {
    int weight =
        requireNonNullElse(
            change.weight(),
            requireNonNullElse(acquirer.weight(), RoutingChange.CONFIGURED_WEIGHT));
    return new Rule(
        (weight == RoutingChange.CONFIGURED_WEIGHT ? configuredWeight : weight) > 0
            && !requireNonNullElse(change.inMaintenance(), acquirer.inMaintenance()),
        requireNonNullElse(change.currencies(), acquirer.currencies()),
        requireNonNullElse(change.brands(), acquirer.brands()),
        requireNonNullElse(change.merchants(), acquirer.merchants()));
  }

  /** Returns one value for each set of indexes of the rules that admit it. */
  private static Map<BitSet, String> groupValues(List<Rule> rules, Function<Rule, Filter> getter) {
    List<String> values = new ArrayList<>(List.of(UNLISTED));
    rules.forEach(rule -> values.addAll(getter.apply(rule).values()));
    Map<BitSet, String> groups = new LinkedHashMap<>();
    for (String value : values) {
      BitSet admittingRules = new BitSet();
      for (int index = 0; index < rules.size(); index++) {
        Filter filter = getter.apply(rules.get(index));
        boolean isAdmitted =
            filter.values().isEmpty() || filter.values().contains(value) != filter.except();
        admittingRules.set(index, isAdmitted && rules.get(index).hasWeight());
      }
      groups.putIfAbsent(admittingRules, value);
    }
    return groups;
  }
}
