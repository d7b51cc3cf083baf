package dev.lantern.gateway.validation;

import dev.lantern.common.money.Currencies;
import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.MetadataEntry;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.OverriddenParameters;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The validated parameters of a PaymentIntent, except its payment method.
 *
 * @param amount in the API's units
 * @param details everything to be stored but the payment method
 */
public record PaymentParameters(
    long amount,
    CurrencyDefinition currency,
    boolean isManualCapture,
    ObjectDetails.Builder details) {
  public static final String CLIENT_SECRET = "client_secret";

  private static final String CAPTURE_METHOD = "capture_method";
  private static final Set<String> KEYS =
      Set.of(
          "allowed_payment_method_types",
          "amount",
          "automatic_payment_methods",
          CAPTURE_METHOD,
          "confirm",
          "confirmation_method",
          "currency",
          CardUsageParameters.CUSTOMER,
          "description",
          "error_on_requires_action",
          "expand",
          "metadata",
          CardUsageParameters.OFF_SESSION,
          "payment_method",
          "payment_method_data",
          "payment_method_options",
          "payment_method_types",
          "receipt_email",
          "return_url",
          CardUsageParameters.FUTURE_USAGE,
          "shipping",
          StatementDescriptors.DESCRIPTOR,
          StatementDescriptors.SUFFIX,
          "transfer_group");
  private static final Set<String> REVISION_KEYS =
      Stream.concat(KEYS.stream(), Stream.of(CLIENT_SECRET))
          .collect(Collectors.toUnmodifiableSet());
  private static final List<String> CAPTURE_METHODS =
      List.of("automatic", "automatic_async", "manual");
  private static final List<String> CONFIRMATION_METHODS = List.of("automatic", "manual");
  private static final List<String> TYPE_LIST_KEYS =
      List.of("payment_method_types", "allowed_payment_method_types");
  private static final int MAX_DESCRIPTION_LENGTH = 1_000;
  private static final int MAX_EMAIL_LENGTH = 320;

  private static final int MAX_URL_LENGTH = 2_048;

  /** Validates the top-level {@code parameters} of a request that creates a PaymentIntent. */
  public static PaymentParameters parsePayment(Parameters parameters) {
    parameters.requireKnownKeys(KEYS);
    long amount = parameters.requireInteger("amount");
    return applyParameters(
        parameters, amount, Amounts.parseCurrency(parameters), false, ObjectDetails.newBuilder());
  }

  /**
   * Returns the content of {@code latest} with the changes in {@code parameters}. An absent
   * parameter keeps its value, and an empty one removes it. The card of an attempt is never kept.
   */
  public static PaymentParameters parseRevision(
      Parameters parameters, Operation latest, ObjectDetails latestDetails) {
    parameters.requireKnownKeys(REVISION_KEYS);
    CurrencyDefinition latestCurrency = Currencies.getCurrency(latest.getCurrency());
    if (latestCurrency.isConverted()
        && !latestDetails.getIsAmountConverted()
        && !parameters.containsKey("amount")) {
      throw parameters.createError(
          "amount", "it is in the units of release 0.1.0, so an update must first replace it");
    }
    long amount =
        parameters.containsKey("amount")
            ? parameters.requireInteger("amount")
            : latestCurrency.toApiUnits(latest.getAmount());
    return applyParameters(
        parameters,
        amount,
        parameters.containsKey("currency") ? Amounts.parseCurrency(parameters) : latestCurrency,
        isManualCapture(latest, latestDetails),
        latestDetails.toBuilder().clearPaymentMethod());
  }

  public static boolean isManualCapture(Operation content, ObjectDetails details) {
    return content.getKind() == OperationKind.AUTHORIZATION
        || details.getCheckout().getIsManualCapture();
  }

  private static PaymentParameters applyParameters(
      Parameters parameters,
      long amount,
      CurrencyDefinition currency,
      boolean wasManualCapture,
      ObjectDetails.Builder details) {
    Amounts.checkPaymentAmount(amount, currency);
    PaymentOptions.validatePaymentOptions(parameters);
    validateIgnoredParameters(parameters);
    boolean isManualCapture = mergeCaptureMethod(parameters, wasManualCapture, details);
    applyMerchantFields(parameters, details.setIsAmountConverted(currency.isConverted()));
    CardUsageParameters.mergeUsage(parameters, details);
    if (details.hasOverriddenParameters()
        && details.getOverriddenParameters().getSerializedSize() == 0) {
      details.clearOverriddenParameters();
    }
    return new PaymentParameters(amount, currency, isManualCapture, details);
  }

  /** Applies both capture methods to {@code details}, and returns whether either is manual. */
  private static boolean mergeCaptureMethod(
      Parameters parameters, boolean wasManualCapture, ObjectDetails.Builder details) {
    OverriddenParameters overridden = details.getOverriddenParameters();
    OverridableParameter<Boolean> previous =
        overridden.hasIsManualCapture()
            ? new OverridableParameter<>(overridden.getIsManualCapture(), true)
            : new OverridableParameter<>(wasManualCapture, null);
    OverridableParameter<Boolean> isManual =
        previous.applyChanges(
            parameters,
            CAPTURE_METHOD,
            details.getIsRedacted() && wasManualCapture,
            topLevel -> "manual".equals(topLevel.findChoice(CAPTURE_METHOD, CAPTURE_METHODS)),
            card -> card.findChoice(CAPTURE_METHOD, List.of("manual")) == null ? null : true);
    if (parameters.containsKey(CAPTURE_METHOD)) {
      details.setIsCaptureAsync("automatic_async".equals(parameters.findText(CAPTURE_METHOD)));
    }
    if (isManual.cardValue() != null) {
      details.getOverriddenParametersBuilder().setIsManualCapture(isManual.topLevelValue());
    } else if (overridden.hasIsManualCapture()) {
      details.getOverriddenParametersBuilder().clearIsManualCapture();
    }
    return isManual.getEffectiveValue();
  }

  private static void applyMerchantFields(Parameters parameters, ObjectDetails.Builder details) {
    if (parameters.containsKey("metadata")) {
      List<MetadataEntry> metadata =
          CommonParameters.mergeMetadata(parameters, details.getMetadataList());
      details.clearMetadata().addAllMetadata(metadata);
    }
    if (parameters.containsKey("description")) {
      details.setDescription(parameters.getOptionalText("description", MAX_DESCRIPTION_LENGTH));
    }
    if (parameters.containsKey("receipt_email")) {
      details.setReceiptEmail(parameters.getOptionalText("receipt_email", MAX_EMAIL_LENGTH));
    }
    if (parameters.findObject("shipping") instanceof Parameters shipping) {
      details.setShipping(CommonParameters.parseContact(shipping, ContactFields.SHIPPING));
    } else if (parameters.containsKey("shipping")) {
      details.clearShipping();
    }
  }

  /** Checks what existing integrations send, and what has no effect on a card payment here. */
  static void validateIgnoredParameters(Parameters parameters) {
    for (String key : TYPE_LIST_KEYS) {
      List<String> types = parameters.getTextList(key);
      if (!types.isEmpty() && !types.contains("card")) {
        throw parameters.createError(key, "it must include card, the only supported type");
      }
    }
    Parameters automaticMethods = parameters.findObject("automatic_payment_methods");
    if (automaticMethods != null) {
      automaticMethods.requireKnownKeys(Set.of("enabled", "allow_redirects")).getFlag("enabled");
      automaticMethods.findChoice("allow_redirects", List.of("always", "never"));
    }

    parameters.findChoice("confirmation_method", CONFIRMATION_METHODS);
    parameters.getFlag("error_on_requires_action");
    parameters.getOptionalText("return_url", MAX_URL_LENGTH);
    parameters.getOptionalText("transfer_group", MAX_DESCRIPTION_LENGTH);
  }
}
