package dev.lantern.payments.closing;

import com.google.protobuf.Empty;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.StartInquiryRound;
import java.util.concurrent.TimeUnit;

/**
 * Has the shard leaders inquire about each decided payment where no list shows the network's
 * copies: at an acquirer without one, and at a host that refuses it (S4). No close relies on it.
 */
final class InquirySweep {
  private static final long ROUND_MS = 2_000;

  /** A sweep that never ends must stay well below the limit, whatever the network's jitter. */
  private static final double PERMANENT_RATE_SHARE = 0.5;

  private static final double HOST_RATE_SHARE = 0.9;

  /** A round, the delivery of its request, and the timeout of its last inquiry. */
  private static final long MAX_ROUND_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final CutoffSchedule schedule;
  private final GapSearch gapSearch;

  /** {@code gapSearch} bypasses the paced sender, so the two never run together. */
  InquirySweep(AcquirerSession session, GapSearch gapSearch) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.schedule = new CutoffSchedule(session.getProfile());
    this.gapSearch = gapSearch;
  }

  /** Runs until the session is closed. */
  void start() {
    if (!schedule.hasList() || schedule.isHostCapture()) {
      scheduleRound();
    }
  }

  private void scheduleRound() {
    session.schedule(
        TimeUnit.MILLISECONDS.toNanos(ROUND_MS),
        () -> {
          if (schedule.hasList() && !session.isListRefused()) {
            scheduleRound();
          } else {
            shards.readStatuses(progress -> {
              startRoundIfAllowed(progress);
              scheduleRound();
            });
          }
        });
  }

  private void startRoundIfAllowed(BatchProgress progress) {
    if (progress.isHeld() || progress.hasUnsearchedGap()) {
      return;
    }
    gapSearch.postponeInquiries(MAX_ROUND_NANOS);
    double inquiriesPerSecond =
        (schedule.hasList() ? HOST_RATE_SHARE : PERMANENT_RATE_SHARE)
            * session.getProfile().recovery().inquiriesPerSecond();
    StartInquiryRound request =
        StartInquiryRound.newBuilder()
            .setAcquirer(session.getProfile().name())
            .setDurationMs(ROUND_MS)
            .setMaxCount(
                (int) Math.ceil(inquiriesPerSecond * ROUND_MS / 1_000 / session.getShardCount()))
            .build();
    for (int shard : shards.getShards()) {
      session.callShardOnce(
          shard,
          request,
          Empty.getDefaultInstance(),
          TimeUnit.MILLISECONDS.toNanos(ROUND_MS / 4),
          _ -> {},
          () -> {});
    }
  }
}
