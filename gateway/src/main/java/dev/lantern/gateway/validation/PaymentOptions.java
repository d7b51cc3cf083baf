package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a payment that ask for a check or a treatment at the card network. A value that
 * Lantern cannot honor is refused, because the merchant would otherwise rely on it.
 */
final class PaymentOptions {
  /** Features that a merchant requests {@code if_available}. None is ever available. */
  private static final List<String> OPTIONAL_FEATURE_KEYS =
      List.of(
          "request_extended_authorization",
          "request_incremental_authorization",
          "request_multicapture",
          "request_overcapture");

  private static final Set<String> CARD_KEYS =
      Stream.concat(
              OPTIONAL_FEATURE_KEYS.stream(),
              Stream.of(
                  "capture_method",
                  "moto",
                  "request_three_d_secure",
                  "require_cvc_recollection",
                  CardUsageParameters.FUTURE_USAGE,
                  CardUsageParameters.THREE_D_SECURE))
          .collect(Collectors.toUnmodifiableSet());

  private PaymentOptions() {}

  /** Validates the options among the top-level {@code parameters} of a PaymentIntent. */
  static void validatePaymentOptions(Parameters parameters) {
    Parameters card = findCardOptions(parameters);
    if (card == null) {
      return;
    }
    card.requireKnownKeys(CARD_KEYS);
    validateCommonOptions(card);
    requireDefault(card, "require_cvc_recollection", "false", "a stored card is sent without CVC");
    OPTIONAL_FEATURE_KEYS.forEach(key -> card.findChoice(key, List.of("if_available", "never")));
  }

  /** Validates the options among the top-level {@code parameters} of a SetupIntent. */
  static void validateSetupOptions(Parameters parameters) {
    if (findCardOptions(parameters) instanceof Parameters card) {
      validateCommonOptions(
          card.requireKnownKeys(
              Set.of("moto", "request_three_d_secure", CardUsageParameters.THREE_D_SECURE)));
    }
  }

  /** Returns {@code payment_method_options[card]}, or null if it is absent. */
  static @Nullable Parameters findCardOptions(Parameters parameters) {
    Parameters options = parameters.findObject("payment_method_options");
    return options == null ? null : options.requireKnownKeys(Set.of("card")).findObject("card");
  }

  /** Returns whether the top-level {@code parameters} set or remove the card option {@code key}. */
  static boolean containsCardOption(Parameters parameters, String key) {
    if (!(parameters.findObject("payment_method_options") instanceof Parameters options)) {
      return parameters.containsKey("payment_method_options");
    }
    return options.findObject("card") instanceof Parameters card
        ? card.containsKey(key)
        : options.containsKey("card");
  }

  private static void validateCommonOptions(Parameters card) {
    requireDefault(
        card,
        "request_three_d_secure",
        "automatic",
        "Lantern runs no 3-D Secure; send a provider's result as three_d_secure");
    requireDefault(card, "moto", "false", "Lantern cannot mark a mail or telephone order");
  }

  static void requireDefault(
      Parameters parameters, String key, String defaultValue, String reason) {
    String value = parameters.findText(key);
    if (value != null && !value.equalsIgnoreCase(defaultValue)) {
      throw parameters.createError(key, "it must be " + defaultValue + " or absent; " + reason);
    }
  }
}
