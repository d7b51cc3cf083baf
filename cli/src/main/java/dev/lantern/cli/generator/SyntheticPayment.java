package dev.lantern.cli.generator;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * One sale of a generated ledger: a function of its number, so that its request can be repeated.
 *
 * @param acquirerDraw from 0 to 1; it selects an acquirer by weight
 */
record SyntheticPayment(
    long number,
    int merchant,
    UUID key,
    long amount,
    String currency,
    long cardDraw,
    double acquirerDraw,
    int latencyMs,
    boolean isApproved) {
  static final String PATH = "/v1/payment_intents";

  private static final List<String> CURRENCIES =
      List.of("usd", "usd", "usd", "usd", "usd", "usd", "eur", "eur", "gbp", "jpy");
  private static final double DECLINED_SHARE = 0.05;
  private static final long FIRST_CARD_PREFIX = 400_000_000_000_000L;
  private static final long CARD_COUNT = 100_000_000_000_000L;

  /** The n-th merchant has about 1/n of the first one's payments. */
  static SyntheticPayment drawPayment(LedgerPlan plan, long number) {
    SplittableRandom random = new SplittableRandom(number).split();
    return new SyntheticPayment(
        number,
        (int) StrictMath.pow(plan.merchantCount() + 1, random.nextDouble()),
        new UUID(random.nextLong(), number),
        200 - (long) (4_000 * StrictMath.log(1 - random.nextDouble())),
        CURRENCIES.get(random.nextInt(CURRENCIES.size())),
        random.nextLong(CARD_COUNT),
        random.nextDouble(),
        random.nextInt(100, 500),
        random.nextDouble() >= DECLINED_SHARE);
  }

  /** Returns the request's form-encoded body. The card was valid at the payment's time. */
  String formatBody(LedgerPlan plan) {
    int year =
        LocalDate.ofEpochDay(TimeUnit.MILLISECONDS.toDays(plan.computeTimeMs(number))).getYear();
    return "amount="
        + amount
        + "&currency="
        + currency
        + "&confirm=true&payment_method_data[type]=card&payment_method_data[card][number]="
        + appendCheckDigit(FIRST_CARD_PREFIX + cardDraw)
        + "&payment_method_data[card][exp_month]="
        + (1 + cardDraw % 12)
        + "&payment_method_data[card][exp_year]="
        + (year + 1 + cardDraw % 5);
  }

  /** Returns {@code prefix} followed by its Luhn check digit. */
  private static long appendCheckDigit(long prefix) {
    long sum = 0;
    boolean isDoubled = true;
    for (long rest = prefix; rest > 0; rest /= 10) {
      long term = rest % 10 * (isDoubled ? 2 : 1);
      sum += term > 9 ? term - 9 : term;
      isDoubled = !isDoubled;
    }
    return prefix * 10 + (10 - sum % 10) % 10;
  }
}
