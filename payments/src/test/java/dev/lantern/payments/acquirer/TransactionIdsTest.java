package dev.lantern.payments.acquirer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TransactionIdsTest {
  /** The ledger stores these numbers, so they never change. */
  @ParameterizedTest
  @CsvSource({
    "7, 7, ''",
    "007, 7, 007",
    "18446744073709551615, ffffffffffffffff, ''",
    "18446744073709551616, fb292fc2d32f1fd4, 18446744073709551616",
    "abc, fa7816bf8f01cfea, abc",
    "+7, f2b9fdd468dd3502, +7"
  })
  void keepsWhatItsNumberDoesNotReproduce(String id, String expectedHex, String expectedText) {
    long number = TransactionIds.toNumber(id);

    assertThat(Long.toHexString(number)).isEqualTo(expectedHex);
    assertThat(TransactionIds.toText(id, number)).isEqualTo(expectedText);
    assertThat(TransactionIds.formatId(number, expectedText)).isEqualTo(id);
  }
}
