package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.RoutingFilter;
import dev.lantern.replication.proto.RoutingRule;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoutingRulesTest {
  private final ClusterView.Builder view =
      ClusterView.newBuilder().setFormatVersion(ClusterFormat.CURRENT);

  RoutingRulesTest() {
    view.getSettingsBuilder().addAcquirersBuilder().getIdentityBuilder().setName("x");
  }

  @Test
  void changesOnlyTheGivenSettingsAndDropsARuleThatRestrictsNothing() {
    RoutingFilter dollars = RoutingFilter.newBuilder().addValues("usd").build();
    RoutingFilter notEuros =
        RoutingFilter.newBuilder().addValues("eur").setIsExclusion(true).build();

    applyChange(createChange().setWeight(0).setCurrencies(dollars));
    assertThat(applyChange(createChange().setIsInMaintenance(true)))
        .containsExactly("in maintenance", "weight 0", "only the currencies usd");
    assertThat(applyChange(createChange().setWeight(-1).setCurrencies(notEuros)))
        .containsExactly("in maintenance", "all currencies except eur");
    applyChange(
        createChange().setIsInMaintenance(false).setCurrencies(RoutingFilter.getDefaultInstance()));

    assertThat(view.getRoutingRulesList()).isEmpty();
  }

  @Test
  void refusesAnUnknownAcquirerAndAnOlderFormat() {
    assertThat(RoutingRules.applyChange(view, createChange().setAcquirer("y").setWeight(1).build()))
        .hasValueSatisfying(cause -> assertThat(cause).contains("'y' is not one of [x]"));
    view.setFormatVersion(FormatVersions.FORMAT_3);
    assertThat(RoutingRules.applyChange(view, createChange().setWeight(1).build()))
        .hasValueSatisfying(cause -> assertThat(cause).contains("format 4"));

    assertThat(view.getRoutingRulesList()).isEmpty();
  }

  private List<String> applyChange(RoutingRule.Builder change) {
    assertThat(RoutingRules.applyChange(view, change.build())).isEmpty();
    return RoutingRules.describeRule(RoutingRules.getRule(view.build(), "x"));
  }

  private static RoutingRule.Builder createChange() {
    return RoutingRule.newBuilder().setAcquirer("x");
  }
}
