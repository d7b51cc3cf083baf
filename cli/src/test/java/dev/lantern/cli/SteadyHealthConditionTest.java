package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.replication.witness.ClusterStatus;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class SteadyHealthConditionTest {
  private long nowSeconds;
  private final SteadyHealthCondition condition =
      new SteadyHealthCondition(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void holdsFiveSecondsAfterTheFirstHealthyPoll() {
    assertThat(testAt(7, Optional.empty())).isFalse();
    assertThat(testAt(10, Optional.of("No witness answers"))).isFalse();
    assertThat(testAt(16, Optional.empty())).isFalse();
    assertThat(testAt(20, Optional.empty())).isFalse();
    assertThat(testAt(21, Optional.empty())).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"nodes": [{"name": "n", "fault": "is down", "in_service": true}]} | n is down
          {"nodes": [{"name": "n", "fault": "is down", "in_service": false}]} |
          {"payments": {"state": "not_served", "causes": ["x", "y"]}} | Payments are NOT served: x; y
          {"recovery_hold": true} | Payments are NOT served: the recovery hold is set
          {"serving": false} | Payments are NOT fully served: a shard or site is down
          {"retired_site": "a"} | Site a is retired
          {"fully_replicated": false} | Some replicas are not in sync
          {"takeover_obstacle": "x"} | The standby cannot take over: x
          """)
  void namesTheProblem(String changedMembers, @Nullable String expectedProblem) {
    ObjectNode status = Json.MAPPER.createObjectNode();
    status.put("serving", true).put("fully_replicated", true).putArray("nodes");
    status.setAll(Json.MAPPER.readValue(changedMembers, ObjectNode.class));

    assertThat(
            SteadyHealthCondition.findProblem(Json.MAPPER.treeToValue(status, ClusterStatus.class)))
        .isEqualTo(Optional.ofNullable(expectedProblem));
  }

  private boolean testAt(long seconds, Optional<String> problem) {
    nowSeconds = seconds;
    return condition.test(problem);
  }
}
