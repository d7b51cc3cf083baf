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
  @ValueSource(strings = {"=1+1", "+1", "-1", "@SUM(A1)", " =1", "12345678901234567890"})
  void marksTextThatASpreadsheetWouldEvaluate(String text) {
    assertThat(SpreadsheetCells.formatText(text)).isEqualTo("'" + text);
  }

  @Test
  void marksEachCellThatAnotherSeparatorWouldStart() {
    assertThat(SpreadsheetCells.formatText("\t=1")).isEqualTo("'\t'=1");
    assertThat(SpreadsheetCells.formatText("order;=1+1;7;a")).isEqualTo("order;'=1+1;'7;a");
    assertThat(SpreadsheetCells.formatText("a;\"=1\n@b;")).isEqualTo("a;'\"=1\n'@b;'");
    assertThat(SpreadsheetCells.formatText("")).isEmpty();
  }

  @Test
  void leavesOrdinaryTextUnchanged() {
    assertThat(SpreadsheetCells.formatText("order-42=a")).isEqualTo("order-42=a");
  }
}
