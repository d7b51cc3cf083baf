package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.AcquirerDegradation;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.RoutingFilter;
import dev.lantern.replication.proto.RoutingRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One acquirer in a {@link ClusterStatus}.
 *
 * @param weight null unless an operator has replaced the weight of the configuration file
 * @param rule the operator's settings in words, or null if there are none
 * @param degradation how it is slow or failing at the worst gateway of the active site, or null
 */
public record AcquirerStatus(
    String name,
    @Nullable Integer weight,
    boolean inMaintenance,
    Filter currencies,
    Filter brands,
    Filter merchants,
    @Nullable String rule,
    @Nullable String degradation) {

  /** Admits only {@code values}, or all but them if {@code except}. If empty, it admits all. */
  public record Filter(List<String> values, boolean except) {
    static Filter fromMessage(RoutingFilter filter) {
      return new Filter(List.copyOf(filter.getValuesList()), filter.getIsExclusion());
    }
  }

  static List<AcquirerStatus> describeAcquirers(ClusterView view, ClusterHealth health) {
    List<AcquirerDegradation> reports =
        health.getLiveGateways(Location.parseLabel(view.getActiveSite())).stream()
            .flatMap(name ->
                health.getNode(name).getReport().getGateway().getDegradedAcquirersList().stream())
            .sorted(Comparator.comparingInt(AcquirerDegradation::getWeightPercent))
            .toList();
    return RoutingRules.listAcquirers(view).stream()
        .map(name -> describeAcquirer(RoutingRules.getRule(view, name), reports))
        .toList();
  }

  private static AcquirerStatus describeAcquirer(
      RoutingRule rule, List<AcquirerDegradation> reports) {
    List<String> settings = RoutingRules.describeRule(rule);
    return new AcquirerStatus(
        rule.getAcquirer(),
        rule.hasWeight() ? rule.getWeight() : null,
        rule.getIsInMaintenance(),
        Filter.fromMessage(rule.getCurrencies()),
        Filter.fromMessage(rule.getBrands()),
        Filter.fromMessage(rule.getMerchants()),
        settings.isEmpty() ? null : String.join("; ", settings),
        reports.stream()
            .filter(report -> report.getAcquirer().equals(rule.getAcquirer()))
            .findFirst()
            .map(AcquirerStatus::describeDegradation)
            .orElse(null));
  }

  private static String describeDegradation(AcquirerDegradation report) {
    List<String> parts = new ArrayList<>();
    if (report.getErrorPercent() > 0) {
      parts.add("FAILING: " + report.getErrorPercent() + "% of authorizations get no decision");
    }
    if (report.getLatencyMs() > 0) {
      parts.add("SLOW: responses take " + report.getLatencyMs() + " ms");
    }
    if (parts.isEmpty()) {
      parts.add("recovering");
    }
    if (report.getWeightPercent() < 100) {
      parts.add("gets " + report.getWeightPercent() + "% of its weight");
    }
    return String.join("; ", parts);
  }
}
