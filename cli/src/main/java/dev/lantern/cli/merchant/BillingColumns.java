package dev.lantern.cli.merchant;

import dev.lantern.cli.merchant.CsvTable.Column;
import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.gateway.admin.payouts.BankDetails;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The CSV columns of a merchant's fee plan and bank account. */
final class BillingColumns {
  private static final Column FEE_PLAN =
      createColumn(
          "\\b(plans?|fees?|pricing|tariff?)\\b|(fee|price)plan", "fee_plan", "pricingplan");
  private static final Column CURRENCY =
      createColumn(
          "currenc|\\b(ccy|curr?)\\b",
          "account_currency",
          "currency",
          "currencycode",
          "payoutcurrency",
          "bankcurrency");
  private static final Column HOLDER =
      createColumn(
          "\\b(account)?holder|beneficiar|payee|account ?(name|owner)|name on account",
          "account_holder",
          "accountholdername");
  private static final Column IBAN = createColumn("iban", "iban", "ibannumber", "ibancode");
  private static final Column BIC =
      createColumn(
          "\\bbic\\b|swift", "bic", "biccode", "bicswift", "swift", "swiftcode", "swiftbic");
  private static final Column ROUTING_NUMBER =
      createColumn(
          "routing|\\b(aba|rtn|transit)\\b|(sort|bank) ?code",
          "routing_number",
          "aba",
          "abaroutingnumber");
  private static final Column ACCOUNT_NUMBER =
      createColumn(
          "^(account|acct)$|(account|acct?) ?(no|nr|num|number)\\b|(bank|payout) ?(account|acct)",
          "account_number",
          "bankaccountnumber");

  private BillingColumns() {}

  private static Column createColumn(String keywords, String... headings) {
    return Column.ofOptional(SimilarHeadings.ofMoneyColumn(keywords), headings);
  }

  static List<Column> appendTo(Column... columns) {
    return Stream.concat(
            Stream.of(columns),
            Stream.of(FEE_PLAN, CURRENCY, HOLDER, IBAN, BIC, ROUTING_NUMBER, ACCOUNT_NUMBER))
        .toList();
  }

  /**
   * Returns the change that {@code row} makes to the merchant {@code id}, or null if none. Unless
   * {@code isBillingFile}, an account number can also be the operator's id of the merchant.
   */
  static @Nullable Billing parseBilling(CsvTable.Row row, String id, boolean isBillingFile) {
    String plan = row.getCell(FEE_PLAN).toLowerCase(Locale.ROOT);
    String iban = row.getCell(IBAN);
    String routingNumber = row.getIdentifier(ROUTING_NUMBER);
    List<BankDetails> accounts = List.of();
    boolean hasAccountNumber =
        !row.getCell(ACCOUNT_NUMBER).isEmpty() && (isBillingFile || row.hasColumn(ROUTING_NUMBER));
    if (hasAccountNumber
        || !iban.isEmpty()
        || !routingNumber.isEmpty()
        || !row.getCell(BIC).isEmpty()) {
      accounts =
          List.of(
              new BankDetails(
                  row.getCell(CURRENCY),
                  row.getCell(HOLDER),
                  iban,
                  row.getCell(BIC),
                  routingNumber,
                  routingNumber.isEmpty() ? "" : row.getIdentifier(ACCOUNT_NUMBER)));
    } else {
      for (Column column : List.of(HOLDER, CURRENCY)) {
        ConfigurationChecks.require(
            row.getCell(column).isEmpty(),
            column.getName()
                + " has no effect without iban or routing_number; add one, or empty the cell");
      }
    }
    if (!iban.isEmpty() && routingNumber.isEmpty() && row.hasColumn(ROUTING_NUMBER)) {
      ConfigurationChecks.require(
          keepSignificantDigits(iban).contains(keepSignificantDigits(row.getCell(ACCOUNT_NUMBER))),
          "account_number is not part of iban; give only the account that is to be paid");
    }
    return plan.isEmpty() && accounts.isEmpty()
        ? null
        : new Billing(id, plan.isEmpty() ? null : plan, accounts);
  }

  private static String keepSignificantDigits(String text) {
    return text.replaceAll("\\D", "").replaceFirst("^0+", "");
  }
}
