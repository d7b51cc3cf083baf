package dev.lantern.gateway.card;

import dev.lantern.gateway.proto.CardBrand;
import dev.lantern.gateway.proto.PaymentMethodDetails;

/**
 * A card in the clear, which exists only in the memory of the gateway that received it.
 *
 * @param number 12 to 19 digits
 * @param cvc empty if the merchant sent none
 */
public record Card(String number, int expiryMonth, int expiryYear, String cvc) {
  /** Returns whether the last of the decimal {@code digits} is the Luhn check digit. */
  public static boolean hasValidCheckDigit(String digits) {
    int sum = 0;
    for (int offset = 0; offset < digits.length(); offset++) {
      int digit = digits.charAt(digits.length() - 1 - offset) - '0';
      int term = offset % 2 == 0 ? digit : 2 * digit;
      sum += term > 9 ? term - 9 : term;
    }
    return sum % 10 == 0;
  }

  /** Returns the parts of the card that may be stored and shown. */
  public PaymentMethodDetails.Builder createSummary() {
    return PaymentMethodDetails.newBuilder()
        .setBrand(getBrand())
        .setLastFourDigits(Integer.parseInt(number, number.length() - 4, number.length(), 10))
        .setExpiryMonth(expiryMonth)
        .setExpiryYear(expiryYear);
  }

  public Card withCvc(String newCvc) {
    return new Card(number, expiryMonth, expiryYear, newCvc);
  }

  @Override
  public String toString() {
    return "Card[brand=" + getBrand() + "]";
  }

  private CardBrand getBrand() {
    int prefix = Integer.parseInt(number, 0, 4, 10);
    if (prefix / 1000 == 4) {
      return CardBrand.VISA;
    }
    if (prefix >= 2221 && prefix <= 2720) {
      return CardBrand.MASTERCARD;
    }
    if (prefix >= 3528 && prefix <= 3589) {
      return CardBrand.JCB;
    }
    if (prefix == 6011 || (prefix >= 6440 && prefix <= 6599)) {
      return CardBrand.DISCOVER;
    }
    return switch (prefix / 100) {
      case 51, 52, 53, 54, 55 -> CardBrand.MASTERCARD;
      case 34, 37 -> CardBrand.AMEX;
      case 30, 36, 38, 39 -> CardBrand.DINERS;
      case 62, 81 -> CardBrand.UNIONPAY;
      default -> CardBrand.UNKNOWN;
    };
  }
}
