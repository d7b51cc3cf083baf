package dev.lantern.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.lantern.cli.merchant.MerchantCsvReader.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MerchantCsvReaderTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "reference,name,email\n007,\"Café, Inc\",a@b.example\nm2,Bar,\n",
        "sep=;\r\nReference;Name;E-Mail\r\n007;Café, Inc;a@b.example\r\nm2;Bar\r\n;;\r\n",
        "Merchants, May\n\nMerchant ID\tNotes\tBusiness name\tEmail\n007\t\tCafé, Inc\ta@b.example\n\nm2\tnew\tBar\t",
        ",name , EMAIL,ref,\n, \"Café,\nInc\" , a@b.example\u00a0,007,\n,Bar,,m2,,\n",
        "id;name;email\n007;Café, Inc;a@b.example\nid;name;email\nm2;Bar;\n"
      })
  void readsTheSameMerchantsFromEachSpelling(String text) {
    assertThat(MerchantCsvReader.parseMerchants(text))
        .extracting(Row::reference, Row::name, Row::email)
        .containsExactly(tuple("007", "Café, Inc", "a@b.example"), tuple("m2", "Bar", ""));
  }

  @Test
  void namesEveryBadRowAsTheSpreadsheetNumbersIt() {
    String text =
        """
        Merchants

        reference,name,email
        m1,"Two
        lines",
        m1,Duplicate,

        m2,,
        m3,Acme, Inc,a@b.example
        m4,Acme,nobody
        1.23457E+11,Rounded,
        m5,"Unclosed,
        """;
    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants(text))
        .hasMessageContainingAll(
            "row 5: reference 'm1' is already in row 4",
            "row 7: name is required",
            "row 8: it has more cells than the header",
            "row 9: email 'nobody' is not an email address",
            "row 10: reference '1.23457E+11' was rounded",
            "row 11: a quotation mark is never closed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m1,\"Acme,,\nm2,Bar,,\nm3,\"Baz\",,\n",
        "m1,\"Acme,,\r\nm2,Bar,,\r\nm3,Baz 5\",,\r\n",
        "m1,\"Acme\n\"m2\",\"Bar\"\n",
        "\"m1,Acme\n\"m2\",Bar\n",
        "m1,Acme,,\"a note\nm2,Bar,,\nm3,Baz,,\"another note\"\n",
        "m1,Acme,,\"a note\nm2,\"Bar\"\n"
      })
  void namesTheRowOfAQuotationMarkThatALaterRowCloses(String rows) {
    assertThatThrownBy(
            () -> MerchantCsvReader.parseMerchants("reference,name,email,notes\n" + rows))
        .hasMessageContaining("row 2: the quotation mark in column");
  }

  @Test
  void acceptsAnAddressOfSeveralLines() {
    String text =
        "reference,name,email,address\nm1,Acme,,\"1 Main St\nSuite 5, \"\"East\"\"\nSalem, OR\"\n";

    assertThat(MerchantCsvReader.parseMerchants(text))
        .extracting(Row::name)
        .containsExactly("Acme");
  }

  @Test
  void rejectsAMissingAnAmbiguousOrALoneHeader() {
    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants("m1,Acme\n"))
        .hasMessageContaining("headings 'reference' and 'name'");
    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants("id,reference,name\n1,m1,Acme\n"))
        .hasMessageContaining("'id' and 'reference' mean the same column");
    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants("reference,name\n"))
        .hasMessageContaining("found 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"12 Main St\nSpringfield, IL, 62701\"\n",
        "\n\uFEFFreference,name,address\n",
        "\n\uFEFF\"reference\",\"name\",\"address\"\n",
        "\nReference,Name,Address\n"
      })
  void ignoresAnAddressWithLineBreaksAndARepeatedHeader(String insertion) {
    String text = "reference,name,address\nm1,Acme," + insertion + "id2,Name,\n";

    assertThat(MerchantCsvReader.parseMerchants(text))
        .extracting(MerchantCsvReader.Row::reference)
        .containsExactly("m1", "id2");
  }

  @Test
  void refusesAReferenceThatWasRoundedToOneDigit() {
    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants("reference,name\n1E+11,Acme\n"))
        .hasMessageContaining("was rounded");
  }

  @Test
  void refusesAnUnclosedQuoteAmongRowsThatHaveSpacesUnlikeTheHeader() {
    String text = "reference,name,notes\nm1, Acme, \"a note\nm2, Bar, none\nm3, Baz, 5\"\n";

    assertThatThrownBy(() -> MerchantCsvReader.parseMerchants(text))
        .hasMessageContaining("is not closed");
  }
}
