package dev.lantern.gateway.admin.payouts;

import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.payments.proto.BankAccount;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.validator.routines.IBANValidator;
import org.apache.commons.validator.routines.checkdigit.ABANumberCheckDigit;
import org.jspecify.annotations.Nullable;

/**
 * A bank account: an IBAN, or a US routing number and an account number. The constructor normalizes
 * the values, and throws for an invalid one. The IBAN {@code none} removes the account.
 *
 * @param currency empty for every currency that has no account of its own
 * @param holderName empty for the merchant's name
 */
public record BankDetails(
    String currency,
    String holderName,
    String iban,
    String bic,
    String routingNumber,
    String accountNumber) {
  private static final String NO_ACCOUNT = "NONE";
  private static final Pattern SEPARATORS = Pattern.compile("[\\h-]");
  private static final Pattern BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");
  private static final Pattern ACCOUNT_NUMBER = Pattern.compile("[0-9]{4,17}");
  private static final Pattern ROUTING_NUMBER = Pattern.compile("[0-9]{9}");

  public BankDetails {
    currency = isAbsent(currency) ? "" : MoneyInput.parseCurrency(currency);
    holderName =
        isAbsent(holderName) ? "" : MerchantAdminApi.requireText("account_holder", holderName);
    iban = normalizeCode(iban);
    bic = normalizeCode(bic);
    routingNumber = normalizeCode(routingNumber);
    accountNumber = normalizeCode(accountNumber);
    if (iban.isEmpty()) {
      checkDomesticAccount(routingNumber, accountNumber);
    } else {
      ConfigurationChecks.require(
          routingNumber.isEmpty() && accountNumber.isEmpty(),
          "give either iban, or routing_number and account_number");
      ConfigurationChecks.require(
          iban.equals(NO_ACCOUNT) || IBANValidator.getInstance().isValid(iban),
          "iban '" + iban + "' has a wrong country, length or checksum");
    }
    ConfigurationChecks.require(
        bic.isEmpty() || BIC.matcher(bic).matches(),
        "bic '" + bic + "' must have 8 or 11 characters, such as COBADEFFXXX");
  }

  static BankDetails fromMessage(BankAccount account) {
    return new BankDetails(
        account.getCurrency(),
        account.getHolderName(),
        account.getIban(),
        account.getBic(),
        account.getRoutingNumber(),
        account.getAccountNumber());
  }

  BankAccount toMessage() {
    return BankAccount.newBuilder()
        .setCurrency(currency)
        .setHolderName(holderName)
        .setIban(iban.equals(NO_ACCOUNT) ? "" : iban)
        .setBic(bic)
        .setRoutingNumber(routingNumber)
        .setAccountNumber(accountNumber)
        .build();
  }

  private static void checkDomesticAccount(String routingNumber, String accountNumber) {
    ConfigurationChecks.require(
        !routingNumber.isEmpty() && !accountNumber.isEmpty(),
        "a bank account needs iban, or routing_number and account_number");
    // The account number has no checksum, so lost zeros must not be guessed.
    ConfigurationChecks.require(
        ROUTING_NUMBER.matcher(routingNumber).matches(),
        "routing_number '"
            + routingNumber
            + "' must have 9 digits. If a spreadsheet has dropped leading zeros, check"
            + " account_number too");
    ConfigurationChecks.require(
        ABANumberCheckDigit.ABAN_CHECK_DIGIT.isValid(routingNumber),
        "routing_number '" + routingNumber + "' has a wrong checksum");
    ConfigurationChecks.require(
        ACCOUNT_NUMBER.matcher(accountNumber).matches(), "account_number must have 4 to 17 digits");
  }

  private static boolean isAbsent(@Nullable String text) {
    return text == null || text.isBlank();
  }

  private static String normalizeCode(@Nullable String text) {
    return text == null ? "" : SEPARATORS.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
  }
}
