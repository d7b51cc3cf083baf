package dev.lantern.gateway.validation;

import dev.lantern.gateway.card.Card;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CardBrand;
import dev.lantern.gateway.proto.Contact;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A validated card with its billing details, from the parameters of a payment method. */
public record CardParameters(Card card, PaymentMethodDetails details) {
  private static final Set<String> PAYMENT_METHOD_KEYS =
      Set.of("type", "card", "billing_details", "metadata", "allow_redisplay");
  private static final Set<String> CARD_KEYS = Set.of("number", "exp_month", "exp_year", "cvc");
  private static final List<String> TYPES = List.of("card");
  private static final List<String> BRAND_LABELS =
      Stream.of(CardBrand.values()).map(brand -> brand.name().toLowerCase(Locale.ROOT)).toList();
  private static final int MIN_NUMBER_LENGTH = 12;
  private static final int MAX_NUMBER_LENGTH = 19;
  private static final int CENTURY = 2000;
  private static final int MAX_VALIDITY_YEARS = 50;

  /** Far above an attempt's send deadline (P1) plus the difference between two gateways' clocks. */
  private static final long EXPIRY_GRACE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Validates {@code parameters}, such as those under {@code payment_method_data}. */
  public static CardParameters parsePaymentMethod(Parameters parameters, long nowMillis) {
    parameters.requireKnownKeys(PAYMENT_METHOD_KEYS).findChoice("type", TYPES);
    Card card = parseCard(parameters.requireObject("card").requireKnownKeys(CARD_KEYS), nowMillis);
    PaymentMethodDetails.Builder details =
        card.createSummary().addAllMetadata(CommonParameters.parseMetadata(parameters));
    Parameters billingDetails = parameters.findObject("billing_details");
    if (billingDetails != null) {
      details.setBillingDetails(
          CommonParameters.parseContact(billingDetails, ContactFields.BILLING));
    }
    return new CardParameters(card, details.build());
  }

  /** Returns the card's part of an acquirer call. */
  public AuthorizeCall.Builder createCall() {
    Contact billing = details.getBillingDetails();
    return AuthorizeCall.newBuilder()
        .setCardNumber(card.number())
        .setExpiryMonth(card.expiryMonth())
        .setExpiryYear(card.expiryYear())
        .setCvc(card.cvc())
        .setCardBrand(BRAND_LABELS.get(details.getBrandValue()))
        .setAddressLine(billing.getAddressOrDefault("line1", ""))
        .setPostalCode(billing.getAddressOrDefault("postal_code", ""));
  }

  private static Card parseCard(Parameters parameters, long nowMillis) {
    String number = parameters.requireText("number").replace(" ", "").replace("-", "");
    if (!Parameters.isDigits(number)
        || number.length() < MIN_NUMBER_LENGTH
        || number.length() > MAX_NUMBER_LENGTH
        || !Card.hasValidCheckDigit(number)) {
      throw ApiException.ofInvalidCard(
          "incorrect_number", parameters.getName("number"), "Your card number is incorrect.");
    }
    String cvc = parameters.findText("cvc");
    if (cvc != null && (!Parameters.isDigits(cvc) || cvc.length() < 3 || cvc.length() > 4)) {
      throw ApiException.ofInvalidCard(
          "invalid_cvc", parameters.getName("cvc"), "Your card's security code is invalid.");
    }
    YearMonth expiry =
        parseExpiry(
            parameters,
            parameters.requireInteger("exp_month"),
            parameters.requireInteger("exp_year"),
            nowMillis);
    return new Card(number, expiry.getMonthValue(), expiry.getYear(), cvc == null ? "" : cvc);
  }

  /** Validates an expiry date, whose year can have two digits. */
  static YearMonth parseExpiry(Parameters parameters, long month, long givenYear, long nowMillis) {
    long year = givenYear >= 0 && givenYear < 100 ? CENTURY + givenYear : givenYear;
    validateExpiry(parameters, month, year, nowMillis);
    return YearMonth.of((int) year, (int) month);
  }

  private static void validateExpiry(Parameters parameters, long month, long year, long nowMillis) {
    YearMonth oldest = getOldestValidMonth(nowMillis);
    if (year <= oldest.getYear() && hasJustExpired(month, year, nowMillis)) {
      // An earlier attempt with this key may have been valid, and may not have committed yet.
      throw new ApiException(ApiError.UNAVAILABLE);
    }
    if (year < oldest.getYear() || year > oldest.getYear() + MAX_VALIDITY_YEARS) {
      throw ApiException.ofInvalidCard(
          "invalid_expiry_year",
          parameters.getName("exp_year"),
          "Your card's expiration year is invalid.");
    }
    if (month < 1 || month > 12 || (year == oldest.getYear() && month < oldest.getMonthValue())) {
      throw ApiException.ofInvalidCard(
          "invalid_expiry_month",
          parameters.getName("exp_month"),
          "Your card's expiration month is invalid.");
    }
  }

  private static boolean hasJustExpired(long month, long year, long nowMillis) {
    YearMonth previous = getOldestValidMonth(nowMillis - EXPIRY_GRACE_MILLIS);
    return previous.isBefore(getOldestValidMonth(nowMillis))
        && year == previous.getYear()
        && month == previous.getMonthValue();
  }

  /** Uses the previous day in UTC: the month may not have ended in the cardholder's time zone. */
  private static YearMonth getOldestValidMonth(long nowMillis) {
    return YearMonth.from(LocalDate.ofEpochDay(TimeUnit.MILLISECONDS.toDays(nowMillis) - 1));
  }
}
