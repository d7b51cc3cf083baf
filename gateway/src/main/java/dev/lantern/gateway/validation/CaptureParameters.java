package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.MetadataEntry;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.request.ApiException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The parameters of a capture, apart from the value of its amount.
 *
 * @param amountKey the parameter that holds the amount, if there is one
 * @param details the metadata, and descriptors that must repeat those of the payment
 */
public record CaptureParameters(String amountKey, ObjectDetails details) {
  private static final String AMOUNT_TO_CAPTURE = "amount_to_capture";

  /** Stripe's undocumented alias, which WooCommerce sends. */
  private static final String AMOUNT = "amount";

  public static final List<String> FORMAT_4_KEYS =
      List.of(AMOUNT, "metadata", StatementDescriptors.DESCRIPTOR, StatementDescriptors.SUFFIX);

  private static final Set<String> KEYS =
      Set.of(
          AMOUNT,
          AMOUNT_TO_CAPTURE,
          "expand",
          "final_capture",
          "metadata",
          StatementDescriptors.DESCRIPTOR,
          StatementDescriptors.SUFFIX);

  public static CaptureParameters parseCapture(Parameters parameters) {
    List<String> keys = parameters.requireKnownKeys(KEYS).getKeys();
    if (parameters.findText("final_capture") != null && !parameters.getFlag("final_capture")) {
      throw parameters.createError("final_capture", "a PaymentIntent can be captured only once");
    }
    if (keys.contains(AMOUNT) && keys.contains(AMOUNT_TO_CAPTURE)) {
      throw parameters.createError(AMOUNT, "it cannot be combined with " + AMOUNT_TO_CAPTURE);
    }
    ObjectDetails.Builder details =
        ObjectDetails.newBuilder().addAllMetadata(CommonParameters.parseMetadata(parameters));
    StatementDescriptors.parseDescriptors(parameters, "", details);
    return new CaptureParameters(
        keys.contains(AMOUNT) ? AMOUNT : AMOUNT_TO_CAPTURE,
        details.clearCalculatedStatementDescriptor().build());
  }

  /** Returns whether {@link #checkAgainstPayment} has anything to check. */
  public boolean dependsOnPayment() {
    return !details.equals(ObjectDetails.getDefaultInstance());
  }

  /** Refuses a capture that would change the descriptor of {@code payment}, or overfill it. */
  public void checkAgainstPayment(ObjectDetails payment) {
    requireUnchanged(
        StatementDescriptors.DESCRIPTOR,
        details.getStatementDescriptor(),
        payment.getStatementDescriptor());
    requireUnchanged(
        StatementDescriptors.SUFFIX,
        details.getStatementDescriptorSuffix(),
        payment.getStatementDescriptorSuffix());
    long keyCount =
        Stream.concat(payment.getMetadataList().stream(), details.getMetadataList().stream())
            .map(MetadataEntry::getKey)
            .distinct()
            .count();
    if (keyCount > CommonParameters.MAX_METADATA_KEY_COUNT) {
      throw ApiException.ofInvalidParameter(
          "metadata",
          "the PaymentIntent would have %d keys, and can have at most %d"
              .formatted(keyCount, CommonParameters.MAX_METADATA_KEY_COUNT));
    }
  }

  private static void requireUnchanged(String key, String value, String paymentValue) {
    if (!value.isEmpty() && !value.equals(paymentValue)) {
      throw ApiException.ofInvalidParameter(
          key, "a capture cannot change it, because it was sent with the authorization");
    }
  }
}
