package dev.lantern.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.cli.merchant.ProfileCsvReader.Row;
import dev.lantern.gateway.admin.merchants.MerchantProfile;
import dev.lantern.gateway.admin.merchants.MerchantProfile.Account;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProfileCsvReaderTest {
  @Test
  void readsASpreadsheetsExport() {
    String text =
        "Merchant\n\nMCC;Reference;Acquirer;MID;Descriptor;Country;Entry Mode\n742;m1;Bank;007;Café;fr;MO/TO\n;m1;b;None;;;\n";

    assertThat(parseProfiles(text))
        .extracting(Row::profile)
        .containsExactly(
            new MerchantProfile(
                "0742",
                "Cafe",
                null,
                "FR",
                null,
                "mail_order",
                List.of(new Account("bank", "007", null))),
            new MerchantProfile(
                null, null, null, null, null, null, List.of(new Account("b", "", null))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          m2,c,1,,          | acquirer 'c' is not one of [bank, b]
          m2,,1,,           | acquirer '' is not one of
          m2,b,,,           | needs merchant_id or terminal_id
          m2,b,1.23457E+14,,| merchant_id '1.23457E+14' was rounded
          m2,b,987654321.0,,| merchant_id '987654321.0' is formatted as a number
          m2,b,"987,654",,  | merchant_id '987,654' is formatted as a number
          m2,,,54,          | category '54' is not a code
          m2,,,,USA         | country 'USA' is not a code
          m2,,,,            | it has no value
          m1,b,2,,          | merchant_id is '2', but '1' in row 2
          m1,bank,2,5999,   | category is '5999', but '5411' in row 2
          """)
  void namesAWrongRow(String row, String expectedCause) {
    assertThatThrownBy(
            () -> parseProfiles("merchant,acquirer,mid,mcc,country\nm1,b,1,5411,\n" + row))
        .hasMessageContainingAll("nothing was imported", "row 3: ", expectedCause);
  }

  private static List<Row> parseProfiles(String text) {
    return ProfileCsvReader.parseProfiles(text, List.of("bank", "b"), UnaryOperator.identity());
  }
}
