package dev.lantern.acquirer.routing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.replication.proto.RoutingFilter;
import dev.lantern.replication.proto.RoutingRule;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Which payments an operator lets one acquirer have.
 *
 * @param weight 0 during maintenance
 */
record Eligibility(
    int weight, Filter<String> currencies, Filter<String> brands, Filter<Integer> merchants) {
  record Filter<T>(Set<T> values, boolean isExclusion) {
    static <T> Filter<T> ofMessage(RoutingFilter filter, Function<String, T> parser) {
      return new Filter<>(
          filter.getValuesList().stream().map(parser).collect(Collectors.toSet()),
          filter.getIsExclusion());
    }

    boolean admitsValue(T value) {
      return values.isEmpty() || values.contains(value) != isExclusion;
    }
  }

  static Eligibility ofRule(AcquirerProfile profile, RoutingRule rule) {
    int weight = rule.hasWeight() ? rule.getWeight() : profile.weight();
    return new Eligibility(
        rule.getIsInMaintenance() ? 0 : weight,
        Filter.ofMessage(rule.getCurrencies(), currency -> currency),
        Filter.ofMessage(rule.getBrands(), brand -> brand),
        Filter.ofMessage(rule.getMerchants(), id -> MerchantIds.parseId(id).orElse(0)));
  }

  boolean admitsPayment(PaymentTraits payment) {
    return weight > 0
        && (payment.currency().isEmpty() || currencies.admitsValue(payment.currency()))
        && brands.admitsValue(payment.brand())
        && merchants.admitsValue(payment.merchant());
  }
}
