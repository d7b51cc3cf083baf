package dev.lantern.gateway.card;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens that stand for Stripe's test cards. They are valid only in a sandbox. */
public final class TestCards {
  private static final int EXPIRY_MONTH = 12;
  private static final int EXPIRY_YEAR = 2049;
  private static final Map<String, String> NUMBERS_BY_TOKEN =
      Map.ofEntries(
          Map.entry("pm_card_visa", "4242424242424242"),
          Map.entry("pm_card_mastercard", "5555555555554444"),
          Map.entry("pm_card_amex", "378282246310005"),
          Map.entry("pm_card_visa_chargeDeclined", "4000000000000002"),
          Map.entry("pm_card_visa_chargeDeclinedInsufficientFunds", "4000000000009995"),
          Map.entry("pm_card_visa_chargeDeclinedLostCard", "4000000000009987"),
          Map.entry("pm_card_visa_chargeDeclinedStolenCard", "4000000000009979"),
          Map.entry("pm_card_chargeDeclinedExpiredCard", "4000000000000069"),
          Map.entry("pm_card_chargeDeclinedIncorrectCvc", "4000000000000127"),
          Map.entry("pm_card_chargeDeclinedProcessingError", "4000000000000119"),
          Map.entry("pm_card_createDispute", "4000000000000259"),
          Map.entry("pm_card_createDisputeProductNotReceived", "4000000000002685"));

  private TestCards() {}

  public static @Nullable Card findCard(String token) {
    String number = NUMBERS_BY_TOKEN.get(token);
    return number == null ? null : new Card(number, EXPIRY_MONTH, EXPIRY_YEAR, "");
  }
}
