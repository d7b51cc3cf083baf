package dev.lantern.payments.operation;

import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.PayoutOrder;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What follows from the key of a payout: its ids, and the shard that holds it. */
public final class PayoutKeys {
  private static final Pattern ID = Pattern.compile("(?i:po)[_-](\\d{6,9})M(\\d{1,9})([A-Z]{3})");

  private PayoutKeys() {}

  /** Returns the shard that holds the payouts and adjustments of {@code merchant}. */
  public static int getShard(int merchant, int paymentShardCount) {
    return 1 + merchant % paymentShardCount;
  }

  public static PayoutKey createKey(int runId, PayoutOrder order) {
    return PayoutKey.newBuilder()
        .setRunId(runId)
        .setMerchant(order.getMerchant())
        .setCurrency(order.getCurrency())
        .build();
  }

  /** Returns the public id, such as {@code po_000012M42USD}. */
  public static String formatId(PayoutKey key) {
    return "po_" + formatSuffix(key);
  }

  /** Returns the id for the bank, whose character set has no underscore. */
  public static String formatEndToEndId(PayoutKey key) {
    return "PO-" + formatSuffix(key);
  }

  /** Inverts either format. */
  public static Optional<PayoutKey> parseId(String id) {
    Matcher matcher = ID.matcher(id);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
            PayoutKey.newBuilder()
                .setRunId(Integer.parseInt(matcher.group(1)))
                .setMerchant(Integer.parseInt(matcher.group(2)))
                .setCurrency(matcher.group(3).toLowerCase(Locale.ROOT))
                .build())
        .filter(key -> id.endsWith(formatSuffix(key)));
  }

  private static String formatSuffix(PayoutKey key) {
    String runId = Integer.toString(key.getRunId());
    return "0".repeat(Math.max(0, 6 - runId.length()))
        + runId
        + "M"
        + key.getMerchant()
        + key.getCurrency().toUpperCase(Locale.ROOT);
  }
}
