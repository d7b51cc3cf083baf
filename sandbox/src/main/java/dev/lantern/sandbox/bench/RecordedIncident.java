package dev.lantern.sandbox.bench;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.RecordSources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An incident that somebody else injected, for example on separate machines. Its figures cover the
 * same three phases as those of {@link IncidentBenchmark}. Not thread-safe.
 */
public final class RecordedIncident {
  private static final Pattern SYNTAX = Pattern.compile("([^:]+):(\\d{13}):([1-9]\\d{0,4})");

  private final String name;
  private final long measurementStartMs;
  private final long measurementEndMs;
  private final IncidentReport report;

  /** Parses {@code NAME:START_UNIX_MS:SECONDS}. */
  public RecordedIncident(String specification) {
    Matcher matcher = SYNTAX.matcher(specification);
    if (!matcher.matches()) {
      throw new OperationException(
          "Expected --incident NAME:START_UNIX_MS:SECONDS, got " + specification);
    }
    name = matcher.group(1);
    long startMs = Long.parseLong(matcher.group(2));
    Duration duration = Duration.ofSeconds(Long.parseLong(matcher.group(3)));
    measurementStartMs = startMs - IncidentBenchmark.BASELINE_DURATION.toMillis();
    measurementEndMs = startMs + duration.plus(IncidentBenchmark.RECOVERY_DURATION).toMillis();
    report = new IncidentReport(measurementStartMs, startMs, duration);
  }

  /** Returns {@code history} with the acquirers' own times, for the payments of the incidents. */
  public static RecordSource<Exchange> replaceAcquirerTimes(
      RecordSource<Exchange> history,
      List<RecordedIncident> incidents,
      Path acquirerLogFile,
      Path ledgerFile)
      throws IOException {
    AcquirerTimes times =
        new AcquirerTimes(
            RecordSources.fromAcquirerLogFile(acquirerLogFile),
            RecordSources.fromLedgerFile(ledgerFile),
            incidents.stream().mapToLong(incident -> incident.measurementStartMs).min().orElse(0));
    return consumer ->
        history.readRecords(exchange -> consumer.accept(times.replaceAcquirerTime(exchange)));
  }

  /** Ignores an exchange whose operation was due outside the three phases. */
  public void addExchange(Exchange exchange) {
    if (exchange.getSubmittedAtUs() < 1000 * measurementEndMs) {
      report.addExchange(exchange);
    }
  }

  /** Returns the figures in print order. */
  public Map<String, Object> getFigures(int paymentsPerSecond) {
    List<Map<String, Object>> rows = report.getTimelineRows(Collections.emptyNavigableMap());
    if (rows.size() <= IncidentBenchmark.BASELINE_DURATION.toSeconds()) {
      throw new OperationException("The histories have no payment during incident " + name);
    }
    // A history does not show the cluster's moves.
    rows.forEach(row -> row.keySet().removeAll(List.of("epoch_moves", "leader_moves")));
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("incident", name);
    figures.put("timeline", rows);
    figures.putAll(report.getFigures(paymentsPerSecond));
    return figures;
  }
}
