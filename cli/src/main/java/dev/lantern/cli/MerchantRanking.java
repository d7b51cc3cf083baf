package dev.lantern.cli;

import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admission.HeaviestMerchants;
import dev.lantern.gateway.admission.HeaviestMerchants.Rate;
import dev.lantern.replication.witness.ClusterStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the heaviest merchants from the active site's gateways, for {@code lantern status}. */
final class MerchantRanking {
  /** The status must not wait for a stalled gateway. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private MerchantRanking() {}

  /** Returns the sum over the gateways that answer in time, highest first. */
  static List<Rate> fetchRates(ClusterConfiguration configuration, ClusterStatus status) {
    try (AdminClient client = new AdminClient(configuration, Role.GATEWAY)) {
      List<CompletableFuture<Rate[]>> rankings =
          configuration.getNodes(Role.GATEWAY).stream()
              .filter(gateway -> isActive(gateway.name(), status))
              .map(gateway -> fetchRanking(client.withNodes(List.of(gateway))))
              .toList();
      return HeaviestMerchants.sumRates(
          rankings.stream().map(CompletableFuture::join).flatMap(Arrays::stream));
    }
  }

  private static boolean isActive(String gateway, ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.name().equals(gateway))
        .anyMatch(node -> node.fault() == null && node.location().equals(status.activeSite()));
  }

  private static CompletableFuture<Rate[]> fetchRanking(AdminClient gateway) {
    return CompletableFuture.supplyAsync(
            () -> gateway.get(HeaviestMerchants.ADMIN_PATH, Rate[].class),
            Thread::startVirtualThread)
        .exceptionally(_ -> new Rate[0])
        .completeOnTimeout(new Rate[0], TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
