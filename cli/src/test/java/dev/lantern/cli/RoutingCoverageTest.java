package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.witness.AcquirerStatus;
import dev.lantern.replication.witness.AcquirerStatus.Filter;
import dev.lantern.witness.RoutingChange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RoutingCoverageTest {
  private static final Filter ALL = new Filter(List.of(), false);
  private static final Filter EXCEPT_AMEX = new Filter(List.of("amex"), true);
  private static final RoutingChange MAINTENANCE = new RoutingChange(null, true, null, null, null);

  @Test
  void acceptsAChangeWhosePaymentsAnotherAcquirerTakes() {
    assertThat(findExcludedPayment(createStatus("x", false, ALL), MAINTENANCE)).isEmpty();
  }

  @Test
  void findsTheExclusionOfTheLastAcquirer() {
    AcquirerStatus other = createStatus("x", true, ALL);

    assertThat(findExcludedPayment(other, MAINTENANCE)).isPresent();
    assertThat(findExcludedPayment(other, new RoutingChange(0, null, null, null, null)))
        .isPresent();
    assertThat(findExcludedPayment(other, new RoutingChange(5, null, null, null, null))).isEmpty();
  }

  @Test
  void countsNoAcquirerWhoseConfiguredWeightIsZero() {
    assertThat(findExcludedPayment(createStatus("new", false, ALL), MAINTENANCE)).isPresent();
  }

  @Test
  void namesTheOnlyBrandThatLosesItsAcquirer() {
    assertThat(findExcludedPayment(createStatus("x", false, EXCEPT_AMEX), MAINTENANCE))
        .hasValueSatisfying(payment -> assertThat(payment).contains("brand amex"));
  }

  private static Optional<String> findExcludedPayment(AcquirerStatus other, RoutingChange change) {
    return RoutingCoverage.findExcludedPayment(
        List.of(other, createStatus("y", false, ALL)),
        Map.of("x", 1, "y", 1, "new", 0),
        "y",
        change);
  }

  private static AcquirerStatus createStatus(String name, boolean isInMaintenance, Filter brands) {
    return new AcquirerStatus(name, null, isInMaintenance, ALL, brands, ALL, null, null);
  }
}
