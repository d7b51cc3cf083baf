package dev.lantern.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.gateway.admin.payouts.BankDetails;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

/** Fee plans and bank accounts in CSV files. */
final class BillingCommandsTest {
  private static final String HEADER = "merchant,iban,bic,routing_number,account_number,fee_plan\n";

  @Test
  void normalizesWhatASpreadsheetSaves() {
    String text =
        """
        Payout accounts
        Reference;Fee Plan;IBAN;SWIFT;Routing Number;Account Number;Payout Currency
        m1;Plus;de89 3704 0044 0532 0130 00;cobadeff;;;

        m1;;;;110000000;0001-2345;USD
        """;

    assertThat(BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .containsExactly(
            new Billing(
                "m1",
                "plus",
                List.of(new BankDetails("", "", "DE89370400440532013000", "COBADEFF", "", ""))),
            new Billing(
                "m1", null, List.of(new BankDetails("usd", "", "", "", "110000000", "00012345"))));
  }

  @Test
  void readsTheCurrencyOfAnAccountUnderItsShortHeading() {
    String text = "merchant,currency,iban\nm1,EUR,DE89370400440532013000\n";

    assertThat(BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .flatMap(Billing::bankAccounts)
        .map(BankDetails::currency)
        .containsExactly("eur");
  }

  @Test
  void takesANewMerchantsAccountNumberForABankAccountOnlyBesideARoutingColumn() {
    assertThat(MerchantCsvReader.parseMerchants("id,name,account number\nm1,Ada,12345\n"))
        .allMatch(row -> row.billing() == null);
    assertThatThrownBy(
            () -> MerchantCsvReader.parseMerchants("id,name,account number,aba\nm1,Ada,12345,\n"))
        .hasMessageContaining("routing_number");
  }

  @Test
  void readsTheLongHeadingsOfAnIbanAndItsCurrency() {
    String text =
        "Merchant ID,Fee Plan,IBAN Number,Currency Code\nm1,,DE89370400440532013000,EUR\n";

    assertThat(BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .flatMap(Billing::bankAccounts)
        .containsExactly(new BankDetails("eur", "", "DE89370400440532013000", "", "", ""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "New IBAN",
        "IBNA",
        "Plan",
        "Curency",
        "Ccy",
        "RoutingNo",
        "Acct No.",
        "Beneficiary",
        "Bank BIC"
      })
  void refusesAHeadingThatResemblesAColumn(String heading) {
    String text = "id,name,iban," + heading + "\nm1,Ada,DE89370400440532013000,x\n";

    assertThatThrownBy(() -> BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .hasMessageContaining("'" + heading + "' resembles");
    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants(text))
        .hasMessageContaining("'" + heading + "' resembles");
  }

  @Test
  @StdIo
  void acceptsAMerchantFileAndPrintsWhatItIgnores(StdErr errors) {
    String text = "External ID,Name,Account Manager,,,Fee Plan\nm1,Ada,Bo,,x,plus\nm2,Cy,Bo,,,\n";

    assertThat(BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .containsExactly(new Billing("m1", "plus", List.of()));
    assertThat(errors.capturedLines())
        .contains(
            "Ignored columns: 'Name', 'Account Manager', column 5 without a heading",
            "Skipped 1 rows without fee_plan, iban or routing_number");
  }

  @ParameterizedTest
  @CsvSource({
    "account_holder, Ada, account_holder has no effect",
    "currency, EUR, account_currency has no effect",
    "iban, '', no row has a fee_plan"
  })
  void refusesAFileWhoseValuesWouldChangeNothing(String heading, String value, String cause) {
    String text = "merchant," + heading + "\nm1," + value + "\n";

    assertThatThrownBy(() -> BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "m2,DE89370400440532013001,,,, | checksum",
        "m2,DE8937040044053201300,,,, | length",
        "m2,DE89370400440532013000,COBA,,, | bic 'COBA'",
        "m2,,COBADEFF,,, | needs iban",
        "m2,,,110000001,12345, | checksum",
        "m2,,,21000021,12345, | leading zeros",
        "m2,,,110000000,1.23457E+11, | rounded by the spreadsheet",
        "m2,,,,12345, | needs iban, or routing_number and account_number",
        "m2,,,,12345,plus | needs iban, or routing_number and account_number",
        "m2,DE89370400440532013000,,,12345, | account_number is not part of iban",
        "m1,,,110000000,99999, | an earlier row has another account for m1",
        "m1,,,,,basic | an earlier row has another fee_plan"
      })
  void namesTheRowAndTheCause(String row, String cause) {
    String text = HEADER + "m1,,,110000000,12345,plus\n" + row + "\n";

    assertThatThrownBy(() -> BillingCommands.parseChanges(text, UnaryOperator.identity()))
        .hasMessageContainingAll("3", cause);
  }
}
