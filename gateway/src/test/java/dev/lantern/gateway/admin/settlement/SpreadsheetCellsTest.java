package dev.lantern.gateway.admin.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetCellsTest {
  @ParameterizedTest
  @CsvSource({"1999,usd,19.99", "1999,jpy,1999", "1990,kwd,1.990", "-5,usd,-0.05", "0,kwd,0.000"})
  void usesTheExponentOfTheCurrency(long minorUnits, String currency, String expected) {
    assertThat(SpreadsheetCells.formatAmount(minorUnits, currency)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1", "12345678901234567890"})
  void marksTextThatASpreadsheetWouldEvaluate(String text) {
    assertThat(SpreadsheetCells.formatText(text)).isEqualTo("'" + text);
  }

  @Test
  void leavesOrdinaryTextUnchanged() {
    assertThat(SpreadsheetCells.formatText("order-42=a")).isEqualTo("order-42=a");
  }
}
