package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.Merchants.Merchant;
import io.netty.util.AsciiString;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Creates payments with new keys and new cards, and their follow-ups. Owned by one worker. */
final class OperationFactory {
  static final AsciiString PAYMENT_INTENTS_PATH = AsciiString.cached("/v1/payment_intents");
  private static final AsciiString REFUNDS_PATH = AsciiString.cached("/v1/refunds");
  static final String SUCCEEDED = "succeeded";
  private static final String REQUIRES_CAPTURE = "requires_capture";

  /** Currencies with 0, 2 and 3 decimals; each entry is equally likely. */
  private static final String[] CURRENCIES = {
    "usd", "usd", "usd", "usd", "usd", "eur", "eur", "gbp", "jpy", "kwd"
  };

  private static final String[] CARD_PREFIXES = {"41", "45", "47", "51", "53", "55"};
  private static final int CARD_NUMBER_LENGTH = 16;
  private static final String REQUIRES_PAYMENT_METHOD = "requires_payment_method";
  private static final long MAX_FOLLOW_UP_DELAY_US = 1_000_000;

  private final Merchants merchants;
  private final double lifecycleShare;
  private final double checkoutShare;
  private final double abandonedShare;
  private final RandomGenerator random;
  private final String keyPrefix;
  private final int currentYear = Year.now(ZoneOffset.UTC).getValue();
  private long keyCount;

  OperationFactory(Merchants merchants, LoadProfile profile, RandomGenerator random) {
    this.merchants = merchants;
    this.lifecycleShare = profile.lifecycleShare;
    this.checkoutShare = profile.checkoutShare;
    this.abandonedShare = profile.abandonedShare;
    this.random = random;
    // 64 random bits keep the keys of all workers, generators and runs distinct.
    keyPrefix = Long.toUnsignedString(random.nextLong(), 36) + "-";
  }

  MerchantOperation createPayment(long submittedAtUs, boolean isProbe) {
    String currency = CURRENCIES[random.nextInt(CURRENCIES.length)];
    boolean isCheckout = checkoutShare > 0 && !isProbe && random.nextDouble() < checkoutShare;
    long amount = drawAmount(currency);
    String parameters = "&currency=" + currency;
    OperationSpecification specification =
        isCheckout
            ? new OperationSpecification(
                Operation.CREATE,
                PAYMENT_INTENTS_PATH,
                amount,
                currency,
                parameters,
                REQUIRES_PAYMENT_METHOD)
            : planAttempt(
                PAYMENT_INTENTS_PATH, amount, currency, parameters + "&confirm=true&", "");
    return new MerchantOperation(
        merchants.drawMerchant(random), createKey(), specification, null, submittedAtUs, isProbe);
  }

  MerchantOperation createOperation(
      Merchant merchant, OperationSpecification specification, long submittedAtUs) {
    return new MerchantOperation(merchant, createKey(), specification, null, submittedAtUs, false);
  }

  /**
   * Returns what the merchant does next after an approval. Two operations in the result are
   * simultaneous and may conflict: a capture and a cancellation, or refunds of 40% or 60% each.
   */
  List<MerchantOperation> createFollowUps(MerchantOperation approved, long nowUs) {
    if (lifecycleShare == 0) {
      return List.of();
    }
    OperationSpecification specification = approved.specification;
    MerchantOperation payment = Objects.requireNonNullElse(approved.payment, approved);
    long dueAtUs = nowUs + random.nextLong(MAX_FOLLOW_UP_DELAY_US);
    return planFollowUps(specification, payment.getObjectId()).stream()
        .map(followUp ->
            new MerchantOperation(payment.merchant, createKey(), followUp, payment, dueAtUs, false))
        .toList();
  }

  /**
   * Returns what the merchant does next after the outcome of {@code previous}, if that leaves its
   * PaymentIntent unpaid. Two confirmations in the result are simultaneous.
   */
  List<MerchantOperation> continueCheckout(MerchantOperation previous, Result result, long nowUs) {
    OperationSpecification specification = previous.specification;
    boolean isUnpaid =
        specification.isUnconfirmed()
            ? result == Result.APPROVED
            : specification.isConfirmation()
                && (result == Result.DECLINED || result == Result.FAILED);
    if (!isUnpaid || random.nextDouble() < abandonedShare) {
      return List.of();
    }
    return planCheckoutSteps(specification, previous.getObjectId()).stream()
        .map(
            step -> new MerchantOperation(previous.merchant, createKey(), step, null, nowUs, false))
        .toList();
  }

  private List<OperationSpecification> planCheckoutSteps(
      OperationSpecification previous, String checkoutId) {
    AsciiString path = PAYMENT_INTENTS_PATH.concat("/" + checkoutId);
    String currency = previous.currency();
    if (previous.type() == Operation.CREATE && random.nextDouble() < lifecycleShare / 2) {
      return List.of(
          new OperationSpecification(
              Operation.UPDATE,
              path,
              drawAmount(currency),
              currency,
              "",
              REQUIRES_PAYMENT_METHOD,
              checkoutId));
    }
    boolean isDoubled = previous.isUnconfirmed() && random.nextDouble() < lifecycleShare / 2;
    return Stream.generate(
            () -> planAttempt(path.concat("/confirm"), previous.amount(), currency, "", checkoutId))
        .limit(isDoubled ? 2 : 1)
        .toList();
  }

  /** {@code prefix} is empty, or ends with an ampersand. */
  private OperationSpecification planAttempt(
      AsciiString path, long amount, String currency, String prefix, String checkoutId) {
    boolean isManualCapture = random.nextDouble() < lifecycleShare / 2;
    // Without a capture method, a confirmation would take that of the previous attempt.
    String automaticCapture = checkoutId.isEmpty() ? "" : "capture_method=automatic&";
    String parameters =
        prefix
            + (isManualCapture ? "capture_method=manual&" : automaticCapture)
            + drawCardParameters();
    return new OperationSpecification(
        Operation.AUTHORIZE,
        path,
        amount,
        currency,
        parameters,
        isManualCapture ? REQUIRES_CAPTURE : SUCCEEDED,
        checkoutId);
  }

  String drawCardParameters() {
    return "payment_method_data[type]=card&payment_method_data[card][number]="
        + drawCardNumber()
        + "&payment_method_data[card][exp_month]="
        + random.nextInt(1, 13)
        + "&payment_method_data[card][exp_year]="
        + (currentYear + random.nextInt(1, 6))
        + "&payment_method_data[card][cvc]="
        + random.nextInt(100, 1000);
  }

  private List<OperationSpecification> planFollowUps(
      OperationSpecification approved, String paymentId) {
    if (approved.approvedStatus().equals(REQUIRES_CAPTURE)) {
      return switch (random.nextInt(4)) {
        case 0 -> List.of(planCapture(approved, paymentId, 100));
        case 1 -> List.of(planCapture(approved, paymentId, 70));
        case 2 -> List.of(planCancellation(approved, paymentId));
        default ->
            random.nextBoolean()
                ? List.of(
                    planCapture(approved, paymentId, 100), planCancellation(approved, paymentId))
                : List.of(
                    planCancellation(approved, paymentId), planCapture(approved, paymentId, 100));
      };
    }
    boolean isCharged =
        approved.type() == Operation.AUTHORIZE || approved.type() == Operation.CAPTURE;
    if (!isCharged || random.nextDouble() >= lifecycleShare / 2) {
      return List.of();
    }
    return switch (random.nextInt(3)) {
      case 0 -> List.of(planRefund(approved, paymentId, 100));
      case 1 -> Collections.nCopies(2, planRefund(approved, paymentId, 40));
      default -> Collections.nCopies(2, planRefund(approved, paymentId, 60));
    };
  }

  private static OperationSpecification planCapture(
      OperationSpecification payment, String paymentId, int percent) {
    return new OperationSpecification(
        Operation.CAPTURE,
        PAYMENT_INTENTS_PATH.concat("/" + paymentId + "/capture"),
        computePartialAmount(payment.amount(), percent),
        payment.currency(),
        "",
        SUCCEEDED);
  }

  private static OperationSpecification planCancellation(
      OperationSpecification payment, String paymentId) {
    return new OperationSpecification(
        Operation.CANCEL,
        PAYMENT_INTENTS_PATH.concat("/" + paymentId + "/cancel"),
        0,
        payment.currency(),
        "cancellation_reason=abandoned",
        "canceled");
  }

  private static OperationSpecification planRefund(
      OperationSpecification charge, String paymentId, int percent) {
    return new OperationSpecification(
        Operation.REFUND,
        REFUNDS_PATH,
        computePartialAmount(charge.amount(), percent),
        charge.currency(),
        "&payment_intent=" + paymentId,
        SUCCEEDED);
  }

  private static long computePartialAmount(long amount, int percent) {
    return percent == 100 ? amount : amount * percent / 1000 * 10;
  }

  private String createKey() {
    return keyPrefix + keyCount++;
  }

  long drawAmount(String currency) {
    long amount = 200 + (long) (random.nextExponential() * 4000);
    // Three-decimal currencies take only multiples of 10.
    return currency.equals("kwd") ? 10 * amount : amount;
  }

  /** Returns a random number with a valid Luhn check digit. */
  private String drawCardNumber() {
    char[] digits = new char[CARD_NUMBER_LENGTH];
    CARD_PREFIXES[random.nextInt(CARD_PREFIXES.length)].getChars(0, 2, digits, 0);
    int sum = 0;
    for (int index = 0; index < CARD_NUMBER_LENGTH - 1; index++) {
      if (index >= 2) {
        digits[index] = (char) ('0' + random.nextInt(10));
      }
      int term = (digits[index] - '0') * (index % 2 == 0 ? 2 : 1);
      sum += term > 9 ? term - 9 : term;
    }
    digits[CARD_NUMBER_LENGTH - 1] = (char) ('0' + (10 - sum % 10) % 10);
    return new String(digits);
  }
}
