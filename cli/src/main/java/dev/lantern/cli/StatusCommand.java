package dev.lantern.cli;

import dev.lantern.common.Json;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.witness.ExternalSystems;
import dev.lantern.witness.InDoubtSummary;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "status",
    description =
        "Show the epoch, the sites, the nodes, the heaviest merchants and past takeovers.")
final class StatusCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--json", description = "Print everything but the merchants as one JSON object.")
  private boolean isJson;

  @Option(names = "--shards", description = "List every shard, not only those with a problem.")
  private boolean listsAllShards;

  @Option(
      names = "--wait-healthy",
      paramLabel = "SECONDS",
      description =
          "First wait, at most this long, until payments have been served for 5 s with"
              + " every node healthy and the standby ready.")
  private @Nullable Integer healthTimeoutSeconds;

  @Override
  public Integer call() throws InterruptedException {
    try (WitnessAdmin witnesses = new WitnessAdmin(cluster)) {
      if (healthTimeoutSeconds != null) {
        witnesses.waitUntilHealthy(Duration.ofSeconds(healthTimeoutSeconds));
      }
      JsonNode status = witnesses.getFullStatus();
      System.out.print(isJson ? status + "\n" : formatText(status));
    }
    return 0;
  }

  private String formatText(JsonNode fullStatus) {
    ClusterStatus status = Json.MAPPER.treeToValue(fullStatus, ClusterStatus.class);
    return StatusText.formatStatus(
        status,
        Json.MAPPER.treeToValue(fullStatus, InDoubtSummary.class),
        Json.MAPPER.treeToValue(fullStatus, ExternalSystems.class),
        MerchantRanking.fetchRates(cluster.readConfiguration(), status),
        listsAllShards);
  }
}
