package dev.lantern.common.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordErrorMetricsTest {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private long nowNanos;
  private final RecordErrorMetrics metrics = new RecordErrorMetrics(registry, () -> nowNanos);

  @Test
  void exportsAReferenceForOneHour() {
    metrics.reportError(4097, new IllegalStateException());
    assertThat(listLabels()).containsExactly("4097", "none");

    nowNanos += RecordErrorMetrics.REPORT_DURATION_NANOS;
    assertThat(listLabels()).containsExactly("none");
  }

  @Test
  void boundsTheNumberOfSeries() {
    for (int reference = 0; reference < 100; reference++) {
      metrics.reportError(reference, new IllegalStateException());
    }

    assertThat(listLabels()).hasSize(RecordErrorMetrics.MAX_REFERENCE_COUNT + 1);
  }

  private List<String> listLabels() {
    return registry.scrape().get(0).getDataPoints().stream()
        .map(point -> point.getLabels().get("reference"))
        .toList();
  }
}
