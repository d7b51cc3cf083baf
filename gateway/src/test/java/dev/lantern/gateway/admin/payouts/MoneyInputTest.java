package dev.lantern.gateway.admin.payouts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MoneyInputTest {
  @ParameterizedTest
  @CsvSource({
    "12.5, usd, 1250",
    "-3, eur, -300",
    "500, jpy, 500",
    "1.990, kwd, 1990",
    "7, mga, 700"
  })
  void convertsMajorUnits(String text, String currency, long expected) {
    assertThat(MoneyInput.parseAmount(text, currency)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"'12,50', eur", "1.000, eur", "0.5, jpy", "0.50, mga", "1e3, usd", "'', usd"})
  void refusesAnAmountThatIsAmbiguousOrTooPrecise(String text, String currency) {
    assertThatThrownBy(() -> MoneyInput.parseAmount(text, currency))
        .hasMessageContaining("decimals after a point");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "100.01", "2.00001", "2,9"})
  void refusesAnInvalidPercentage(String text) {
    assertThatThrownBy(() -> MoneyInput.parseRate(text)).hasMessageContaining("percent");
  }
}
