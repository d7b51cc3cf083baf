package dev.lantern.gateway.webhook;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The event types that Stripe accepts and Lantern never sends. Integrations register them beside
 * those that they need. For a resource with events at Lantern the list is exact, because a
 * misspelling there would lose events. For any other, every action counts, also a future one.
 */
public final class StripeEventTypes {
  private static final Pattern TYPE = Pattern.compile("([a-z_]+)\\.[a-z0-9_.]{1,100}");

  private static final Set<String> UNSENT_TYPES =
      Set.of(
          "charge.pending",
          "charge.updated",
          "payment_intent.partially_funded",
          "payment_intent.processing",
          "payment_intent.requires_action");

  private static final Set<String> OTHER_RESOURCES =
      Set.of(
          """
          account application_fee balance balance_settings billing billing_portal bitcoin \
          capability capital cash_balance checkout climate coupon credit_note customer \
          customer_cash_balance_transaction entitlements file financial_connections fx_quote \
          identity invoice invoice_payment invoiceitem issuing_authorization issuing_card \
          issuing_cardholder issuing_dispute issuing_personalization_design issuing_settlement \
          issuing_token issuing_transaction mandate order order_return payment_link \
          payment_method payout person plan price product promotion_code quote radar recipient \
          reporting reserve review setup_intent sigma sku source subscription_schedule tax \
          tax_rate terminal test_helpers topup transfer treasury\
          """
              .split(" "));

  private StripeEventTypes() {}

  public static boolean isUnsentType(String type) {
    Matcher matcher = TYPE.matcher(type);
    return UNSENT_TYPES.contains(type)
        || (matcher.matches() && OTHER_RESOURCES.contains(matcher.group(1)));
  }
}
