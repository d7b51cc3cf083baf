package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.witness.ExternalSystems;
import dev.lantern.witness.InDoubtSummary;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class StatusTextTest {
  /** A status of release 0.1.0, which a command meets during a rolling upgrade. */
  private static final String OLD_STATUS =
      """
      {"epoch": 1, "active_site": "a", "serving": true, "standby_in_sync": true, "nodes": [],
       "sites": [], "shards": [], "epoch_history": [], "audit_log": [], "unresponsive_shards": []}\
      """;

  @Test
  void formatsTheStatusOfAnOlderWitness() {
    assertThat(formatStatus("{}"))
        .contains("Payments  served\n")
        .doesNotContain("Upgrade", "Rebuild");
  }

  @Test
  void showsARebuildAndAPendingUpgrade() {
    String text =
        formatStatus(
            """
            {"upgrade_waiting_for": ["witness-1"], "nodes": [{"name": "a-store-1", "location": "a",
             "in_service": true, "rebuild": {"description": "rebuilding replicas: 2 copying"}}]}\
            """);

    assertThat(text)
        .contains("a-store-1 is rebuilding replicas: 2 copying", "waits for witness-1")
        .containsPattern("a-store-1 +a +- +- +rebuilding");
  }

  @Test
  void namesASlowSiteAndNodeWithItsHistory() {
    String text =
        formatStatus(
            """
            {"sites": [{"name": "a", "slowness": "a-store-1 waited for its disk"}],
             "nodes": [{"name": "a-store-1", "location": "a", "in_service": true,
                        "speed": {"slowness": "waited for its disk", "stalled_percents": [0, 40, 75]}},
                       {"name": "a-store-2", "location": "a", "in_service": true,
                        "speed": {"stalled_percents": [0, 9, 0]}}]}\
            """);

    assertThat(text)
        .containsPattern("Slow +site a: a-store-1 waited for its disk")
        .containsPattern("a-store-1 +a +- +- +SLOW: waited for its disk")
        .containsPattern("a-store-2 +a +- +- +ok")
        .endsWith("OLDEST FIRST\na-store-1   0 40 75\n");
  }

  @Test
  void listsOnlyTheShardsThatLackAStore() {
    String text =
        formatStatus(
            """
            {"nodes": [{"name": "log-1", "role": "log-replica", "location": "third"}],
             "shards": [
               {"shard": 1, "state": "serving", "leader": "a-1", "replicas": ["a-1", "b-1"],
                "in_sync": ["a-1", "b-1", "log-1"]},
               {"shard": 2, "state": "serving", "leader": "a-2", "replicas": ["a-2", "b-2"],
                "in_sync": ["a-2", "log-1"]}]}\
            """);

    assertThat(text).contains("a-2 log-1").doesNotContain("a-1");
  }

  private static String formatStatus(String addedMembers) {
    ObjectNode status = Json.MAPPER.readValue(OLD_STATUS, ObjectNode.class);
    status.setAll(Json.MAPPER.readValue(addedMembers, ObjectNode.class));
    return StatusText.formatStatus(
        Json.MAPPER.treeToValue(status, ClusterStatus.class),
        Json.MAPPER.treeToValue(status, InDoubtSummary.class),
        Json.MAPPER.treeToValue(status, ExternalSystems.class),
        List.of(),
        false);
  }
}
