package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardChecks;
import dev.lantern.payments.acquirer.proto.CardChecks.Check;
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
  private static final long NETWORK_ID_BASE = 100_000_000_000_000L;

  private static final Set<String> APPROVED_CARDS =
      Set.of("4242424242424242", "5555555555554444", "378282246310005");

  /** Approved, and disputed later. */
  static final Map<String, Row.Flag> DISPUTED_CARDS =
      Map.of("4000000000000259", Row.Flag.LOSES_DISPUTE, "4000000000002685", Row.Flag.WINS_DISPUTE);

  /** Approved, with these results of the checks. */
  private static final Map<String, CardChecks> CHECKED_CARDS =
      Map.of(
          "4000000000000101", createChecks(Check.FAIL, Check.PASS, Check.PASS),
          "4000000000000028", createChecks(Check.PASS, Check.FAIL, Check.PASS),
          "4000000000000036", createChecks(Check.PASS, Check.PASS, Check.FAIL),
          "4000000000000010", createChecks(Check.PASS, Check.FAIL, Check.FAIL),
          "4000000000000044", createChecks(Check.PASS, Check.UNAVAILABLE, Check.UNAVAILABLE));

  private static final CardChecks PASSED_CHECKS = createChecks(Check.PASS, Check.PASS, Check.PASS);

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
    if (APPROVED_CARDS.contains(cardNumber)
        || DISPUTED_CARDS.containsKey(cardNumber)
        || CHECKED_CARDS.containsKey(cardNumber)) {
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

  /** Returns 15 digits. */
  static String createNetworkTransactionId(long transactionId) {
    return Long.toString(NETWORK_ID_BASE + Math.floorMod(transactionId, NETWORK_ID_BASE));
  }

  /** Answers a card verification, which reserves nothing and so leaves no record. */
  static AcquirerResult verifyCard(AuthorizeCall call) {
    long reference = call.getOperation().getReference();
    if (findDecline(call.getCardNumber(), reference) instanceof Decline decline) {
      return decline.createResult().build();
    }
    long transactionId = NETWORK_ID_BASE + reference;
    return addChecks(
        call,
        AcquirerResult.newBuilder()
            .setStatus(AcquirerResult.Status.APPROVED)
            .setTransactionId(transactionId)
            .setApprovalCode(createApprovalCode(transactionId))
            .setNetworkTransactionId(createNetworkTransactionId(transactionId))
            .build());
  }

  /**
   * Reports the checks of a verification, of a request with an address, and of their test cards.
   */
  static AcquirerResult addChecks(AuthorizeCall call, AcquirerResult result) {
    boolean isRequested =
        call.getIsVerification()
            || !call.getAddressLine().isEmpty()
            || !call.getPostalCode().isEmpty()
            || CHECKED_CARDS.containsKey(call.getCardNumber());
    if (!isRequested || result.getStatus() != AcquirerResult.Status.APPROVED) {
      return result;
    }
    CardChecks checks = CHECKED_CARDS.getOrDefault(call.getCardNumber(), PASSED_CHECKS);
    return result.toBuilder()
        .setCardChecks(
            createChecks(
                call.getCvc().isEmpty() ? Check.NOT_REPORTED : checks.getCvc(),
                call.getAddressLine().isEmpty() ? Check.NOT_REPORTED : checks.getAddressLine(),
                call.getPostalCode().isEmpty() ? Check.NOT_REPORTED : checks.getPostalCode()))
        .build();
  }

  private static CardChecks createChecks(Check cvc, Check addressLine, Check postalCode) {
    return CardChecks.newBuilder()
        .setCvc(cvc)
        .setAddressLine(addressLine)
        .setPostalCode(postalCode)
        .build();
  }
}
