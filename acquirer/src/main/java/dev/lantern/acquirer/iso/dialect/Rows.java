package dev.lantern.acquirer.iso.dialect;

import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The layouts of the rows of fixed width in which a field holds transactions or totals. */
record Rows(@Nullable Template transaction, @Nullable Template total) {
  static Rows parseSection(YamlNode section, TemplateScope scope) {
    section.allowKeys("transaction", "total");
    return new Rows(
        parseLayout(
            section.findChild("transaction"),
            scope,
            List.of(Variable.KIND, Variable.REFERENCE, Variable.TRANSACTION_ID, Variable.AMOUNT)),
        parseLayout(
            section.findChild("total"),
            scope,
            List.of(
                Variable.CHARGE_COUNT,
                Variable.CHARGE_AMOUNT,
                Variable.REFUND_COUNT,
                Variable.REFUND_AMOUNT)));
  }

  List<AcquirerTransaction> parseTransactions(String text) {
    return transaction == null
        ? List.of()
        : transaction.parseRows(text).stream().map(Rows::toTransaction).toList();
  }

  List<BatchTotal> parseTotals(String text) {
    return total == null ? List.of() : total.parseRows(text).stream().map(Rows::toTotal).toList();
  }

  private static @Nullable Template parseLayout(
      @Nullable YamlNode node, TemplateScope scope, List<Variable> requiredVariables) {
    if (node == null) {
      return null;
    }
    Template layout = new Template(node, scope, Integer.MAX_VALUE);
    List<Variable> variables = layout.getVariables();
    node.require(layout.getWidth() > 0, "each value of a row needs a width, as in {amount:12}");
    requiredVariables.forEach(variable ->
        node.require(
            variables.contains(variable), "the row lacks " + YamlNode.formatConstant(variable)));
    node.require(
        variables.contains(Variable.CURRENCY) || variables.contains(Variable.CURRENCY_CODE),
        "the row lacks currency or currency_code");
    node.require(
        !variables.contains(Variable.TRANSACTIONS) && !variables.contains(Variable.TOTALS),
        "a row cannot hold rows");
    return layout;
  }

  private static AcquirerTransaction toTransaction(Map<Variable, String> row) {
    String id = row.getOrDefault(Variable.TRANSACTION_ID, "");
    long number = TransactionIds.toNumber(id);
    if (number == 0) {
      throw new IllegalArgumentException("A row has no transaction_id");
    }
    return AcquirerTransaction.newBuilder()
        .setKind(TransactionKind.forNumber(Variable.KIND.choices.indexOf(row.get(Variable.KIND))))
        .setReference(AcquirerReferences.parseReference(row.getOrDefault(Variable.REFERENCE, "")))
        .setTransactionId(number)
        .setTransactionText(TransactionIds.toText(id, number))
        .setAmount(getNumber(row, Variable.AMOUNT))
        .setCurrency(getCurrency(row))
        .setIsSettled(getNumber(row, Variable.SETTLED) != 0)
        .setFee(getNumber(row, Variable.FEE))
        .build();
  }

  private static BatchTotal toTotal(Map<Variable, String> row) {
    return BatchTotal.newBuilder()
        .setCurrency(getCurrency(row))
        .setChargeCount(getNumber(row, Variable.CHARGE_COUNT))
        .setChargeAmount(getNumber(row, Variable.CHARGE_AMOUNT))
        .setRefundCount(getNumber(row, Variable.REFUND_COUNT))
        .setRefundAmount(getNumber(row, Variable.REFUND_AMOUNT))
        .build();
  }

  private static long getNumber(Map<Variable, String> row, Variable variable) {
    return Long.parseLong(row.getOrDefault(variable, "0"));
  }

  private static String getCurrency(Map<Variable, String> row) {
    return row.get(Variable.CURRENCY_CODE) instanceof String code
        ? code.toLowerCase(Locale.ROOT)
        : CurrencyNumbers.getCode(row.getOrDefault(Variable.CURRENCY, ""));
  }
}
