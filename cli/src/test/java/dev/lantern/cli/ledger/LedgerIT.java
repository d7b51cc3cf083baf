package dev.lantern.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.AccountBalances;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.CheckResult;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.ShardCheck;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.Timeline;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.sandbox.scenario.Scenario;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The ledger commands, under load and then with the first site destroyed. */
final class LedgerIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void checkExportAndTimelineAgreeAcrossATakeover() throws Exception {
    Scenario scenario = cluster.startScenario(TestCluster.createLoadProfile());
    assertThat(checkLedger().shards())
        .allMatch(ShardCheck::coversBothSites)
        .allMatch(shard -> shard.replicas().size() == 4 && shard.recordCount() > 0);

    scenario.injectFault("kill a");
    scenario.injectFault("wipe a");
    scenario.waitUntilServingFrom("b");
    scenario.finish().requirePassed();

    List<JsonNode> payments =
        cluster.runCommand("ledger", "export").lines().map(Json.MAPPER::readTree).toList();
    CheckResult result = checkLedger();
    assertThat(result.shards()).noneMatch(ShardCheck::coversBothSites);
    assertThat(result.shards().stream().mapToLong(ShardCheck::recordCount).sum())
        .isEqualTo(payments.size());
    assertThat(result.balances()).allMatch(book -> book.receivable() == 0 && book.fees() > 0);
    assertThat(-result.balances().stream().mapToLong(AccountBalances::merchantPayable).sum())
        .isEqualTo(payments.stream().mapToLong(row -> row.get("amount_captured").asLong()).sum());
    checkTimeline(payments.stream().filter(LedgerIT::isResolvedApproval).findFirst().orElseThrow());
  }

  private void checkTimeline(JsonNode payment) {
    Timeline timeline = showPayment(payment.get("id").asString());

    assertThat(timeline.settled()).isTrue();
    assertThat(timeline.entries()).map(TimelineEntry::epoch).containsExactly(1L, 2L);
    assertThat(timeline.entries().getLast().source()).isEqualTo("resolution");
    assertThat(showPayment(payment.get("reference").asString().toLowerCase(Locale.ROOT)))
        .isEqualTo(timeline);
    String merchantOption = "--merchant=" + payment.get("merchant_id").asString();
    assertThat(showPayment(merchantOption, payment.get("idempotency_key").asString()))
        .isEqualTo(timeline);
    assertThatThrownBy(() -> showPayment(merchantOption, "unused & key"))
        .hasMessageContaining("no such payment");
  }

  private static boolean isResolvedApproval(JsonNode payment) {
    return payment.get("outcome").asString().equals("approved")
        && payment.get("intent_epoch").asLong() < payment.get("epoch").asLong();
  }

  private CheckResult checkLedger() {
    return Json.MAPPER.readValue(
        cluster.runCommand("ledger", "check", "--json"), CheckResult.class);
  }

  private Timeline showPayment(String... arguments) {
    String[] command =
        Stream.concat(Stream.of("ledger", "show"), Stream.of(arguments)).toArray(String[]::new);
    return Json.MAPPER.readValue(cluster.runCommand(command), Timeline.class);
  }
}
