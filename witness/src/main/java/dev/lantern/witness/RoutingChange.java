package dev.lantern.witness;

import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.replication.proto.RoutingFilter;
import dev.lantern.replication.proto.RoutingRule;
import dev.lantern.replication.witness.AcquirerStatus.Filter;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A change of the payments that one acquirer gets. Null leaves a setting as it is.
 *
 * @param weight {@link #CONFIGURED_WEIGHT} restores that of the configuration file
 */
public record RoutingChange(
    @Nullable Integer weight,
    @Nullable Boolean inMaintenance,
    @Nullable Filter currencies,
    @Nullable Filter brands,
    @Nullable Filter merchants) {
  public static final int CONFIGURED_WEIGHT = -1;

  private static final int MAX_WEIGHT = 1_000_000;

  /** Every node gets the rules with each change of the view. */
  private static final int MAX_VALUE_COUNT = 200;

  private static final List<String> BRANDS =
      List.of("visa", "mastercard", "amex", "discover", "diners", "jcb", "unionpay", "unknown");

  /** Throws {@link IllegalArgumentException} for an invalid value, or if nothing is changed. */
  RoutingRule toMessage(String acquirer) {
    RoutingRule.Builder rule = RoutingRule.newBuilder();
    if (weight != null && (weight < CONFIGURED_WEIGHT || weight > MAX_WEIGHT)) {
      throw new IllegalArgumentException("weight=" + weight + " is not from 0 to " + MAX_WEIGHT);
    }
    Optional.ofNullable(weight).ifPresent(rule::setWeight);
    Optional.ofNullable(inMaintenance).ifPresent(rule::setIsInMaintenance);
    if (currencies != null) {
      rule.setCurrencies(
          convertFilter(currencies, RoutingChange::isCurrency, "a currency such as usd"));
    }
    if (brands != null) {
      rule.setBrands(convertFilter(brands, BRANDS::contains, "one of the brands " + BRANDS));
    }
    if (merchants != null) {
      rule.setMerchants(
          convertFilter(
              merchants,
              id -> MerchantIds.parseId(id).isPresent(),
              "a merchant id such as " + MerchantIds.formatId(1)));
    }
    if (rule.build().equals(RoutingRule.getDefaultInstance())) {
      throw new IllegalArgumentException("The request changes no setting");
    }
    return rule.setAcquirer(acquirer).build();
  }

  private static RoutingFilter convertFilter(
      Filter filter, Predicate<String> isValid, String expected) {
    List<String> values =
        Objects.requireNonNullElse(filter.values(), List.<String>of()).stream()
            .map(value -> String.valueOf(value).strip().toLowerCase(Locale.ROOT))
            .distinct()
            .sorted()
            .toList();
    if (values.size() > MAX_VALUE_COUNT) {
      throw new IllegalArgumentException(
          "A list has " + values.size() + " values; the limit is " + MAX_VALUE_COUNT);
    }
    for (String value : values) {
      if (!isValid.test(value)) {
        throw new IllegalArgumentException("'" + value + "' is not " + expected);
      }
    }
    return RoutingFilter.newBuilder().addAllValues(values).setIsExclusion(filter.except()).build();
  }

  private static boolean isCurrency(String code) {
    return Currency.getAvailableCurrencies().stream()
        .anyMatch(it -> it.getCurrencyCode().equalsIgnoreCase(code));
  }
}
