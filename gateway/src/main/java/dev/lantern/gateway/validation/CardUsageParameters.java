package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CardUsage;
import dev.lantern.gateway.proto.FutureUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.OverriddenParameters;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.payments.acquirer.proto.ThreeDSecure;
import dev.lantern.payments.operation.References;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that say whose card pays, whether it is saved, and how its holder is involved:
 * {@code customer}, {@code setup_future_usage}, {@code off_session} and 3-D Secure results.
 */
public final class CardUsageParameters {
  public static final String CUSTOMER = "customer";
  public static final String CUSTOMER_ID_PREFIX = "cus_";
  public static final String FUTURE_USAGE = "setup_future_usage";
  public static final String OFF_SESSION = "off_session";
  static final String THREE_D_SECURE = "three_d_secure";

  private static final List<String> USAGES = List.of("off_session", "on_session");
  private static final List<String> CARD_USAGES = List.of("none", "off_session", "on_session");
  private static final Set<String> THREE_D_SECURE_KEYS =
      Set.of(
          "ares_trans_status",
          "cryptogram",
          "electronic_commerce_indicator",
          "exemption_indicator",
          "requestor_challenge_indicator",
          "transaction_id",
          "version");
  private static final List<String> VERSIONS = List.of("1.0.2", "2.1.0", "2.2.0", "2.3.0", "2.3.1");
  private static final List<String> INDICATORS = List.of("01", "02", "05", "06", "07");
  private static final List<String> STATUSES = List.of("A", "C", "I", "N", "R", "U", "Y");

  /** 20 bytes, or up to 24 for Mastercard. */
  private static final Pattern CRYPTOGRAM = Pattern.compile("[A-Za-z0-9+/]{26,32}={0,2}");

  /** A UUID, or the XID of version 1 in Base64 or hexadecimal. */
  private static final Pattern TRANSACTION_ID = Pattern.compile("[A-Za-z0-9+/=-]{1,40}");

  private CardUsageParameters() {}

  /**
   * Applies the top-level {@code parameters} of a PaymentIntent to {@code details}. The customer
   * and the future usage stay unless they are named. The rest belongs to one attempt.
   */
  public static void mergeUsage(Parameters parameters, ObjectDetails.Builder details) {
    CardUsage previous = details.getCardUsage();
    long customerReference =
        parameters.containsKey(CUSTOMER)
            ? parseCustomer(parameters)
            : previous.getCustomerReference();
    FutureUsage futureUsage = mergeFutureUsage(parameters, details);
    boolean isOffSession = parseOffSession(parameters);
    ThreeDSecure authentication = parseThreeDSecure(parameters);
    details.clearCardUsage();
    if (customerReference != 0 || futureUsage != FutureUsage.NO_FUTURE_USAGE || isOffSession) {
      details
          .getCardUsageBuilder()
          .setCustomerReference(customerReference)
          .setFutureUsage(futureUsage)
          .setIsOffSession(isOffSession);
    }
    if (authentication != null) {
      // The cryptogram may not be stored.
      details.getCardUsageBuilder().setThreeDSecure(authentication.toBuilder().clearCryptogram());
    }
  }

  /** Refuses, in a request that confirms nothing, the parameters of an attempt. */
  public static void refuseAttemptParameters(Parameters parameters) {
    if (parseOffSession(parameters)) {
      throw parameters.createError(OFF_SESSION, "it requires confirm=true");
    }
    if (PaymentOptions.findCardOptions(parameters) instanceof Parameters card
        && card.findObject(THREE_D_SECURE) != null) {
      throw card.createError(THREE_D_SECURE, "it requires confirm=true");
    }
  }

  /** Returns the reference in the parameter {@code customer}, or 0 if that is absent. */
  public static long parseCustomer(Parameters parameters) {
    String id = parameters.findText(CUSTOMER);
    return id == null
        ? 0
        : References.parseId(CUSTOMER_ID_PREFIX, id)
            .orElseThrow(() -> ApiException.ofMissingResource(CUSTOMER, id, CUSTOMER));
  }

  /** Returns the value of {@code key}, or {@code defaultUsage} if that is absent. */
  public static FutureUsage parseUsage(
      Parameters parameters, String key, FutureUsage defaultUsage) {
    String usage = parameters.findChoice(key, USAGES);
    return usage == null ? defaultUsage : FutureUsage.valueOf(usage.toUpperCase(Locale.ROOT));
  }

  /** Returns {@code payment_method_options[card][three_d_secure]}, or null if it is absent. */
  public static @Nullable ThreeDSecure parseThreeDSecure(Parameters parameters) {
    Parameters card = PaymentOptions.findCardOptions(parameters);
    Parameters result = card == null ? null : card.findObject(THREE_D_SECURE);
    if (result == null) {
      return null;
    }
    result.requireKnownKeys(THREE_D_SECURE_KEYS).findChoice("version", VERSIONS);
    result.findChoice("electronic_commerce_indicator", INDICATORS);
    // These two matter only to Cartes Bancaires.
    result.findChoice("ares_trans_status", STATUSES);
    result.getOptionalText("requestor_challenge_indicator", 2);
    PaymentOptions.requireDefault(
        result, "exemption_indicator", "none", "Lantern cannot pass an exemption to the issuer");
    return ThreeDSecure.newBuilder()
        .setVersion(result.requireText("version"))
        .setElectronicCommerceIndicator(result.getOptionalText("electronic_commerce_indicator", 2))
        .setCryptogram(requireMatch(result, "cryptogram", CRYPTOGRAM, "20 to 24 bytes in Base64"))
        .setTransactionId(
            requireMatch(result, "transaction_id", TRANSACTION_ID, "a UUID, or an XID"))
        .build();
  }

  /** Returns the effective usage. The option for cards overrides the top-level parameter. */
  private static FutureUsage mergeFutureUsage(
      Parameters parameters, ObjectDetails.Builder details) {
    OverriddenParameters overridden = details.getOverriddenParameters();
    FutureUsage effectiveUsage = details.getCardUsage().getFutureUsage();
    OverridableParameter<FutureUsage> previous =
        overridden.hasFutureUsage()
            ? new OverridableParameter<>(overridden.getFutureUsage(), effectiveUsage)
            : new OverridableParameter<>(effectiveUsage, null);
    OverridableParameter<FutureUsage> usage =
        previous.applyChanges(
            parameters,
            FUTURE_USAGE,
            details.getIsRedacted(),
            topLevel -> parseUsage(topLevel, FUTURE_USAGE, FutureUsage.NO_FUTURE_USAGE),
            CardUsageParameters::parseCardFutureUsage);
    if (usage.cardValue() != null) {
      details.getOverriddenParametersBuilder().setFutureUsage(usage.topLevelValue());
    } else if (overridden.hasFutureUsage()) {
      details.getOverriddenParametersBuilder().clearFutureUsage();
    }
    return usage.getEffectiveValue();
  }

  private static @Nullable FutureUsage parseCardFutureUsage(Parameters card) {
    return switch (card.findChoice(FUTURE_USAGE, CARD_USAGES)) {
      case null -> null;
      case "none" -> FutureUsage.NO_FUTURE_USAGE;
      default -> parseUsage(card, FUTURE_USAGE, FutureUsage.NO_FUTURE_USAGE);
    };
  }

  /** The two words are the values of earlier API versions. */
  private static boolean parseOffSession(Parameters parameters) {
    String value = parameters.findText(OFF_SESSION);
    return "one_off".equals(value) || "recurring".equals(value) || parameters.getFlag(OFF_SESSION);
  }

  private static String requireMatch(
      Parameters parameters, String key, Pattern pattern, String description) {
    String value = parameters.requireText(key);
    if (!pattern.matcher(value).matches()) {
      throw parameters.createError(key, "it must be " + description);
    }
    return value;
  }
}
