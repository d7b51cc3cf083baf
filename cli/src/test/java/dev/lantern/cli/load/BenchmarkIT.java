package dev.lantern.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.Launcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs each benchmark at a low rate. It checks that the figures are produced, not their values. */
final class BenchmarkIT {
  private static final String SMALL_CLUSTER =
      " --json --rate=100 --warm-up=2 --merchants=100 --light-jvm=true --gateway-workers=1"
          + " --store-workers=1 --stand-in-threads=1 --gateway-heap-mb=512 --store-heap-mb=512"
          + " --acquirer-lag-scale=0.02";

  @Test
  void measuresThroughputAndCost() {
    JsonNode figures = runBenchmark("throughput --duration=4");

    assertThat(figures.get("direct_links").asBoolean()).isTrue();
    assertThat(figures.get("approved_payments").asLong()).isPositive();
    assertThat(figures.get("cpu_us_per_payment_store_a").asDouble()).isPositive();
    assertThat(figures.get("cpu_us_per_payment_product").asDouble())
        .isGreaterThan(figures.get("cpu_us_per_payment_store_a").asDouble())
        .isLessThan(figures.get("cpu_us_per_payment_total").asDouble());
  }

  @Test
  void countsTheFailedCheckoutsOfAnIncident() {
    // Every payment that is due in the stall's first two seconds waits for over 3 s.
    JsonNode figures =
        runBenchmark("incident slow-edge --edges=1 --duration=6 --stall-ms=5000 --period-ms=60000");

    assertThat(figures.get("faults").asString()).startsWith("throttle edge-1 --stall-ms=5000");
    assertThat(figures.get("failed_checkout_seconds").asDouble()).isPositive();
    assertThat(figures.get("incident_added_latency_p99_ms").asDouble()).isPositive();
    assertThat(figures.get("timeline").size()).isGreaterThan(6);
  }

  @Test
  void measuresTakeoverAndDrawsItsTimeline(@TempDir Path directory) throws Exception {
    Path timeline = directory.resolve("timeline.svg");
    JsonNode figures =
        runBenchmark(
            "takeover --fault=kill --duration=15 --storm-start=3 --storm-duration=5 --storm-rate=300"
                + " --processes=2 --timeline="
                + timeline);

    assertThat(figures.get("takeovers").asLong()).isEqualTo(1);
    assertThat(figures.get("in_doubt_payments").asLong()).isPositive();
    assertThat(figures.get("in_doubt_final_in_call_percent").asDouble()).isPositive();
    assertThat(figures.get("open_connections_max").asLong()).isGreaterThan(100);
    assertThat(figures.get("errors").asLong()).isZero();
    assertThat(figures.get("resolution_floor_ms").asLong()).isPositive();
    assertThat(
            DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(timeline.toFile())
                .getDocumentElement()
                .getTextContent())
        .contains("kill a", "approved", "p99");
  }

  private static JsonNode runBenchmark(String arguments) {
    List<String> words = List.of(("bench " + arguments + SMALL_CLUSTER).split(" ", -1));
    return Json.MAPPER.readTree(
        Launcher.runProgram(Launcher.createCommand(words), Duration.ofMinutes(8)).requireSuccess());
  }
}
