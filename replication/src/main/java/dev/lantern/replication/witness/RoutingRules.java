package dev.lantern.replication.witness;

import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterAcquirer;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.RoutingFilter;
import dev.lantern.replication.proto.RoutingRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Applies an operator's change to the routing rules of the view. */
final class RoutingRules {
  private RoutingRules() {}

  /** Returns the acquirers that the cluster has now, in the order of their names. */
  static List<String> listAcquirers(ClusterView view) {
    return view.getSettings().getAcquirersList().stream()
        .filter(acquirer -> acquirer.getState() != ClusterAcquirer.State.RETIRED)
        .map(acquirer -> acquirer.getIdentity().getName())
        .toList();
  }

  static RoutingRule getRule(ClusterView view, String acquirer) {
    return view.getRoutingRulesList().stream()
        .filter(rule -> rule.getAcquirer().equals(acquirer))
        .findFirst()
        .orElse(RoutingRule.newBuilder().setAcquirer(acquirer).build());
  }

  /** Returns the cause of a refusal, which leaves {@code next} unchanged. */
  static Optional<String> applyChange(ClusterView.Builder next, RoutingRule change) {
    ClusterView view = next.build();
    if (!ClusterFormat.hasFormat4(view)) {
      return Optional.of("routing rules need cluster format 4; upgrade every node first");
    }
    List<String> acquirers = listAcquirers(view);
    if (!acquirers.contains(change.getAcquirer())) {
      return Optional.of(
          "acquirer '%s' is not one of %s, which every running store and gateway has"
              .formatted(change.getAcquirer(), acquirers));
    }
    Map<String, RoutingRule> rules = new TreeMap<>();
    acquirers.forEach(acquirer -> rules.put(acquirer, getRule(view, acquirer)));
    rules.put(change.getAcquirer(), mergeChange(getRule(view, change.getAcquirer()), change));
    next.clearRoutingRules();
    rules.values().stream()
        .filter(rule -> !describeRule(rule).isEmpty())
        .forEach(next::addRoutingRules);
    return Optional.empty();
  }

  /** Returns the settings that {@code rule} has, which can be those of a command. */
  static List<String> describeRule(RoutingRule rule) {
    List<String> settings = new ArrayList<>();
    if (rule.hasIsInMaintenance()) {
      settings.add(rule.getIsInMaintenance() ? "in maintenance" : "not in maintenance");
    }
    if (rule.hasWeight()) {
      settings.add(rule.getWeight() < 0 ? "the configured weight" : "weight " + rule.getWeight());
    }
    if (rule.hasCurrencies()) {
      settings.add(describeFilter("currencies", rule.getCurrencies()));
    }
    if (rule.hasBrands()) {
      settings.add(describeFilter("brands", rule.getBrands()));
    }
    if (rule.hasMerchants()) {
      settings.add(describeFilter("merchants", rule.getMerchants()));
    }
    return settings;
  }

  private static String describeFilter(String subject, RoutingFilter filter) {
    String values = String.join(",", filter.getValuesList());
    if (values.isEmpty()) {
      return "all " + subject;
    }
    return filter.getIsExclusion()
        ? "all " + subject + " except " + values
        : "only the " + subject + " " + values;
  }

  /** The result has no field that restricts nothing. */
  private static RoutingRule mergeChange(RoutingRule rule, RoutingRule change) {
    RoutingRule.Builder merged = RoutingRule.newBuilder().setAcquirer(rule.getAcquirer());
    RoutingRule weighted = change.hasWeight() ? change : rule;
    if (weighted.hasWeight() && weighted.getWeight() >= 0) {
      merged.setWeight(weighted.getWeight());
    }
    if ((change.hasIsInMaintenance() ? change : rule).getIsInMaintenance()) {
      merged.setIsInMaintenance(true);
    }
    findFilter((change.hasCurrencies() ? change : rule).getCurrencies())
        .ifPresent(merged::setCurrencies);
    findFilter((change.hasBrands() ? change : rule).getBrands()).ifPresent(merged::setBrands);
    findFilter((change.hasMerchants() ? change : rule).getMerchants())
        .ifPresent(merged::setMerchants);
    return merged.build();
  }

  private static Optional<RoutingFilter> findFilter(RoutingFilter filter) {
    return Optional.of(filter).filter(it -> it.getValuesCount() > 0);
  }
}
