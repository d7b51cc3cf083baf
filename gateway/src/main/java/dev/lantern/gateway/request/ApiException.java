package dev.lantern.gateway.request;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses a request because of its content. Thrown before the idempotency key is used. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final Pattern POSSIBLE_CARD_NUMBER = Pattern.compile("(?:\\d[ -]?){11,}\\d");

  private final transient ApiError error;

  public ApiException(ApiError error) {
    super(error.message(), null, false, false);
    this.error = error;
  }

  public static ApiException ofInvalidRequest(String message) {
    return new ApiException(ApiError.ofStatus(400, message));
  }

  /** Returns an error whose message is "Invalid {@code name}: {@code reason}." */
  public static ApiException ofInvalidParameter(String name, String reason) {
    return create(400, null, name, "Invalid " + quoteInput(name) + ": " + reason + ".");
  }

  public static ApiException ofMissingParameter(String name) {
    return create(400, "parameter_missing", name, "Missing required parameter: " + name + ".");
  }

  public static ApiException ofUnknownParameter(String name) {
    return create(
        400, "parameter_unknown", name, "Received unknown parameter: " + quoteInput(name) + ".");
  }

  /** Refuses an id in the path that does not exist or belongs to another merchant. */
  public static ApiException ofMissingResource(String objectType, String id) {
    return create(404, "resource_missing", "id", describeMissingResource(objectType, id));
  }

  /** Refuses an id in a parameter that does not exist or belongs to another merchant. */
  public static ApiException ofMissingResource(String objectType, String id, String name) {
    return create(400, "resource_missing", name, describeMissingResource(objectType, id));
  }

  public static ApiException ofInvalidCard(String code, String name, String message) {
    return new ApiException(new ApiError(402, ApiError.CARD_ERROR, code, null, name, message));
  }

  /** Shortens the client's text and masks card numbers, because clients log error messages. */
  public static String quoteInput(String text) {
    String shortText = text;
    if (text.codePointCount(0, text.length()) > MAX_QUOTED_LENGTH) {
      shortText = text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_LENGTH)) + "...";
    }
    return POSSIBLE_CARD_NUMBER.matcher(shortText).replaceAll("****");
  }

  public ApiException withCode(String code) {
    return new ApiException(
        new ApiError(error.status(), error.type(), code, null, error.parameter(), error.message()));
  }

  public ApiError getError() {
    return error;
  }

  private static String describeMissingResource(String objectType, String id) {
    return "No such " + objectType + ": '" + quoteInput(id) + "'.";
  }

  private static ApiException create(
      int status, @Nullable String code, String name, String message) {
    return new ApiException(
        new ApiError(
            status, ApiError.INVALID_REQUEST_ERROR, code, null, quoteInput(name), message));
  }
}
