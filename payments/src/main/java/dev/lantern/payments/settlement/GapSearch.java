package dev.lantern.payments.settlement;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.InquireCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.FindKnownSequences;
import dev.lantern.payments.settlement.proto.KnownSequences;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises an exception for each open transaction of an acquirer that lost journal entries recorded
 * (S5). The match of a recovered batch finds those that have settled. It sends only inquiries.
 *
 * <p>An acquirer without a list is asked about the references that follow each shard's last one.
 */
final class GapSearch {
  private static final Logger LOG = LoggerFactory.getLogger(GapSearch.class);

  /**
   * A shard's search ends after this many references in a row that no acquirer is known to hold.
   */
  private static final int MAX_MISS_COUNT = 128;

  /** The inquiries start when no operation is in doubt, and leave the rest for new ones. */
  private static final double RATE_SHARE = 0.8;

  /** For each shard. It keeps the rate up at an acquirer that answers slowly. */
  private static final int MAX_CONCURRENT_INQUIRIES = 16;

  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_FAILURE_COUNT = 5;
  private static final Set<Status> KNOWN_STATUSES =
      Set.of(Status.APPROVED, Status.DECLINED, Status.REVERSED);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final long startNanos;
  private long nextInquiryNanos;
  private long lastAnsweredReference = References.createReference(1, 1);
  private boolean isRunning;

  GapSearch(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.startNanos = session.getNowNanos();
    this.nextInquiryNanos = startNanos;
  }

  /** Searches every gap that the shards have recorded, unless a search is running. */
  void startSearch() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    // Entries are lost only at a change of epoch, and the lost history's leases ended before it.
    AcquirerProfile profile = session.getProfile();
    long lagMs = profile.getCallTimeoutMs() + profile.recovery().visibilityLagMs();
    long delayNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(lagMs) - session.getNowNanos();
    session.schedule(Math.max(0, delayNanos), () -> shards.readStatuses(this::searchGaps));
  }

  private void searchGaps(BatchProgress progress) {
    Runnable onEnd = () -> finishSearch(progress);
    if (new CutoffSchedule(session.getProfile()).hasList()) {
      Reconciliation.reportDifferences(
          session,
          (differences, onHandled) ->
              shards.recordUnrecorded(
                  differences.stream()
                      .filter(difference -> Reconciliation.isUnrecorded(difference.verdict()))
                      .map(Reconciliation.Difference::transaction)
                      .toList(),
                  onHandled),
          onEnd);
    } else if (progress.getSum(BatchStatus::getInDoubtCount) > 0) {
      session.schedule(POLL_PERIOD_NANOS, () -> shards.readStatuses(this::searchGaps));
    } else {
      ConcurrentSteps.runAll(
          shards.getShards(),
          (shard, onShardEnd) ->
              ConcurrentSteps.runAll(
                  progress.getStatus(shard).getUnsearchedGapSequencesList(),
                  (sequence, onGapEnd) ->
                      searchRange(shard, sequence, sequence + MAX_MISS_COUNT, onGapEnd),
                  onShardEnd),
          onEnd);
    }
  }

  /**
   * Inquires about the sequence numbers from {@code first} to {@code end}, exclusive, and beyond.
   */
  private void searchRange(int shard, long first, long end, Runnable onEnd) {
    if (first == end) {
      onEnd.run();
      return;
    }
    session.callShard(
        shard,
        FindKnownSequences.newBuilder().setFirstSequence(first).setEndSequence(end).build(),
        KnownSequences.getDefaultInstance(),
        known -> inquireRange(shard, first, end, known.getSequencesList(), onEnd));
  }

  /** {@code knownSequences} were found in a report or a list, and show that the gap continues. */
  private void inquireRange(
      int shard, long first, long end, List<Long> knownSequences, Runnable onEnd) {
    List<AcquirerTransaction> lines = new ArrayList<>();
    long[] nextEnd = {
      knownSequences.isEmpty() ? end : knownSequences.getLast() + 1 + MAX_MISS_COUNT
    };
    ConcurrentSteps.runLimited(
        LongStream.range(first, end)
            .boxed()
            .filter(sequence -> !knownSequences.contains(sequence))
            .toList(),
        MAX_CONCURRENT_INQUIRIES,
        (sequence, onDone) ->
            inquireReference(
                References.createReference(shard, sequence),
                0,
                result -> {
                  if (KNOWN_STATUSES.contains(result.getStatus())) {
                    nextEnd[0] = Math.max(nextEnd[0], sequence + 1 + MAX_MISS_COUNT);
                  }
                  lines.addAll(result.getTransactionsList());
                  onDone.run();
                }),
        () -> shards.recordUnrecorded(lines, () -> searchRange(shard, end, nextEnd[0], onEnd)));
  }

  /**
   * Gives up a reference that keeps failing while the acquirer answers about another, so that one
   * item does not stop the search and an outage does not shorten it.
   */
  private void inquireReference(
      long reference, int failureCount, Consumer<AcquirerResult> onResult) {
    sendInquiry(
        reference,
        result -> {
          if (isAnswer(result)) {
            lastAnsweredReference = reference;
            onResult.accept(result);
          } else if (failureCount == MAX_FAILURE_COUNT) {
            LOG.error(
                "The search for lost transactions skips a reference: acquirer={} reference={} status={}",
                session.getProfile().name(),
                AcquirerReferences.formatReference(reference),
                result.getStatus());
            onResult.accept(result);
          } else {
            session.schedule(
                POLL_PERIOD_NANOS, () -> repeatInquiry(reference, failureCount, onResult));
          }
        });
  }

  private void repeatInquiry(long reference, int failureCount, Consumer<AcquirerResult> onResult) {
    sendInquiry(
        lastAnsweredReference,
        control ->
            inquireReference(reference, failureCount + (isAnswer(control) ? 1 : 0), onResult));
  }

  private static boolean isAnswer(AcquirerResult result) {
    return result.getStatus() == Status.NOT_FOUND || KNOWN_STATUSES.contains(result.getStatus());
  }

  private void sendInquiry(long reference, Consumer<AcquirerResult> onResult) {
    AcquirerCall.Builder call =
        AcquirerCall.newBuilder().setInquire(InquireCall.newBuilder().setReference(reference));
    session.schedule(
        reserveInquiryDelayNanos(),
        () -> session.callAcquirer(call, Set.of(Status.values()), onResult));
  }

  private long reserveInquiryDelayNanos() {
    long nowNanos = session.getNowNanos();
    long delayNanos = Math.max(0, nextInquiryNanos - nowNanos);
    double rate = RATE_SHARE * session.getProfile().recovery().inquiriesPerSecond();
    nextInquiryNanos = nowNanos + delayNanos + (long) (TimeUnit.SECONDS.toNanos(1) / rate);
    return delayNanos;
  }

  private void finishSearch(BatchProgress progress) {
    ConcurrentSteps.runAll(
        shards.getShards(),
        (shard, onDone) -> {
          BatchStatus status = progress.getStatus(shard);
          int gapCount =
              status.getState().getSearchedGapCount() + status.getUnsearchedGapSequencesCount();
          shards.commitStep(shard, BatchCommand.newBuilder().setSearchedGapCount(gapCount), onDone);
        },
        () -> {
          LOG.info("Searched for lost transactions: acquirer={}", session.getProfile().name());
          isRunning = false;
        });
  }
}
