package dev.lantern.sandbox.bench;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.load.ErrorKind;
import dev.lantern.sandbox.load.Ingress;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.load.LoadRun;
import dev.lantern.sandbox.load.LoadTarget;
import dev.lantern.sandbox.load.Tally;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One merchant whose traffic comes on top of the others', from a load run of its own. */
final class HeavyMerchant {
  private final BenchmarkRun run;
  private final LoadProfile profile;
  private final Duration preparation;
  private final List<String> merchantLines;

  HeavyMerchant(BenchmarkRun run, IncidentOptions options, Duration duration) throws IOException {
    this.run = run;
    profile =
        new LoadProfile()
            .withClient(options.getHeavyClient())
            .withIngress(run.cluster().getSettings().edgeCount() > 0 ? Ingress.EDGES : Ingress.AUTO)
            .withRate(options.getHeavyRate(run.profile().getRate()))
            .withDuration(duration)
            .withRefusalsAbandoned();
    preparation =
        options.getHeavyCardCount() == 0 ? Duration.ZERO : run.profile().getWarmUp().dividedBy(2);
    if (options.getHeavyCardCount() != 0) {
      profile.withRenewalStorm(options.getHeavyCardCount(), preparation);
    }
    merchantLines = Files.readAllLines(run.cluster().getDirectory().getMerchantsFile());
    if (merchantLines.size() < 2) {
      throw new OperationException("heavy-merchant needs --merchants of at least 2");
    }
  }

  /** Returns the run's target without this merchant. */
  LoadTarget createOthersTarget() throws IOException {
    return createTarget(run.profile(), merchantLines.subList(0, merchantLines.size() - 1));
  }

  /** Connects now, and sends at the full rate from Unix time {@code startMs}. */
  LoadRun startLoad(long startMs) throws IOException, InterruptedException {
    return LoadRun.start(
        createTarget(profile, List.of(merchantLines.getLast())),
        profile.withStartAtMs(startMs - preparation.toSeconds() * 1000),
        getHistoryFile(),
        _ -> {});
  }

  Path getHistoryFile() {
    return run.getRoot().resolve("heavy-merchant.history");
  }

  Map<String, Object> getFigures(LoadReport report) {
    Tally totals = report.getTotals();
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("heavy_merchant_client", profile.getClient().toString());
    figures.put("heavy_merchant_rate", profile.getRate());
    figures.put("heavy_merchant_submitted_payments", totals.getSubmittedCount());
    figures.put("heavy_merchant_not_sent_requests", totals.getErrorCount(ErrorKind.NOT_SENT));
    figures.put("heavy_merchant_scheduling_lag_p99_ms", totals.getSchedulingLagMs(99));
    figures.put(
        "heavy_merchant_served_percent",
        LoadReport.computePercent(totals.getServedCount(), totals.getSubmittedCount()));
    figures.put(
        "heavy_merchant_successful_checkout_percent",
        LoadReport.computePercent(
            totals.getSubmittedCount() - totals.getFailedCheckoutCount(),
            totals.getSubmittedCount()));
    return figures;
  }

  private LoadTarget createTarget(LoadProfile loadProfile, List<String> lines) throws IOException {
    Path file = Files.createTempFile(run.getRoot(), "merchants-", ".jsonl");
    return run.readTarget(loadProfile).withMerchantsFile(Files.write(file, lines));
  }
}
