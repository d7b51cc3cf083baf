package dev.lantern.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class MerchantRatesTest {
  @Test
  void countsMerchantsSeparatelyWhateverTheirNumbers() {
    MerchantRates rates = new MerchantRates(0.02);
    double singleRate = rates.recordRequest(1);

    assertThat(rates.recordRequest(Integer.MAX_VALUE)).isEqualTo(singleRate);
    assertThat(rates.recordRequest(Integer.MAX_VALUE)).isGreaterThan(singleRate);
  }
}
