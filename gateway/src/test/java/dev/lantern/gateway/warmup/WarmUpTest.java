package dev.lantern.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.TestCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WarmUpTest {
  @Test
  void reachesApprovalsDeclinesAndPendingPaymentsUnderAnyHostName(@TempDir Path directory)
      throws IOException {
    TestCertificates certificates = TestCertificates.createCertificates(directory, "pay.example");

    try (WarmUp warmUp =
        new WarmUp(certificates.createMerchantTls(), certificates.identity().certificateFile())) {
      warmUp.runRound();
      warmUp.runRound();

      Map<Integer, Integer> responseCounts = warmUp.getResponseCountsByStatus();
      assertThat(responseCounts).containsOnlyKeys(200, 202, 400, 402);
      assertThat(responseCounts.values().stream().mapToInt(count -> count).sum()).isEqualTo(900);
    }
  }
}
