package dev.lantern.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.OperationException;
import dev.lantern.common.TestConfigurations;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationFileTest {
  private static final String VALID_TEXT =
      """
      # A comment.
      secrets_directory: secrets
      payment_shard_count: 12
      replicas_per_site: 1
      sites:
        a: {merchant_address: "a.example.com:443"}
        b: {merchant_address: "[2001:db8::1]:443"}
      nodes:
        - name: g1
          role: gateway
          location: a
          worker_count: 4
          data_directory: /data/g1
          peer: {listen: "0.0.0.0:7000", advertised: "g1:7000"}
          admin: g1:7001
          merchant: g1:443
        - {name: g2, role: Gateway, location: B, worker_count: 1, data_directory: d, peer: "g2:1", admin: "g2:2", merchant: "g2:3"}
        - {name: s1, role: store, location: a, worker_count: 1, data_directory: d, peer: "s1:1", admin: "s1:2"}
        - {name: s2, role: store, location: b, worker_count: 1, data_directory: d, peer: "s2:1", admin: "s2:2"}
        - {name: l1, role: log-replica, location: third, worker_count: 1, data_directory: d, peer: "l1:1", admin: "l1:2"}
        - {name: w1, role: witness, location: third, data_directory: d, peer: "w1:1", admin: "w1:2"}
        - {name: w2, role: witness, location: third, data_directory: d, peer: "w2:1", admin: "w2:2"}
        - {name: w3, role: witness, location: third, data_directory: d, peer: "w3:1", admin: "w3:2"}
      acquirers:
        - name: first
          weight: 1
          max_latency_ms: 2000
          max_request_age_ms: 0
          connection:
            protocol: iso8583
            endpoints: {a: "x:1", b: "x:2"}
            server_name: x
            ca_certificate: /x.crt
          recovery: {inquiries_per_second: 5, reversals_per_second: 5, reversal_key: reference, visibility_lag_ms: 0}
          settlement:
            capture_kind: host
            report_kind: transaction-list
            cutoff_time: "22:30"
            cutoff_zone: Europe/London
            drain_margin_ms: 9
      """;

  @TempDir private Path directory;

  @Test
  void readsFileAsEditorsSaveIt() throws IOException {
    ClusterConfiguration configuration = readText("\uFEFF" + VALID_TEXT.replace("\n", "\r\n"));

    assertThat(configuration.sandbox()).isFalse();
    assertThat(configuration.secretsDirectory()).isEqualTo(directory.resolve("secrets"));
    assertThat(configuration.getSite(Location.B).merchantAddress().host()).isEqualTo("2001:db8::1");
    assertThat(configuration.getNode("g1").peer().listen().host()).isEqualTo("0.0.0.0");
    assertThat(configuration.getNode("g1").admin().advertised()).hasToString("g1:7001");
    assertThat(configuration.getNode("g2").location()).isEqualTo(Location.B);
    assertThat(configuration.acquirers().getFirst().settlement().cutoffTime())
        .isEqualTo(LocalTime.of(22, 30));
  }

  @Test
  void readsASurrogatePairAtAnyIndexOfAComment() throws IOException {
    ClusterConfiguration expected = readText(VALID_TEXT);

    for (int index = 1_000; index < 1_050; index++) {
      assertThat(readText("#".repeat(index) + "\uD83D\uDE00\n" + VALID_TEXT)).isEqualTo(expected);
    }
  }

  @Test
  void acceptsOneWitnessInASiteAndRefusesASecond() throws IOException {
    String oneInSite = moveWitness(VALID_TEXT, "w2", "a");

    assertThat(readText(oneInSite).getNode("w2").location()).isEqualTo(Location.A);
    assertThat(readText(moveWitness(oneInSite, "w3", "b")).getNodes(Role.WITNESS))
        .extracting(NodeConfiguration::location)
        .isEqualTo(WitnessLayout.SPREAD.getLocations());
    assertThatThrownBy(() -> readText(moveWitness(oneInSite, "w3", "a")))
        .hasMessageContaining("at most one witness with location a, got [w2, w3]");
  }

  @Test
  void readsWhatItWrites() throws IOException {
    Path file = directory.resolve("copy.yaml");
    for (ClusterConfiguration expected :
        new ClusterConfiguration[] {
          readText(VALID_TEXT), TestConfigurations.createConfiguration(directory)
        }) {
      ConfigurationFile.write(file, expected);
      assertThat(ConfigurationFile.read(file)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          worker_count: 4      | worker_count: four | nodes[0].worker_count: expected a value of type int, got 'four'
          worker_count: 4      | worker_count: 0    | nodes[0]: worker_count must be from 1 to 256, got 0
          worker_count: 4      | workers: 4         | nodes[0].workers: unknown key; expected one of [admin, data_directory,
          role: gateway        | role: proxy        | nodes[0].role: expected one of [gateway, store, witness, log-replica, edge, relay], got 'proxy'
          admin: g1:7001       | admin: g1          | nodes[0].admin: expected host:port, got 'g1'
          admin: g1:7001       | admin: g1:70000    | nodes[0].admin: port must be from 1 to 65535, got 70000
          merchant: g1:443     | # none             | nodes[0]: merchant is required
          name: g1             | name: ../g1        | nodes[0]: name must be 1 to 63 lowercase letters
          name: g2             | name: g1           | nodes: name 'g1' is used more than once
          w3, role: witness,   | w3, worker_count: 1, role: log-replica, | exactly 3 witnesses, got 2
          s2, role: store, location: b | s2, role: store, location: third | nodes[3]: location must be a or b for a store
          witness, location: third | witness, location: b | at most one witness with location b, got [w1, w2, w3]: a site with a majority
          replicas_per_site: 1 | replicas_per_site: 2 | at least 2 with role store and location a, got 1
          replicas_per_site: 1 | payment_shard_count: 3 | payment_shard_count
          secrets_directory: secrets | # none       | secrets_directory is required
          server_name: x       | # none             | acquirers[0].connection: server_name is required
          "x:2"                | "x"                | acquirers[0].connection.endpoints.b: expected host:port, got 'x'
          drain_margin_ms: 9   | # none             | acquirers[0].settlement.drain_margin_ms: this key is required
          weight: 1            | weight: -1         | acquirers[0]: weight
          Europe/London        | Europe/Londn       | acquirers[0].settlement.cutoff_zone:
          - name: first        | `  name: first`    | acquirers: expected a list
          {a: "x:1", b: "x:2"} | x:1                | acquirers[0].connection.endpoints: expected a mapping
          admin: g1:7001       | admin: 7001        | nodes[0].admin: expected host:port
          "x:2"                | null               | acquirers[0].connection.endpoints.b: expected a value
          sites:               | sites: [           | line
          visibility_lag_ms: 0 | visibility_lag_ms: | line 34: acquirers[0].recovery.visibility_lag_ms: expected a value
          drain_margin_ms: 9   | drain_margin_ms:   | line 40: acquirers[0].settlement.drain_margin_ms: expected a value
          drain_margin_ms: 9   | drain_margin_ms: "" | line 40: acquirers[0].settlement.drain_margin_ms: expected a value
          drain_margin_ms: 9   | drain_margin_ms: ~ | line 40: acquirers[0].settlement.drain_margin_ms: expected a
          drain_margin_ms: 9   | drain_margin_ms: "null" | line 40: acquirers[0].settlement.drain_margin_ms: expected a
          drain_margin_ms: 9   | drain_margin_ms: 9.5 | line 40: acquirers[0].settlement.drain_margin_ms: expected a
          drain_margin_ms: 9   | drain_margin_ms: 5m | line 40: acquirers[0].settlement.drain_margin_ms: expected a
          /data/g1             | ` `                | line 13: nodes[0].data_directory: expected a value
          capture_kind: host   | capture_kind: 1    | line 36: acquirers[0].settlement.capture_kind: expected one of [terminal, host]
          capture_kind: host   | capture_kind: "1"  | line 36: acquirers[0].settlement.capture_kind: expected one of [terminal, host]
          "22:30"              | 2230               | line 38: acquirers[0].settlement.cutoff_time: expected a time
          server_name: x       | server_name: *x    | line 32: acquirers[0].connection.server_name: YAML aliases
          `# A comment.`       | sandbox: 1         | line 1: sandbox: expected a value of type boolean
          worker_count: 4      | workers: 4         | line 12: nodes[0].workers
          drain_margin_ms: 9   | # none             | line 35: acquirers[0].settlement.drain_margin_ms
          """)
  void namesKeyAndCause(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readText(VALID_TEXT.replace(original, replacement)))
        .isInstanceOf(OperationException.class)
        .hasMessageContaining("lantern.yaml: ")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "# A comment.", "the-content-of-admin.token"})
  void rejectsOtherFileWithoutPrintingItsContent(String text) {
    assertThatThrownBy(() -> readText(text))
        .hasMessageEndingWith("lantern.yaml: expected a YAML mapping with keys such as nodes");
  }

  @ParameterizedTest
  @CsvSource({
    "host, reference, capture_kind host",
    "terminal, transaction-id, reversal_key transaction-id"
  })
  void refusesContractThatNeedsAReportWithoutOne(
      String captureKind, String reversalKey, String setting) {
    String text =
        VALID_TEXT
            .replace("transaction-list", "none")
            .replace("capture_kind: host", "capture_kind: " + captureKind)
            .replace("reversal_key: reference", "reversal_key: " + reversalKey);

    assertThatThrownBy(() -> readText(text))
        .hasMessageContaining(
            "acquirers[0]: " + setting + " requires report_kind transaction-list");
  }

  private static String moveWitness(String text, String name, String site) {
    String prefix = name + ", role: witness, location: ";
    return text.replace(prefix + "third", prefix + site);
  }

  private ClusterConfiguration readText(String text) throws IOException {
    return ConfigurationFile.read(Files.writeString(directory.resolve("lantern.yaml"), text));
  }
}
