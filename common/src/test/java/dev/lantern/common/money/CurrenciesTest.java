package dev.lantern.common.money;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Currency;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class CurrenciesTest {
  @Test
  void hasEveryCurrencyInUseWithItsIsoExponent() {
    assertThat(
            Arrays.stream(Locale.getISOCountries())
                .map(country -> Currency.getInstance(Locale.of("", country)))
                .filter(Objects::nonNull))
        .hasSizeGreaterThan(200)
        .allSatisfy(currency -> {
          String code = currency.getCurrencyCode().toLowerCase(Locale.ROOT);
          assertThat(Currencies.getIsoExponent(code))
              .as(code)
              .isEqualTo(currency.getDefaultFractionDigits());
          assertThat(Currencies.findAcceptedCurrency(code) == null)
              .as(code)
              .isEqualTo(Set.of("ang", "bgn", "iqd", "lyd").contains(code));
        });
  }

  @Test
  @ExpectedToFail("1.13: nothing in a request shows that its amount is in release 0.1.0's units")
  void keepsTheValueOfAnAmountOfMgaInIsoUnits() {
    assertThat(Currencies.getCurrency("mga").toMinorUnits(500_000)).isEqualTo(500_000);
  }

  @ParameterizedTest
  @CsvSource({
    "usd eur huf twd idr cop ved, 5000.00",
    "isk ugx, 5000",
    "mga, 500000.00",
    "bif clp djf gnf jpy kmf krw pyg rwf vnd vuv xaf xof xpf, 500000",
    "bhd jod kwd omr tnd, 500.000"
  })
  void givesAnApiAmountTheValueThatItHasAtStripe(String codes, String expectedValue) {
    for (String code : codes.split(" ", -1)) {
      CurrencyDefinition currency = Objects.requireNonNull(Currencies.findAcceptedCurrency(code));
      long minorUnits = currency.toMinorUnits(500_000);

      assertThat(Currencies.formatMajorUnits(minorUnits, code)).as(code).isEqualTo(expectedValue);
      assertThat(currency.toApiUnits(minorUnits)).as(code).isEqualTo(500_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"idr, 999999999999", "isk, 999999999900", "mga, 9999999999", "kwd, 999999999990"})
  void limitsAPaymentToTwelveDigitsInBothUnits(String code, long expectedMaxAmount) {
    assertThat(Currencies.getCurrency(code).getMaxApiAmount()).isEqualTo(expectedMaxAmount);
  }

  @Test
  void formatsACurrencyThatNewPaymentsCannotUse() {
    assertThat(Currencies.formatMajorUnits(-1_990, "iqd")).isEqualTo("-1.990");
    assertThat(Currencies.formatMajorUnits(1_990, "")).isEqualTo("1990");
  }
}
