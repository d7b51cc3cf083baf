package dev.lantern.cli.merchant;

import dev.lantern.cli.merchant.ProfileCsvReader.Row;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.ProfileChange;
import dev.lantern.payments.merchants.MerchantRegistry;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import-profiles",
    description = {
      "Set what acquirers are told about merchants, from a CSV file. Safe to repeat.",
      "The column merchant has an id or a reference. The others are optional: acquirer,"
          + " merchant_id, terminal_id, category, descriptor, city, country, postal_code and"
          + " entry_mode. An empty cell changes nothing, and 'none' removes a value."
    })
final class ProfileImportCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private CsvFileOptions csv = new CsvFileOptions();

  @Option(
      names = "--dry-run",
      description = "Print the rows as they are read from the file, and contact no cluster.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException {
    List<String> acquirers =
        cluster.readConfiguration().acquirers().stream().map(AcquirerProfile::name).toList();
    if (isDryRun) {
      csv.parseFile(
              text -> ProfileCsvReader.parseProfiles(text, acquirers, UnaryOperator.identity()))
          .forEach(MerchantCommand::printLine);
      return 0;
    }
    try (MerchantClient client = new MerchantClient(cluster)) {
      UnaryOperator<String> resolver = createResolver(client);
      List<Row> rows =
          csv.parseFile(text -> ProfileCsvReader.parseProfiles(text, acquirers, resolver));
      // Only a gateway has the dialects, which limit the ids.
      sendRows(client, rows, /* isDryRun= */ true);
      sendRows(client, rows, /* isDryRun= */ false);
      System.err.println("Imported " + rows.size() + " rows");
    }
    return 0;
  }

  private static void sendRows(MerchantClient client, List<Row> rows, boolean isDryRun) {
    for (int start = 0; start < rows.size(); start += MerchantRegistry.MAX_CHUNK_SIZE) {
      List<Row> chunk =
          rows.subList(start, Math.min(rows.size(), start + MerchantRegistry.MAX_CHUNK_SIZE));
      try {
        client.changeProfiles(
            chunk.stream().map(row -> new ProfileChange(row.merchant(), row.profile())).toList(),
            isDryRun);
      } catch (AdminException e) {
        String consequence =
            isDryRun
                ? "Nothing was imported."
                : "The rows before row %d were imported. Repeat the command for the others."
                    .formatted(chunk.getFirst().rowNumber());
        throw new OperationException(e.getMessage() + "\n" + consequence, e);
      }
    }
  }

  static UnaryOperator<String> createResolver(MerchantClient client) {
    Set<String> ids = new HashSet<>();
    Map<String, String> idsByReference = new HashMap<>();
    client.visitMerchants(merchant -> {
      ids.add(merchant.id());
      idsByReference.put(merchant.reference(), merchant.id());
    });
    return text -> {
      String id = ids.contains(text) ? text : idsByReference.get(text);
      if (id == null) {
        throw new IllegalArgumentException("no merchant has the id or reference '" + text + "'");
      }
      return id;
    };
  }
}
