package dev.lantern.payments.settlement;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.LeaderContext;
import dev.lantern.payments.resolution.SingleInquiry;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.StartInquiryRound;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.TransactionChecker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds the network's copies of decided payments with one inquiry each, and proposes their voids
 * (S4). A gateway starts each round. The inquiries have the lowest priority within the rate limit.
 */
final class DuplicateInquiries {
  /** A sweep starts this far back, which covers the period of the scans of a host's list. */
  private static final long LOOKBACK_MS = TimeUnit.MINUTES.toMillis(10);

  /** The delay of a copy that the inquiry covers, at an acquirer without an age limit. */
  private static final long DEFAULT_COPY_DELAY_MS = TimeUnit.MINUTES.toMillis(1);

  /**
   * Beyond this many retries, a round takes only one further payment, whose answer tells an outage
   * from inquiries that always fail. Beyond twice as many it takes none, which bounds the memory.
   */
  private static final int RETRY_BACKLOG_LIMIT = 10_000;

  private static final int MAX_FAILURE_COUNT = 10;
  private static final Set<Status> ANSWER_STATUSES =
      Set.of(Status.APPROVED, Status.DECLINED, Status.REVERSED, Status.NOT_FOUND);

  /** {@code answerCount} is that of the sweep when the payment was queued. */
  private record QueuedPayment(Operation payment, int failureCount, long answerCount) {}

  private final LeaderContext context;
  private final SettlementTables tables;
  private final Consumer<SettlementCommand> proposer;
  private final Map<String, Sweep> sweepsByAcquirer = new HashMap<>();

  /** {@code proposer} must drop a void during a recovery hold. */
  DuplicateInquiries(
      LeaderContext context, SettlementTables tables, Consumer<SettlementCommand> proposer) {
    this.context = context;
    this.tables = tables;
    this.proposer = proposer;
  }

  /** Ends the term: no inquiry is started, and no result is used. */
  void stop() {
    sweepsByAcquirer.clear();
  }

  void handleRound(StartInquiryRound request, Consumer<Message> responder) {
    responder.accept(Empty.getDefaultInstance());
    String acquirer = request.getAcquirer();
    if (!context.profiles().isConfigured(acquirer)) {
      return;
    }
    Sweep sweep = sweepsByAcquirer.get(acquirer);
    if (sweep == null || getNowMs() - sweep.lastRoundMs > LOOKBACK_MS) {
      sweep = new Sweep(context.profiles().getProfile(acquirer));
      sweepsByAcquirer.put(acquirer, sweep);
    }
    sweep.startRound(request);
  }

  /** The journal's time stays ahead after the clocks have been corrected. */
  private long getNowMs() {
    return Math.max(
        context.scheduler().getWallClockMillis(), tables.getShardState().getJournalTimeMs());
  }

  private final class Sweep {
    private final String acquirer;
    private final long minAgeMs;
    private final PaymentCursor cursor;
    private final Queue<QueuedPayment> retries = new ArrayDeque<>();
    private long answerCount;
    private long lastRoundMs;

    private Sweep(AcquirerProfile profile) {
      this.acquirer = profile.name();
      this.minAgeMs =
          (profile.maxRequestAgeMs() == 0 ? DEFAULT_COPY_DELAY_MS : profile.maxRequestAgeMs())
              + profile.getCallTimeoutMs()
              + profile.recovery().visibilityLagMs();
      this.cursor = new PaymentCursor(tables.getShardState(), acquirer, getNowMs() - LOOKBACK_MS);
    }

    private boolean isCurrent() {
      return equals(sweepsByAcquirer.get(acquirer));
    }

    private void startRound(StartInquiryRound request) {
      lastRoundMs = getNowMs();
      int maxCount = request.getMaxCount();
      List<QueuedPayment> round = new ArrayList<>();
      for (Operation payment :
          cursor.readPayments(computeReadCount(maxCount), lastRoundMs - minAgeMs)) {
        // A payment can stay queued for long, and its inquiry needs none of these large fields.
        Operation inquiryFields =
            payment.toBuilder().clearDetails().clearEncryptedCard().clearIdempotencyKey().build();
        round.add(new QueuedPayment(inquiryFields, 0, answerCount));
      }
      while (round.size() < maxCount && !retries.isEmpty()) {
        round.add(retries.remove());
      }
      long durationNanos = TimeUnit.MILLISECONDS.toNanos(request.getDurationMs());
      for (int index = 0; index < round.size(); index++) {
        QueuedPayment queued = round.get(index);
        context.scheduler().schedule(index * durationNanos / maxCount, () -> sendInquiry(queued));
      }
    }

    /** Further payments get at least half of a round, so that failing ones cannot block them. */
    private int computeReadCount(int maxCount) {
      if (retries.size() < RETRY_BACKLOG_LIMIT) {
        return maxCount - Math.min(retries.size(), maxCount / 2);
      }
      return retries.size() < 2 * RETRY_BACKLOG_LIMIT ? 1 : 0;
    }

    private void sendInquiry(QueuedPayment queued) {
      if (isCurrent()) {
        SingleInquiry.inquirePayment(
            context,
            queued.payment(),
            CallRank.Priority.BACKGROUND,
            result -> handleResult(queued, result));
      }
    }

    /** A failure counts only if other inquiries were answered, so an outage skips no payment. */
    private void handleResult(QueuedPayment queued, AcquirerResult result) {
      if (!isCurrent()) {
        return;
      }
      if (ANSWER_STATUSES.contains(result.getStatus())) {
        answerCount++;
        if (!tables
            .getShardState()
            .getStorage()
            .tryRead(() -> voidStrays(queued.payment(), result.getTransactionsList()))) {
          retries.add(queued);
        }
        return;
      }
      int failureCount = queued.failureCount() + (answerCount > queued.answerCount() ? 1 : 0);
      if (failureCount < MAX_FAILURE_COUNT) {
        retries.add(new QueuedPayment(queued.payment(), failureCount, answerCount));
      }
    }

    /** The application of the command checks each line again. */
    private void voidStrays(Operation payment, List<AcquirerTransaction> lines) {
      List<AcquirerTransaction> strays =
          lines.stream()
              .filter(line -> line.getReference() == payment.getReference())
              .filter(line ->
                  VerdictRules.isStray(
                      new TransactionChecker(tables).checkTransaction(acquirer, line, true)))
              .toList();
      if (!strays.isEmpty()) {
        proposer.accept(
            SettlementCommand.newBuilder()
                .setVoidStrays(
                    CheckTransactions.newBuilder().setAcquirer(acquirer).addAllTransactions(strays))
                .build());
      }
    }
  }
}
