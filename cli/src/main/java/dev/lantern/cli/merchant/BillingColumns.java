package dev.lantern.cli.merchant;

import dev.lantern.cli.merchant.CsvTable.Column;
import dev.lantern.gateway.admin.payouts.BankDetails;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The CSV columns of a merchant's fee plan and bank account. */
final class BillingColumns {
  private static final Column FEE_PLAN = new Column(false, "fee_plan", "pricingplan");
  private static final Column CURRENCY =
      new Column(false, "account_currency", "currency", "payoutcurrency", "bankcurrency");
  private static final Column HOLDER = new Column(false, "account_holder", "accountholdername");
  private static final Column IBAN = new Column(false, "iban");
  private static final Column BIC = new Column(false, "bic", "swift", "swiftcode", "swiftbic");
  private static final Column ROUTING_NUMBER =
      new Column(false, "routing_number", "aba", "abaroutingnumber");
  private static final Column ACCOUNT_NUMBER =
      new Column(false, "account_number", "bankaccountnumber");

  private BillingColumns() {}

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
    }
    return plan.isEmpty() && accounts.isEmpty()
        ? null
        : new Billing(id, plan.isEmpty() ? null : plan, accounts);
  }
}
