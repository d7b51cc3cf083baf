package dev.lantern.cli.merchant;

import dev.lantern.cli.merchant.MerchantCsvReader.Row;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantView;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.NewMerchant;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description = {
      "Create the merchants of a CSV file, all of them or none.",
      "The columns are reference, name and, optionally, email and those of import-billing."
    })
final class MerchantImportCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Mixin private CsvFileOptions csv = new CsvFileOptions();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "A new JSON Lines file that receives the ids and the only copy of the API keys.")
  private @Nullable Path keysFile;

  @Option(
      names = "--dry-run",
      description = "Print the merchants as they are read from the file, and contact no cluster.")
  private boolean isDryRun;

  @Override
  public Integer call() throws IOException {
    List<Row> rows = csv.parseFile(MerchantCsvReader::parseMerchants);
    if (isDryRun) {
      rows.forEach(row -> System.out.println(Json.MAPPER.writeValueAsString(row)));
    } else if (keysFile == null) {
      throw new OperationException("Specify --output FILE for the API keys, or --dry-run");
    } else {
      importRows(rows, keysFile);
    }
    return 0;
  }

  private void importRows(List<Row> rows, Path outputFile) throws IOException {
    try (MerchantClient client = new MerchantClient(cluster)) {
      List<IssuedKey> keys =
          rows.stream()
              .map(row -> new IssuedKey("", row.reference(), row.name(), client.generateKey(), ""))
              .toList();
      client.requireFeePlans(rows.stream().map(Row::billing).filter(Objects::nonNull).toList());
      // Saved first: if this process dies after the commit, the keys must not be lost.
      reserveFile(outputFile);
      writeKeys(outputFile, keys);
      System.err.println("Importing " + rows.size() + " merchants");
      List<MerchantView> merchants = createMerchants(client, rows, keys, outputFile);
      writeKeys(
          outputFile,
          IntStream.range(0, keys.size())
              .mapToObj(
                  index -> IssuedKey.forMerchant(merchants.get(index), keys.get(index).apiKey()))
              .toList());
      importBilling(client, rows, merchants);
    }
    System.err.println("Imported " + rows.size() + " merchants; their keys are in " + outputFile);
  }

  private static void importBilling(
      MerchantClient client, List<Row> rows, List<MerchantView> merchants) {
    List<Billing> changes = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      if (rows.get(index).billing() instanceof Billing billing) {
        changes.add(
            new Billing(merchants.get(index).id(), billing.feePlan(), billing.bankAccounts()));
      }
    }
    try {
      client.changeBilling(changes);
    } catch (AdminException e) {
      throw new OperationException(
          e.getMessage()
              + "\nThe merchants and their keys exist. For their plans and bank accounts, give the"
              + " same file to 'lantern merchant import-billing'.",
          e);
    }
  }

  /** Creation is atomic, so only one of two simultaneous imports may write or delete the file. */
  private static void reserveFile(Path outputFile) throws IOException {
    Files.createDirectories(outputFile.toAbsolutePath().resolveSibling(""));
    try {
      Files.createFile(outputFile);
    } catch (FileAlreadyExistsException e) {
      throw new OperationException(outputFile + " exists and may hold API keys; name a new file");
    }
  }

  private List<MerchantView> createMerchants(
      MerchantClient client, List<Row> rows, List<IssuedKey> keys, Path outputFile)
      throws IOException {
    try {
      return client.createMerchants(
          IntStream.range(0, rows.size())
              .mapToObj(index -> toNewMerchant(rows.get(index), keys.get(index)))
              .toList());
    } catch (AdminException e) {
      if (e.getStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
        throw new OperationException(
            e.getMessage()
                + "\nThe result is unknown. If 'lantern merchant list' shows the merchants, "
                + outputFile
                + " has their keys; if not, import again.");
      }
      Files.delete(outputFile);
      throw new OperationException(
          csv.getFile()
              + ": "
              + MerchantAdminApi.INDEX_IN_ERROR
                  .matcher(String.valueOf(e.getMessage()))
                  .replaceFirst(
                      match -> "row " + rows.get(Integer.parseInt(match.group(1))).rowNumber()));
    }
  }

  private static void writeKeys(Path outputFile, List<IssuedKey> keys) throws IOException {
    String lines =
        keys.stream()
            .map(Json.MAPPER::writeValueAsString)
            .collect(Collectors.joining("\n", "", "\n"));
    DurableFiles.replaceFile(
        outputFile.toAbsolutePath(), lines.getBytes(StandardCharsets.UTF_8), "rw-------");
  }

  private static NewMerchant toNewMerchant(Row row, IssuedKey key) {
    return new NewMerchant(
        row.reference(), row.name(), row.email(), MerchantAdminApi.formatKeyHash(key.apiKey()));
  }
}
