package dev.lantern.gateway.api;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.merchants.RestrictedKeys;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the merchant of an Authorization header. No error quotes the key. */
final class Authenticator {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String BASIC_PREFIX = "Basic ";

  /** A 401 reads as "not charged", and another gateway may have accepted a newer key. */
  private static final long MAX_AGE_TO_REFUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Map<String, String> NESTED_COLLECTIONS =
      Map.of("refund", "refunds", "refunds", "refunds", "payment_methods", "payment_methods");

  private static final Map<String, String> EXPANDED_COLLECTIONS =
      Map.of(
          Expansions.BALANCE_TRANSACTION, "balance_transactions",
          Expansions.CHARGE, "charges",
          Expansions.CHARGES, "charges",
          Expansions.LATEST_CHARGE, "charges",
          Expansions.PAYMENT_METHOD, "payment_methods",
          Expansions.REFUNDS, "refunds");

  private Authenticator() {}

  /** Returns null for a key that the merchants' copy refuses, if that copy is too old to decide. */
  static @Nullable Merchant authenticateMerchant(
      ApiSettings settings, String apiKey, long nowNanos) {
    MerchantDirectory directory = settings.merchants();
    boolean isStale = directory.getAgeNanos(nowNanos) > MAX_AGE_TO_REFUSE_NANOS;
    Merchant merchant =
        PublishableKeys.hasPrefix(apiKey)
            ? PublishableKeys.findOwner(directory, apiKey, settings.isLiveMode())
            : directory.findByApiKey(apiKey);
    if (isStale && (merchant == null || merchant.isDisabled())) {
      return null;
    }
    if (merchant == null) {
      throw createError("Invalid API key provided.");
    }
    if (merchant.isDisabled()) {
      throw createError("The account of this API key is disabled.");
    }
    return merchant;
  }

  /** Refuses a request that {@code apiKey} does not permit, if that is a restricted key. */
  static void checkPermission(String apiKey, MerchantRequest.Head head) {
    if (!RestrictedKeys.hasPrefix(apiKey)) {
      return;
    }
    String[] segments = head.getPath().split("/", -1);
    // A path below another object, such as a Charge's refunds, belongs to the nested collection.
    String collection =
        segments.length > 4
            ? NESTED_COLLECTIONS.getOrDefault(segments[4], segments[2])
            : segments[2];
    requireAccess(apiKey, collection, !head.method().equals("GET"));
  }

  /** Refuses an expansion of an object that the restricted key of {@code call} may not read. */
  static void checkExpansions(ApiCall call) {
    Parameters parameters = call.getParameters();
    if (!parameters.containsKey("expand")) {
      return;
    }
    String apiKey = parseApiKey(call.getHead().authorization());
    if (!RestrictedKeys.hasPrefix(apiKey)) {
      return;
    }
    for (String path : parameters.getTextList("expand")) {
      for (String field : path.split("\\.", -1)) {
        if (EXPANDED_COLLECTIONS.get(field) instanceof String collection) {
          requireAccess(apiKey, collection, /* isWrite= */ false);
        }
      }
    }
  }

  private static void requireAccess(String apiKey, String collection, boolean isWrite) {
    if (!RestrictedKeys.permitsAccess(apiKey, collection, isWrite)) {
      throw new ApiException(
          ApiError.ofStatus(
              403,
              "This restricted key may not " + (isWrite ? "write " : "read ") + collection + "."));
    }
  }

  static String parseApiKey(@Nullable String authorization) {
    if (authorization != null && hasScheme(authorization, BEARER_PREFIX)) {
      return authorization.substring(BEARER_PREFIX.length()).strip();
    }
    if (authorization != null && hasScheme(authorization, BASIC_PREFIX)) {
      return parseUserName(authorization.substring(BASIC_PREFIX.length()).strip());
    }
    throw createError("No API key provided. Send the header 'Authorization: Bearer API_KEY'.");
  }

  private static boolean hasScheme(String authorization, String prefix) {
    return authorization.regionMatches(true, 0, prefix, 0, prefix.length());
  }

  private static String parseUserName(String encodedCredentials) {
    try {
      byte[] credentials = Base64.getDecoder().decode(encodedCredentials);
      return new String(credentials, StandardCharsets.UTF_8).split(":", 2)[0];
    } catch (IllegalArgumentException e) {
      throw createError("The credentials of Basic authentication are not valid Base64.");
    }
  }

  private static ApiException createError(String message) {
    return new ApiException(ApiError.ofStatus(401, message));
  }
}
