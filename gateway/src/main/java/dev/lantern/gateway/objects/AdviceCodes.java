package dev.lantern.gateway.objects;

import dev.lantern.payments.acquirer.proto.NetworkDecline;

/** Derives {@code advice_code} from the card networks' retry rules. */
final class AdviceCodes {
  private static final String CONFIRM_CARD_DATA = "confirm_card_data";
  private static final String DO_NOT_TRY_AGAIN = "do_not_try_again";
  private static final String TRY_AGAIN_LATER = "try_again_later";

  private AdviceCodes() {}

  /** Mastercard's merchant advice decides, if there is any. */
  static String selectAdvice(NetworkDecline decline, DeclineCode declineCode) {
    return switch (decline.getAdviceCode()) {
      case "01" -> CONFIRM_CARD_DATA;
      case "02", "24", "25", "26", "27", "28", "29", "30" -> TRY_AGAIN_LATER;
      case "03", "04", "21" -> DO_NOT_TRY_AGAIN;
      default -> selectByResponseCode(decline.getResponseCode(), declineCode);
    };
  }

  /** Follows Visa's categories 1 and 3, and the codes of ISO 8583 that retain the card. */
  private static String selectByResponseCode(String responseCode, DeclineCode declineCode) {
    return switch (responseCode) {
      case "04", "07", "12", "14", "15", "41", "43", "46", "57", "R0", "R1", "R3" ->
          DO_NOT_TRY_AGAIN;
      case "34", "35", "36", "37", "38", "67" -> DO_NOT_TRY_AGAIN;
      case "55", "70", "79", "1A", "6P" -> CONFIRM_CARD_DATA;
      default -> selectByDeclineCode(declineCode);
    };
  }

  private static String selectByDeclineCode(DeclineCode declineCode) {
    return switch (declineCode) {
      case LOST_CARD, STOLEN_CARD -> DO_NOT_TRY_AGAIN;
      case EXPIRED_CARD, INCORRECT_CVC -> CONFIRM_CARD_DATA;
      default -> TRY_AGAIN_LATER;
    };
  }
}
