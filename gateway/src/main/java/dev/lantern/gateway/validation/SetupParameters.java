package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.SetupDetails;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Validates the parameters of SetupIntents, except their customer and card. */
public final class SetupParameters {
  public static final String CLIENT_SECRET = "client_secret";

  private static final int MAX_DESCRIPTION_LENGTH = 1_000;
  private static final List<String> CARD_KEYS = List.of("payment_method", "payment_method_data");
  private static final List<String> COMMON_KEYS = List.of("expand", "payment_method_options");
  private static final List<String> CONTENT_KEYS =
      List.of(CardUsageParameters.CUSTOMER, "description", "metadata", "payment_method_types");
  private static final List<String> CONFIRMATION_KEYS = List.of("return_url", "use_stripe_sdk");
  private static final List<String> CREATION_KEYS =
      List.of("automatic_payment_methods", "confirm", "usage");

  private SetupParameters() {}

  public static void validateCreation(Parameters parameters) {
    validateKeys(parameters, Stream.of(CONTENT_KEYS, CONFIRMATION_KEYS, CREATION_KEYS));
    if (!parameters.getFlag("confirm")) {
      CardUsageParameters.refuseAttemptParameters(parameters);
    }
  }

  public static void validateUpdate(Parameters parameters) {
    validateKeys(parameters, Stream.of(CONTENT_KEYS));
    CardUsageParameters.refuseAttemptParameters(parameters);
  }

  public static void validateConfirmation(Parameters parameters) {
    validateKeys(parameters, Stream.of(CONFIRMATION_KEYS, List.of(CLIENT_SECRET)));
  }

  public static boolean namesCard(Parameters parameters) {
    return parameters.findText("payment_method") != null
        || parameters.findObject("payment_method_data") != null;
  }

  /** Returns {@code setup} with the description and the metadata of {@code parameters}. */
  public static SetupDetails.Builder mergeSetup(Parameters parameters, SetupDetails setup) {
    SetupDetails.Builder merged = setup.toBuilder().clearDeclinedMethod().clearMetadata();
    if (parameters.containsKey("description")) {
      merged.setDescription(parameters.getOptionalText("description", MAX_DESCRIPTION_LENGTH));
    }
    if (parameters.containsKey("payment_method")) {
      merged.clearMethod();
    }
    return merged.addAllMetadata(
        CommonParameters.mergeMetadata(parameters, setup.getMetadataList()));
  }

  private static void validateKeys(Parameters parameters, Stream<List<String>> ownKeys) {
    parameters.requireKnownKeys(
        Stream.concat(ownKeys, Stream.of(CARD_KEYS, COMMON_KEYS))
            .flatMap(List::stream)
            .collect(Collectors.toSet()));
    PaymentParameters.validateIgnoredParameters(parameters);
    PaymentOptions.validateSetupOptions(parameters);
    CardUsageParameters.parseThreeDSecure(parameters);
  }
}
