package dev.lantern.cli.merchant;

import dev.lantern.cli.merchant.CsvTable.Column;
import dev.lantern.cli.payout.BankOptions;
import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.payouts.BankDetails;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern merchant billing} and {@code lantern merchant import-billing}. */
final class BillingCommands {
  private static final int MAX_ROW_COUNT = 3_000_000;
  private static final Column MERCHANT =
      new Column(
          true,
          Stream.concat(Stream.of("merchant"), MerchantCsvReader.REFERENCE.headings().stream())
              .toArray(String[]::new));

  private BillingCommands() {}

  @Command(
      name = "billing",
      description =
          "Print a merchant's fee plan and bank accounts, after any change in the options.")
  static final class Change implements Runnable {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "ID", description = "The merchant id, such as acct_000000042.")
    private String id = "";

    @Option(names = "--fee-plan", paramLabel = "NAME", description = "For its later payments.")
    private @Nullable String feePlan;

    @Mixin private BankOptions bank = new BankOptions();

    @Override
    public void run() {
      List<BankDetails> accounts = bank.isEmpty() ? List.of() : List.of(bank.parseAccount());
      try (MerchantClient client = new MerchantClient(cluster)) {
        if (feePlan != null || !accounts.isEmpty()) {
          client.changeBilling(List.of(new Billing(id, feePlan, accounts)));
        }
        MerchantCommand.printLine(client.getBilling(id));
      }
    }
  }

  @Command(
      name = "import-billing",
      description = {
        "Set merchants' fee plans and bank accounts from a CSV file. Safe to repeat.",
        "The column merchant has an id or a reference. The others are optional: fee_plan, iban, bic,"
            + " routing_number, account_number, account_holder and account_currency."
      })
  static final class Import implements Callable<Integer> {
    @Mixin private ClusterOptions cluster = new ClusterOptions();
    @Mixin private CsvFileOptions csv = new CsvFileOptions();

    @Override
    public Integer call() throws IOException {
      try (MerchantClient client = new MerchantClient(cluster)) {
        UnaryOperator<String> resolver = ProfileImportCommand.createResolver(client);
        List<Billing> changes = csv.parseFile(text -> parseChanges(text, resolver));
        client.requireFeePlans(changes);
        client.changeBilling(changes);
        System.err.println("Imported " + changes.size() + " rows");
      }
      return 0;
    }
  }

  /** Two rows must not give a merchant different plans, or different accounts for a currency. */
  static List<Billing> parseChanges(String text, UnaryOperator<String> merchantResolver) {
    Map<String, Object> earlierValues = new HashMap<>();
    BiConsumer<String, Object> requireSameValue =
        (name, value) ->
            ConfigurationChecks.require(
                earlierValues.computeIfAbsent(name, _ -> value).equals(value),
                "an earlier row has another " + name);
    List<Optional<Billing>> rows =
        CsvTable.parseRows(
            text,
            BillingColumns.appendTo(MERCHANT),
            MAX_ROW_COUNT,
            row -> {
              String id =
                  merchantResolver.apply(
                      MerchantAdminApi.requireText("merchant", row.getIdentifier(MERCHANT)));
              Billing billing = BillingColumns.parseBilling(row, id, /* isBillingFile= */ true);
              if (billing == null) {
                return Optional.empty();
              }
              if (billing.feePlan() != null) {
                requireSameValue.accept("fee_plan for " + id, billing.feePlan());
              }
              for (BankDetails account : billing.bankAccounts()) {
                requireSameValue.accept(
                    ("account for " + id + " " + account.currency()).strip(), account);
              }
              return Optional.of(billing);
            });
    List<Billing> changes = rows.stream().flatMap(Optional::stream).toList();
    if (changes.isEmpty()) {
      throw new OperationException("no row has a fee_plan, iban or routing_number");
    }
    if (changes.size() < rows.size()) {
      System.err.println(
          "Skipped "
              + (rows.size() - changes.size())
              + " rows without fee_plan, iban or routing_number");
    }
    return changes;
  }
}
