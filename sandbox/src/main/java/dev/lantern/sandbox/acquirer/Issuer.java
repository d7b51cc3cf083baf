package dev.lantern.sandbox.acquirer;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The card issuers' decisions, which are the same at every acquirer. */
final class Issuer {
  private static final int DECLINE_PERCENT = 5;

  private static final Set<String> APPROVED_CARDS =
      Set.of("4242424242424242", "5555555555554444", "378282246310005");

  private static final Map<String, Decline> DECLINED_CARDS =
      Map.of(
          "4000000000000002", Decline.DO_NOT_HONOR,
          "4000000000009995", Decline.INSUFFICIENT_FUNDS,
          "4000000000009987", Decline.LOST_CARD,
          "4000000000009979", Decline.STOLEN_CARD,
          "4000000000000069", Decline.EXPIRED_CARD,
          "4000000000000127", Decline.INCORRECT_CVC,
          "4000000000000119", Decline.PROCESSING_ERROR);

  private static final List<Decline> MASTERCARD_DECLINES =
      List.of(
          Decline.DO_NOT_HONOR,
          Decline.INSUFFICIENT_FUNDS,
          Decline.LIFE_CYCLE,
          Decline.POLICY,
          Decline.SECURITY);

  private static final List<Decline> OTHER_DECLINES =
      Stream.concat(
              Stream.of(Decline.DO_NOT_HONOR, Decline.INSUFFICIENT_FUNDS),
              EnumSet.range(Decline.REFERRAL, Decline.BLOCKED_BY_CARDHOLDER).stream())
          .toList();

  private Issuer() {}

  /** Returns null for an approval. Two copies of one request get the same decision. */
  static @Nullable Decline findDecline(String cardNumber, long reference) {
    if (APPROVED_CARDS.contains(cardNumber)) {
      return null;
    }
    Decline decline = DECLINED_CARDS.get(cardNumber);
    SplittableRandom random = new SplittableRandom(reference);
    if (decline != null || random.nextInt(100) >= DECLINE_PERCENT) {
      return decline;
    }
    List<Decline> declines = cardNumber.startsWith("5") ? MASTERCARD_DECLINES : OTHER_DECLINES;
    return declines.get(random.nextInt(declines.size()));
  }

  /** Returns the value of six base-36 characters. */
  static int createApprovalCode(long transactionId) {
    return new SplittableRandom(transactionId).nextInt(1, Integer.MAX_VALUE);
  }
}
