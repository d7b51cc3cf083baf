package dev.lantern.cli.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Batch;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseRequest;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseResponse;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SettledBatchList;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SettledBatchView;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Status;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Requests a close and follows it. The cluster does the work, also if this client stops. */
public final class CloseClient {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);

  /** Outlasts the longest takeover. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(45);

  private final AdminClient client;
  private final Duration timeout;
  private final Consumer<String> progressListener;

  /** {@code client} addresses the gateways, and {@code progressListener} receives lines of text. */
  public CloseClient(AdminClient client, Duration timeout, Consumer<String> progressListener) {
    this.client = client;
    this.timeout = timeout;
    this.progressListener = progressListener;
  }

  /** Settles the open batches of {@code acquirers}, or of all acquirers if the list is empty. */
  public List<SettledBatchView> closeBatches(List<String> acquirers) throws InterruptedException {
    List<SettledBatchView> batches = new ArrayList<>();
    List<String> remainingAcquirers = acquirers;
    // What a recovered batch did not settle is now in the next one.
    do {
      List<SettledBatchView> settled = closeOpenBatches(remainingAcquirers);
      batches.addAll(settled);
      remainingAcquirers =
          settled.stream()
              .filter(SettledBatchView::recovered)
              .map(SettledBatchView::acquirer)
              .toList();
    } while (!remainingAcquirers.isEmpty());
    return batches;
  }

  /**
   * Waits until each transaction that a restore lost at the acquirers of {@code statusPath} has an
   * exception.
   */
  void awaitGapSearch(String statusPath) throws InterruptedException {
    long startNanos = System.nanoTime();
    List<String> reportedAcquirers = List.of();
    while (true) {
      List<String> acquirers =
          callThroughOutage(() -> client.get(statusPath, Status.class)).acquirers().stream()
              .filter(AcquirerStatus::searchingGap)
              .map(AcquirerStatus::acquirer)
              .toList();
      if (acquirers.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new OperationException(
            "The search for lost transactions at %s has not ended after %d s. It continues in the cluster, and 'lantern settlement exceptions' shows what it has found"
                .formatted(acquirers, timeout.toSeconds()));
      }
      if (!acquirers.equals(reportedAcquirers)) {
        reportedAcquirers = acquirers;
        progressListener.accept(
            "Searching for lost transactions at " + String.join(", ", acquirers));
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  private List<SettledBatchView> closeOpenBatches(List<String> acquirers)
      throws InterruptedException {
    CloseRequest request = new CloseRequest(acquirers);
    Map<String, Long> batchIds =
        callThroughOutage(() -> client.post(PATH + "/close", request, CloseResponse.class))
            .batchIds();
    awaitSettlement(batchIds);
    List<SettledBatchView> batches = new ArrayList<>();
    for (Map.Entry<String, Long> entry : batchIds.entrySet()) {
      QueryStringEncoder query = new QueryStringEncoder(PATH + "/batches");
      query.addParam("acquirer", entry.getKey());
      query.addParam("max_id", entry.getValue().toString());
      query.addParam("limit", "1");
      batches.addAll(
          callThroughOutage(() -> client.get(query.toString(), SettledBatchList.class)).batches());
    }
    long differenceCount = batches.stream().mapToLong(SettledBatchView::differenceCount).sum();
    if (differenceCount > 0) {
      progressListener.accept(
          "The final reports have %d differences from the ledger: see 'lantern settlement exceptions'"
              .formatted(differenceCount));
    }
    return batches;
  }

  private void awaitSettlement(Map<String, Long> batchIds) throws InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextProgressTime = Duration.ofSeconds(1);
    while (true) {
      Status status = callThroughOutage(() -> client.get(PATH, Status.class));
      List<String> unsettled =
          status.acquirers().stream()
              .filter(each -> each.batch().id() <= batchIds.getOrDefault(each.acquirer(), 0L))
              .map(CloseClient::describeProgress)
              .toList();
      if (unsettled.isEmpty()) {
        return;
      }
      String description = String.join("; ", unsettled);
      if (status.recoveryHold()) {
        throw new OperationException("A recovery hold suspends the close: " + description);
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(timeout) > 0) {
        throw new OperationException(
            "Not settled after %d s; the close continues in the cluster: %s"
                .formatted(timeout.toSeconds(), description));
      }
      if (elapsed.compareTo(nextProgressTime) >= 0) {
        nextProgressTime = elapsed.plus(PROGRESS_PERIOD);
        progressListener.accept("Settling " + description);
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  private static String describeProgress(AcquirerStatus status) {
    Batch batch = status.batch();
    String step;
    if (batch.stage().equals("open")) {
      step = "waiting for the acquirer to respond";
    } else if (batch.stage().equals("submitted")) {
      step = "matching the final report";
    } else if (batch.openCount() > 0) {
      step = batch.openCount() + " operations unresolved";
    } else if (batch.voidCount() > 0) {
      step = batch.voidCount() + " voids unconfirmed";
    } else if (batch.visibilityWaitMs() > 0) {
      step = "waiting " + Math.ceilDiv(batch.visibilityWaitMs(), 1_000) + " s for late requests";
    } else {
      step = "reconciling and submitting";
    }
    return status.acquirer() + ": " + step;
  }

  private <T> T callThroughOutage(Supplier<T> call) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + OUTAGE_TIMEOUT.toNanos();
    for (int attempt = 1; ; attempt++) {
      try {
        return call.get();
      } catch (AdminException e) {
        if (e.getStatus() != HTTP_UNAVAILABLE || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        if (attempt == 1) {
          progressListener.accept(
              "Retrying for up to " + OUTAGE_TIMEOUT.toSeconds() + " s. " + e.getMessage());
        }
        Thread.sleep(POLL_PERIOD);
      }
    }
  }
}
