package dev.lantern.cli.merchant;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantView;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.NewMerchant;
import dev.lantern.payments.merchants.RestrictedKeys;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern merchant}. Every subcommand prints one JSON object for each merchant. */
@Command(
    name = "merchant",
    description = "Manage merchants and their API keys.",
    subcommands = {
      MerchantImportCommand.class,
      ProfileImportCommand.class,
      BillingCommands.Change.class,
      BillingCommands.Import.class,
      MerchantConfigureCommand.class
    })
public final class MerchantCommand {
  private static final String ID_HELP = "The merchant id, such as acct_000000042.";

  @Command(name = "create", description = "Create a merchant, and print its API key once.")
  void createMerchant(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "The business name.")
          String name,
      @Option(
              names = "--reference",
              paramLabel = "TEXT",
              description = "Your own unique identifier.")
          @Nullable String reference,
      @Option(names = "--email", paramLabel = "ADDRESS", description = "The contact address.")
          @Nullable String email) {
    printResult(
        cluster,
        client -> {
          String apiKey = client.generateKey();
          NewMerchant merchant;
          try {
            merchant =
                new NewMerchant(reference, name, email, MerchantAdminApi.formatKeyHash(apiKey));
          } catch (IllegalArgumentException e) {
            throw new OperationException("--" + e.getMessage());
          }
          return issueKey(apiKey, () -> client.createMerchants(List.of(merchant)).getFirst());
        });
  }

  @Command(name = "list", description = "Print every merchant.")
  void listMerchants(@Mixin ClusterOptions cluster) {
    try (MerchantClient client = new MerchantClient(cluster)) {
      client.visitMerchants(MerchantCommand::printLine);
    }
  }

  @Command(name = "show", description = "Print one merchant, with the ids of its keys.")
  void showMerchant(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_HELP) String id) {
    printResult(cluster, client -> client.getMerchant(id));
  }

  @Command(name = "rotate-key", description = "Issue a new API key, and print it once.")
  void rotateKey(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_HELP) String id,
      @Option(
              names = "--revoke-old",
              description =
                  "Revoke the other keys now. By default they stay valid until revoke-key.")
          boolean revokeOld)
      throws InterruptedException {
    printResult(
        cluster,
        client -> {
          String apiKey = client.generateKey();
          return issueKey(apiKey, () -> client.addKey(id, apiKey, revokeOld));
        });
    if (revokeOld) {
      ArchiveWait.awaitRevocation(cluster);
    }
  }

  @Command(
      name = "add-restricted-key",
      description = "Issue a key for some resources, and print it once.")
  void addRestrictedKey(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_HELP) String id,
      @Option(
              names = "--read",
              split = ",",
              paramLabel = "RESOURCE",
              description = "Any of ${COMPLETION-CANDIDATES}.")
          @Nullable List<RestrictedKeys.Resource> readable,
      @Option(
              names = "--write",
              split = ",",
              paramLabel = "RESOURCE",
              description = "The resources that the key can also change.")
          @Nullable List<RestrictedKeys.Resource> writable) {
    if (readable == null && writable == null) {
      throw new OperationException("Name at least one resource with --read or --write");
    }
    printResult(
        cluster,
        client -> {
          String apiKey =
              RestrictedKeys.restrictKey(
                  client.generateKey(),
                  Objects.requireNonNullElse(readable, List.of()),
                  Objects.requireNonNullElse(writable, List.of()));
          return issueKey(apiKey, () -> client.addKey(id, apiKey, /* revokeOthers= */ false));
        });
  }

  @Command(name = "revoke-key", description = "Revoke one API key for good.")
  void revokeKey(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_HELP) String id,
      @Parameters(paramLabel = "KEY_ID", description = "The key id that 'show' prints.")
          String keyId)
      throws InterruptedException {
    printResult(cluster, client -> client.changeMerchant(id, "keys", keyId, "revoke"));
    ArchiveWait.awaitRevocation(cluster);
  }

  @Command(
      name = "disable",
      description = "Refuse the merchant's requests. Its payments still settle.")
  void disableMerchant(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_HELP) String id)
      throws InterruptedException {
    printResult(cluster, client -> client.changeMerchant(id, "disable"));
    ArchiveWait.awaitRevocation(cluster);
  }

  @Command(name = "enable", description = "Accept a disabled merchant's requests again.")
  void enableMerchant(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ID", description = ID_HELP) String id) {
    printResult(cluster, client -> client.changeMerchant(id, "enable"));
  }

  /** A change can commit after its request has failed, so the only copy of the key is printed. */
  private static IssuedKey issueKey(String apiKey, Supplier<MerchantView> change) {
    try {
      return IssuedKey.forMerchant(change.get(), apiKey);
    } catch (AdminException e) {
      if (e.getStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
        throw e;
      }
      printLine(Map.of("api_key", apiKey));
      throw new OperationException(
          e.getMessage()
              + "\nThe result is unknown, and the change can still take effect with the printed key."
              + " Check with 'lantern merchant list', or try that key, before you repeat the command.");
    }
  }

  private static void printResult(ClusterOptions cluster, Function<MerchantClient, Object> call) {
    try (MerchantClient client = new MerchantClient(cluster)) {
      printLine(call.apply(client));
    }
  }

  static void printLine(Object value) {
    System.out.println(Json.MAPPER.writeValueAsString(value));
  }
}
