package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A top-level parameter of a PaymentIntent, and the card option of the same name that overrides it.
 * A request changes each of the two only if it names that one.
 */
record OverridableParameter<T>(T topLevelValue, @Nullable T cardValue) {
  T getEffectiveValue() {
    return cardValue == null ? topLevelValue : cardValue;
  }

  /**
   * Returns both values after the top-level {@code parameters}. An empty card option removes it, as
   * does an empty object that would contain it.
   *
   * @param mayLackCardValue a redaction may have erased the fact that the card option is set
   * @param cardParser returns null for an empty option
   */
  OverridableParameter<T> applyChanges(
      Parameters parameters,
      String key,
      boolean mayLackCardValue,
      Function<Parameters, T> topLevelParser,
      Function<Parameters, @Nullable T> cardParser) {
    T nextValue = parameters.containsKey(key) ? topLevelParser.apply(parameters) : topLevelValue;
    if (PaymentOptions.containsCardOption(parameters, key)) {
      Parameters card = PaymentOptions.findCardOptions(parameters);
      return new OverridableParameter<>(nextValue, card == null ? null : cardParser.apply(card));
    }
    if (mayLackCardValue && cardValue == null && !nextValue.equals(topLevelValue)) {
      throw parameters.createError(
          key,
          "the PaymentIntent is redacted, so a change must also set or empty"
              + " payment_method_options[card]["
              + key
              + "]");
    }
    return new OverridableParameter<>(nextValue, cardValue);
  }
}
