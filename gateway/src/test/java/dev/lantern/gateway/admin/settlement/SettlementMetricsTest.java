package dev.lantern.gateway.admin.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SettlementMetricsTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void answersAScrapeWhileTheShardsDoNotRespond() {
    var pollStart = new CompletableFuture<Void>();
    var shardResponse = new CompletableFuture<List<SettlementAdminApi.AcquirerStatus>>();
    try (SettlementMetrics metrics =
        new SettlementMetrics(() -> {
          pollStart.complete(null);
          return shardResponse.join();
        })) {
      pollStart.join();

      assertThat(metrics.collect()).isNotEmpty().allMatch(gauge -> gauge.getDataPoints().isEmpty());
    } finally {
      shardResponse.complete(List.of());
    }
  }
}
