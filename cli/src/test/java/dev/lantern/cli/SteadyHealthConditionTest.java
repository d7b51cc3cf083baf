package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.witness.ClusterStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SteadyHealthConditionTest {
  private static final ClusterStatus HEALTHY = createStatus(true, true, null, true);

  private long nowSeconds;
  private final SteadyHealthCondition condition =
      new SteadyHealthCondition(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @ParameterizedTest
  @CsvSource({
    "true, true, sends no reports, node-1 sends no reports",
    "false, true, , Payments are not fully served",
    "true, false, , Some replicas are not in sync"
  })
  void holdsFiveSecondsAfterTheLastProblem(
      boolean isServing, boolean isFullyReplicated, @Nullable String fault, String progress) {
    ClusterStatus unhealthy = createStatus(isServing, isFullyReplicated, fault, true);

    assertThat(testAt(0, HEALTHY)).isFalse();
    assertThat(testAt(10, unhealthy)).isFalse();
    assertThat(testAt(14, HEALTHY)).isFalse();
    assertThat(testAt(15, HEALTHY)).isTrue();
    assertThat(SteadyHealthCondition.formatProgress(unhealthy)).isEqualTo(progress);
  }

  @Test
  void ignoresRetiredStore() {
    assertThat(testAt(5, createStatus(true, true, "sends no reports", false))).isTrue();
  }

  private boolean testAt(long seconds, ClusterStatus status) {
    nowSeconds = seconds;
    return condition.test(status);
  }

  private static ClusterStatus createStatus(
      boolean isServing, boolean isFullyReplicated, @Nullable String fault, boolean isInService) {
    var node = new ClusterStatus.Node("node-1", "store", "a", fault, isInService, 0, 0, 0);
    return new ClusterStatus(
        1,
        "a",
        "active",
        null,
        null,
        isServing,
        true,
        isFullyReplicated,
        false,
        null,
        false,
        1,
        "witness-1",
        List.of(),
        List.of(node),
        List.of(),
        List.of(),
        List.of());
  }
}
