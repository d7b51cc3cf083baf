package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The card issuers' decisions, which are the same at every acquirer. */
final class Issuer {
  private static final int DECLINE_PERCENT = 5;

  private static final Set<String> APPROVED_CARDS =
      Set.of("4242424242424242", "5555555555554444", "378282246310005");

  private static final Map<String, DeclineReason> DECLINED_CARDS =
      Map.of(
          "4000000000000002", DeclineReason.DECLINE_REASON_GENERIC,
          "4000000000009995", DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS,
          "4000000000009987", DeclineReason.DECLINE_REASON_LOST_CARD,
          "4000000000009979", DeclineReason.DECLINE_REASON_STOLEN_CARD,
          "4000000000000069", DeclineReason.DECLINE_REASON_EXPIRED_CARD,
          "4000000000000127", DeclineReason.DECLINE_REASON_INCORRECT_CVC,
          "4000000000000119", DeclineReason.DECLINE_REASON_PROCESSING_ERROR);

  private Issuer() {}

  static boolean isTestCard(String cardNumber) {
    return APPROVED_CARDS.contains(cardNumber) || DECLINED_CARDS.containsKey(cardNumber);
  }

  /** Returns null for an approval. Two copies of one request get the same decision. */
  static @Nullable DeclineReason findDeclineReason(String cardNumber, long reference) {
    if (APPROVED_CARDS.contains(cardNumber)) {
      return null;
    }
    DeclineReason reason = DECLINED_CARDS.get(cardNumber);
    if (reason == null && new SplittableRandom(reference).nextInt(100) < DECLINE_PERCENT) {
      return DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS;
    }
    return reason;
  }

  /** Returns the value of six base-36 characters. */
  static int createApprovalCode(long transactionId) {
    return new SplittableRandom(transactionId).nextInt(1, Integer.MAX_VALUE);
  }
}
