package dev.lantern.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.TestCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WarmUpTest {
  @ParameterizedTest
  @ValueSource(strings = {"pay.example", "*.pay.example", "192.0.2.1"})
  void reachesApprovalsDeclinesAndPendingPaymentsUnderAnyHostName(
      String host, @TempDir Path directory) throws IOException {
    TestCertificates certificates = TestCertificates.createCertificates(directory, host);

    try (WarmUp warmUp =
        new WarmUp(certificates.createMerchantTls(), certificates.identity().certificateFile())) {
      warmUp.runRound();
      warmUp.runRound();

      Map<Integer, Integer> responseCounts = warmUp.getResponseCountsByStatus();
      assertThat(responseCounts).containsOnlyKeys(200, 202, 400, 402);
      assertThat(responseCounts.values().stream().mapToInt(count -> count).sum()).isEqualTo(900);
      assertThat(warmUp.getAcquirerMetrics().getDecidedCount()).isGreaterThan(450);
      assertThat(warmUp.getAcquirerMetrics().getUndecidedCount()).isZero();
    }
  }
}
