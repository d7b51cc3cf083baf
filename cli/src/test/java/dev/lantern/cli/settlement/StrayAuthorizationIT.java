package dev.lantern.cli.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static dev.lantern.sandbox.acquirer.AcquirerEvent.Type.AUTHORIZATION;
import static dev.lantern.sandbox.acquirer.AcquirerEvent.Type.INQUIRY;
import static dev.lantern.sandbox.acquirer.AcquirerEvent.Type.REFUND;
import static dev.lantern.sandbox.acquirer.AcquirerEvent.Type.SETTLED;
import static dev.lantern.sandbox.verify.Check.APPROVAL_SETTLED_ONCE;
import static dev.lantern.sandbox.verify.Check.STRAY_AUTHORIZATION_VOIDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.Json;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseResponse;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.ExceptionView;
import dev.lantern.sandbox.acquirer.AcquirerEvent;
import dev.lantern.sandbox.acquirer.SimulatedAcquirers;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Authorizations that the ledger did not adopt, judged by the simulators' own records. */
class StrayAuthorizationIT extends SettlementTestBase {
  /** When the held requests reach the acquirers, relative to a close. */
  enum Release {
    BEFORE,
    DURING,
    AFTER
  }

  /** Only then can a stray settle at a host. */
  StrayAuthorizationIT() {
    super("--single-message-sales=true");
  }

  @ParameterizedTest
  @EnumSource
  void settlesNoRequestThatArrivesAfterItsVoid(Release release) throws Exception {
    voidHeldRequests();

    if (release == Release.BEFORE) {
      cluster.injectFault("heal");
    }
    CloseResponse close = requestClose();
    if (release == Release.DURING) {
      waitForAcquirers(
          "the close has started",
          status -> status.batch().id() > 1 || !status.batch().stage().equals("open"));
      cluster.injectFault("heal");
    }
    waitUntilSettled(close);
    if (release == Release.AFTER) {
      cluster.injectFault("heal");
    }

    waitForLateRequests();
    verifyPromises(APPROVAL_SETTLED_ONCE, STRAY_AUTHORIZATION_VOIDED);
  }

  @Test
  void settlesOneChargeOfEachDuplicateThroughAPauseOfTheActiveSite() throws Exception {
    cluster.injectFault("acquirer e duplicate-requests");
    cluster.injectFault("acquirer f duplicate-requests");
    await().atMost(Duration.ofMinutes(1)).until(() -> countDuplicates("f") >= 30);
    CloseResponse close = requestClose();

    // Gateways stop between intent and send, and coordinators in the middle of the close.
    cluster.injectFault("pause a");
    scenario.waitUntilServingFrom("b");
    waitUntilSettled(close);
    cluster.injectFault("resume a");
    scenario.waitUntilHealthy();

    verifyPromises(APPROVAL_SETTLED_ONCE, STRAY_AUTHORIZATION_VOIDED);
    assertThat(countDuplicates("e")).isPositive();
    assertThat(listExceptions()).isEmpty();
  }

  @Test
  void refundsAndReportsWhatAHostWithoutAnAgeLimitSettles() throws Exception {
    cluster.injectFault("acquirer d age-limit-off");
    cluster.injectFault("acquirer e age-limit-off");
    voidHeldRequests();
    waitUntilSettled(requestClose());
    cluster.injectFault("heal");
    waitForLateRequests();
    assertThat(cluster.runCommand("settlement", "reconcile")).contains("\"verdict\":\"stray\"");
    cluster.injectFault("acquirer d cutoff");
    cluster.injectFault("acquirer e cutoff");

    scenario.finish().load().requireCorrect();

    Set<Long> lateReferences =
        findLateRequests().stream().map(AcquirerEvent::reference).collect(toSet());
    List<AcquirerEvent> strays =
        readEvents(SETTLED).stream()
            .filter(event -> lateReferences.contains(event.reference()))
            .toList();
    assertThat(strays).extracting(AcquirerEvent::acquirer).containsOnly("d", "e");
    assertThat(readEvents(REFUND))
        .filteredOn(AcquirerEvent::approved)
        .extracting(AcquirerEvent::originalTransactionId)
        .containsExactlyInAnyOrderElementsOf(
            strays.stream().map(AcquirerEvent::transactionId).toList());
    List<ExceptionView> exceptions = listExceptions();
    assertThat(exceptions)
        .hasSameSizeAs(strays)
        .allMatch(view -> view.kind().equals("stray_charge") && view.remedy().equals("refunded"));
    // The gateways poll these gauges every 2 s.
    await()
        .atMost(Duration.ofSeconds(5))
        .untilAsserted(() ->
            assertThat(readMetrics())
                .containsPattern("lantern_settlement_open_exceptions\\{acquirer=\"d\"} [1-9]"));
    cluster.runCommand("settlement", "close-exception", exceptions.getFirst().id());
    assertThat(listExceptions()).hasSize(exceptions.size() - 1);
    checkReports();
    checkInvalidRequests();
  }

  private void checkInvalidRequests() {
    Map.of(
            "?acquirer=z", "Unknown acquirer 'z'",
            "/report?batch=9", "Batch 9 has not settled",
            "/report?merchant=7", "'7' is not a merchant id",
            "/report?merchant=acct_000999999", "Merchant acct_000999999 does not exist",
            "/batches?limit=0", "limit must be from 1",
            "/exceptions?cursor=1-00", "cursor must be")
        .forEach((route, message) ->
            assertThatThrownBy(() -> gateways.get(PATH + route, Object.class))
                .hasMessageContaining(message));
  }

  /** Each report of acquirer a's first batch adds up to what its simulator settled in dollars. */
  private void checkReports() throws IOException {
    long settledCents =
        readEvents(SETTLED).stream()
            .filter(e -> e.acquirer().equals("a") && e.batchId() == 1 && e.currency().equals("usd"))
            .mapToLong(AcquirerEvent::amount)
            .sum();
    for (String grouping : List.of("--by=acquirer", "--by=merchant")) {
      assertThat(sumDollars("charge_amount", grouping, ""))
          .isEqualTo(BigDecimal.valueOf(settledCents, 2));
    }
    assertThat(sumDollars("amount", "--merchant=acct_000000001", ""))
        .isPositive()
        .isEqualTo(sumDollars("net_amount", "--by=merchant", "acct_000000001"));
  }

  /** Sums {@code column} over the report's dollar rows that contain {@code requiredText}. */
  private BigDecimal sumDollars(String column, String option, String requiredText)
      throws IOException {
    String report = cluster.runCommand("settlement", "report", "--acquirer=a", "--batch=1", option);
    try (CSVParser rows = CSVParser.parse(report, CSVFormat.RFC4180.builder().setHeader().get())) {
      return rows.stream()
          .filter(row -> row.get("currency").equals("usd") && row.toString().contains(requiredText))
          .map(row -> new BigDecimal(row.get(column)))
          .reduce(BigDecimal.ZERO, BigDecimal::add);
    }
  }

  /** Waits until each acquirer has received an authorization after an inquiry about it. */
  private void waitForLateRequests() {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() ->
            assertThat(findLateRequests())
                .extracting(AcquirerEvent::acquirer)
                .containsAll(SimulatedAcquirers.NAMES));
  }

  private List<AcquirerEvent> findLateRequests() {
    Map<Long, Long> inquiryTimes =
        readEvents(INQUIRY).stream()
            .collect(toMap(AcquirerEvent::reference, AcquirerEvent::receivedAtMs, Math::min));
    return readEvents(AUTHORIZATION).stream()
        .filter(e -> e.receivedAtMs() > inquiryTimes.getOrDefault(e.reference(), Long.MAX_VALUE))
        .toList();
  }

  private long countDuplicates(String acquirer) {
    List<Long> references =
        readEvents(AUTHORIZATION).stream()
            .filter(event -> event.approved() && event.acquirer().equals(acquirer))
            .map(AcquirerEvent::reference)
            .toList();
    return references.size() - Set.copyOf(references).size();
  }

  private List<ExceptionView> listExceptions() {
    return cluster
        .runCommand("settlement", "exceptions")
        .lines()
        .map(line -> Json.MAPPER.readValue(line, ExceptionView.class))
        .toList();
  }

  /** Site a has been killed, so the gateway that answers holds a lease. */
  private String readMetrics() throws IOException {
    try (InputStream body = gateways.openStream("GET", "/metrics", null)) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
