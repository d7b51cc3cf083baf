package dev.lantern.gateway.admin.merchants;

import com.google.protobuf.ByteString;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.merchants.proto.MerchantOptions;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The JSON bodies of the merchant routes of the admin API.
 *
 * <p>The client generates each key and sends only its hash. It also chooses an operation id, so a
 * request can be repeated at any gateway, with the first result.
 */
public final class MerchantAdminApi {
  public static final String PATH = "/v1/merchants";
  public static final String PROFILES_PATH = "/v1/merchant_profiles";
  public static final int MAX_IMPORT_SIZE = 500_000;
  public static final int MAX_PAGE_SIZE = 10_000;

  /** How an error message names the merchant of a {@link CreateRequest} that caused it. */
  public static final Pattern INDEX_IN_ERROR = Pattern.compile("merchants\\[(\\d+)]");

  private static final int MAX_TEXT_LENGTH = 200;

  private static final Pattern EMAIL = Pattern.compile("[^@ ]+@[^@ ]+");

  private MerchantAdminApi() {}

  /** A merchant to create. The constructor throws for a value that the API does not accept. */
  public record NewMerchant(
      @Nullable String reference, String name, @Nullable String email, String apiKeySha256) {
    public NewMerchant {
      requireText("name", name);
      checkText("reference", reference);
      checkEmail(email);
      parseKeyHash(apiKeySha256);
    }
  }

  /** Creates all of {@code merchants} or none. */
  public record CreateRequest(String operationId, List<NewMerchant> merchants) {}

  /** Adds a key, and revokes the merchant's other keys if {@code revokeOthers} is true. */
  public record AddKeyRequest(String operationId, String apiKeySha256, boolean revokeOthers) {}

  /** The body of a change that its path describes completely. */
  public record OperationRequest(String operationId) {}

  /** A merchant's options. In a request, null leaves an option unchanged. */
  public record Options(
      @Nullable Boolean refuseShortCardIds, @Nullable Boolean acceptKeylessRequests) {
    static Options fromMessage(MerchantOptions options) {
      return new Options(options.getRefusesShortCardIds(), options.getAcceptsKeylessRequests());
    }

    MerchantOptions toMessage() {
      MerchantOptions.Builder options = MerchantOptions.newBuilder();
      Optional.ofNullable(refuseShortCardIds).ifPresent(options::setRefusesShortCardIds);
      Optional.ofNullable(acceptKeylessRequests).ifPresent(options::setAcceptsKeylessRequests);
      return options.build();
    }
  }

  /** Sets the {@code options} that are not null. */
  public record OptionsRequest(String operationId, @Nullable Options options) {}

  /** Changes the profile of the merchant with {@code id}. */
  public record ProfileChange(String id, MerchantProfile profile) {}

  /** Applies all of {@code changes}, at most 1,000, or none. */
  public record ProfilesRequest(String operationId, List<ProfileChange> changes) {}

  /** The public part of an API key. */
  public record KeyView(String id, long createdAtMs) {}

  /** A merchant. An absent reference or email is an empty string. */
  public record MerchantView(
      String id,
      String reference,
      String name,
      String email,
      boolean disabled,
      long createdAtMs,
      List<KeyView> apiKeys,
      Options options,
      @Nullable MerchantProfile profile) {
    static MerchantView fromRecord(MerchantRecord record) {
      return new MerchantView(
          MerchantIds.formatId(record.getNumber()),
          record.getReference(),
          record.getName(),
          record.getEmail(),
          record.getIsDisabled(),
          record.getCreatedAtMs(),
          record.getApiKeysList().stream()
              .map(key -> new KeyView(ApiKeys.formatKeyId(key.getHash()), key.getCreatedAtMs()))
              .toList(),
          Options.fromMessage(record.getOptions()),
          record.hasAcceptor() ? MerchantProfile.fromMessage(record.getAcceptor()) : null);
    }
  }

  /** Merchants in the order of the request, or of their ids. */
  public record MerchantList(List<MerchantView> merchants) {}

  /** Returns the value of {@code api_key_sha256} for {@code apiKey}. */
  public static String formatKeyHash(String apiKey) {
    return HexFormat.of().formatHex(ApiKeys.hashKey(apiKey).toByteArray());
  }

  /** Returns the number of the merchant with {@code id}, or throws if that is no merchant id. */
  public static int parseMerchantId(String id) {
    return MerchantIds.parseId(id)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "'" + id + "' is not a merchant id, such as " + MerchantIds.formatId(1)));
  }

  static ByteString parseKeyHash(@Nullable String text) {
    int digitCount = 2 * ApiKeys.HASH_BYTE_COUNT;
    if (text == null
        || text.length() != digitCount
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "api_key_sha256 must be " + digitCount + " hexadecimal digits");
    }
    return ByteString.copyFrom(HexFormat.of().parseHex(text));
  }

  /** Returns {@code value}, or throws if it is blank, too long or has a control character. */
  public static String requireText(String field, @Nullable String value) {
    if (value == null || value.isBlank()) {
      throw new IllegalArgumentException(field + " is required");
    }
    checkText(field, value);
    return value;
  }

  /** Throws unless {@code email} is absent, empty or has the form of an email address. */
  public static void checkEmail(@Nullable String email) {
    checkText("email", email);
    if (email != null && !email.isEmpty() && !EMAIL.matcher(email).matches()) {
      throw new IllegalArgumentException("email '" + email + "' is not an email address");
    }
  }

  private static void checkText(String field, @Nullable String value) {
    if (value != null && value.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          field + " has " + value.length() + " characters; the limit is " + MAX_TEXT_LENGTH);
    }
    if (value != null && value.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(field + " contains a control character");
    }
  }
}
