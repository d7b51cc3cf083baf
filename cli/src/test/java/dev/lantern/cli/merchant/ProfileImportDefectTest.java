package dev.lantern.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class ProfileImportDefectTest {
  @Test
  @ExpectedToFail(
      value = "spreadsheet-errors: an error value counts as an identifier",
      withExceptions = MultipleFailuresError.class)
  void refusesASpreadsheetErrorAsAMerchantId() {
    assertThat(parseProfiles("007")).hasSize(1);

    assertAll(() ->
        assertThatThrownBy(() -> parseProfiles("#N/A"))
            .hasMessageContaining("nothing was imported"));
  }

  private static List<ProfileCsvReader.Row> parseProfiles(String merchantId) {
    return ProfileCsvReader.parseProfiles(
        "merchant,acquirer,mid\nm1,bank," + merchantId, List.of("bank"), UnaryOperator.identity());
  }
}
