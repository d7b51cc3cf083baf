package dev.lantern.cli.payout;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.EncodedMessage;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.PublicationRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.ReviewRequest;
import dev.lantern.payments.payout.PayoutCluster;
import dev.lantern.payments.proto.CarriedBalances;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutState;
import dev.lantern.payments.proto.RunRecord;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** Takes the steps of a run through whichever gateway answers. */
record AdminPayoutCluster(AdminClient client) implements PayoutCluster {
  private static final Duration RUN_TIMEOUT = Duration.ofHours(1);
  private static final int ORDERS_PER_REQUEST = 10_000;
  private static final int MAX_READ_ATTEMPT_COUNT = 3;

  @Override
  public PayoutState readState() {
    return client
        .get(PayoutAdminApi.STATE_PATH, EncodedMessage.class)
        .parseMessage(PayoutState.getDefaultInstance());
  }

  @Override
  public CarriedBalances executeRun(PayoutRun proposal) {
    return client
        .withRequestTimeout(RUN_TIMEOUT)
        .post(PayoutAdminApi.RUNS_PATH, EncodedMessage.fromMessage(proposal), EncodedMessage.class)
        .parseMessage(CarriedBalances.getDefaultInstance());
  }

  @Override
  public RunRecord readRun(int runId) {
    for (int attempt = 1; ; attempt++) {
      try (InputStream body =
          client.openStream("GET", PayoutAdminApi.RUNS_PATH + "/" + runId, null)) {
        return RunRecord.parseFrom(body);
      } catch (IOException e) {
        if (attempt == MAX_READ_ATTEMPT_COUNT) {
          throw new OperationException("Cannot read run " + runId + ": " + e.getMessage(), e);
        }
      }
    }
  }

  @Override
  public void markPublished(int runId) {
    client.post(PayoutAdminApi.PUBLICATIONS_PATH, new PublicationRequest(runId), Object.class);
  }

  @Override
  public void replayRun(RunRecord record) {
    int start = 0;
    do {
      int end = Math.min(record.getOrdersCount(), start + ORDERS_PER_REQUEST);
      RunRecord part =
          RunRecord.newBuilder()
              .setRun(record.getRun())
              .addAllOrders(record.getOrdersList().subList(start, end))
              .setRecoveryId(record.getRecoveryId())
              .setHasMore(end < record.getOrdersCount())
              .build();
      client.post(PayoutAdminApi.REPLAY_PATH, EncodedMessage.fromMessage(part), Object.class);
      start = end;
    } while (start < record.getOrdersCount());
  }

  @Override
  public void confirmReview(long recoveryId) {
    client.post(PayoutAdminApi.REVIEW_PATH, new ReviewRequest(recoveryId), Object.class);
  }
}
