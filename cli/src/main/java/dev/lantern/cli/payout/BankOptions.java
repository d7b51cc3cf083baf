package dev.lantern.cli.payout;

import dev.lantern.common.OperationException;
import dev.lantern.gateway.admin.payouts.BankDetails;
import picocli.CommandLine.Option;

/** The picocli mixin of a bank account. */
public final class BankOptions {
  @Option(names = "--iban", paramLabel = "IBAN", description = "'none' removes the account.")
  private String iban = "";

  @Option(names = "--bic", paramLabel = "BIC", description = "The bank's code. Optional.")
  private String bic = "";

  @Option(
      names = "--routing-number",
      paramLabel = "DIGITS",
      description = "Of a US account, in place of an IBAN.")
  private String routingNumber = "";

  @Option(names = "--account-number", paramLabel = "DIGITS", description = "Of a US account.")
  private String accountNumber = "";

  @Option(names = "--account-holder", paramLabel = "NAME", description = "The name at the bank.")
  private String holderName = "";

  @Option(
      names = "--currency",
      paramLabel = "CODE",
      description = "Use the account only for this currency. Default: for all without their own.")
  private String currency = "";

  public boolean isEmpty() {
    return (iban + bic + routingNumber + accountNumber + holderName + currency).isEmpty();
  }

  public BankDetails parseAccount() {
    try {
      return new BankDetails(currency, holderName, iban, bic, routingNumber, accountNumber);
    } catch (IllegalArgumentException e) {
      throw new OperationException("Invalid bank account: " + e.getMessage(), e);
    }
  }
}
