package dev.lantern.cli.merchant;

import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.Options;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern merchant configure}. */
@Command(name = "configure", description = "Set options of merchants. Safe to repeat.")
final class MerchantConfigureCommand implements Runnable {
  /** Each change takes a round trip between the sites, and concurrent ones share it. */
  private static final int MAX_OPEN_REQUEST_COUNT = 32;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "ID", description = "Merchant ids, such as acct_000000042.")
  private List<String> ids = new ArrayList<>();

  @Option(names = "--all", description = "Change every merchant.")
  private boolean isForAllMerchants;

  @Option(
      names = "--refuse-short-card-ids",
      arity = "1",
      paramLabel = "true|false",
      description =
          "Refuse the guessable ids of cards that release 0.3.0 or an earlier one stored.")
  private @Nullable Boolean refusesShortCardIds;

  @Option(
      names = "--accept-keyless-requests",
      arity = "1",
      paramLabel = "true|false",
      description =
          "Accept payments and refunds without an Idempotency-Key. Each one that the merchant"
              + " repeats then moves money again.")
  private @Nullable Boolean acceptsKeylessRequests;

  @Override
  public void run() {
    if (ids.isEmpty() != isForAllMerchants) {
      throw new OperationException("Give either merchant ids or --all");
    }
    if (refusesShortCardIds == null && acceptsKeylessRequests == null) {
      throw new OperationException("Give --refuse-short-card-ids or --accept-keyless-requests");
    }
    Options options = new Options(refusesShortCardIds, acceptsKeylessRequests);
    try (MerchantClient client = new MerchantClient(cluster)) {
      List<String> selectedIds = new ArrayList<>(ids);
      if (isForAllMerchants) {
        client.visitMerchants(merchant -> selectedIds.add(merchant.id()));
      }
      selectedIds.stream()
          .gather(
              Gatherers.mapConcurrent(MAX_OPEN_REQUEST_COUNT, id -> client.setOptions(id, options)))
          .forEach(MerchantCommand::printLine);
    }
  }
}
