package dev.lantern.payments.closing;

import static dev.lantern.payments.settlement.tables.JournalGaps.MAX_MISS_COUNT;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.InquireCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.FindKnownSequences;
import dev.lantern.payments.settlement.proto.GapRange;
import dev.lantern.payments.settlement.proto.KnownSequences;
import dev.lantern.payments.settlement.tables.JournalGaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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

  /** The inquiries start when the rest of the rate suffices for the operations in doubt. */
  private static final double RATE_SHARE = 0.8;

  /** For each shard. It keeps the rate up at an acquirer that answers slowly. */
  private static final int MAX_CONCURRENT_INQUIRIES = 16;

  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_FAILURE_COUNT = 5;
  private static final Set<Status> KNOWN_STATUSES =
      Set.of(Status.APPROVED, Status.DECLINED, Status.REVERSED);

  @FunctionalInterface
  private interface RangeSearch {
    void searchGap(int shard, GapRange gap, LongConsumer onEnd);
  }

  private record GapId(int shard, int gapIndex) {}

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final Set<GapId> knownGaps = new HashSet<>();
  private long visibleNanos;
  private long nextInquiryNanos;

  /** An answer about this reference shows that the acquirer has no outage. */
  private long controlReference = References.createReference(1, 1);

  private boolean isRunning;

  GapSearch(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.visibleNanos = session.getNowNanos();
    this.nextInquiryNanos = visibleNanos;
  }

  /**
   * Searches each gap, and resumes whenever it grows, until the session is closed. The acquirer
   * must have answered that the oldest batch of {@code progress} is open.
   */
  void startSearch(BatchProgress progress) {
    shards.getShards().forEach(shard -> commitStart(shard, progress.getStatus(shard)));
    if (!isRunning) {
      isRunning = true;
      shards.readStatuses(this::searchGaps);
    }
  }

  /** Commits an empty searched range, after which the shard admits operations for the acquirer. */
  private void commitStart(int shard, BatchStatus status) {
    List<Long> searchedEnds = status.getState().getSearchedGapEndsList();
    for (GapRange gap : status.getUnsearchedGapsList()) {
      if (!gap.getIsInferred() && JournalGaps.getSearchedEnd(gap, searchedEnds) == 0) {
        shards.commitStep(
            shard,
            BatchCommand.newBuilder()
                .setSearchedGap(gap.toBuilder().setEndSequence(gap.getFirstSequence())),
            () -> {});
      }
    }
  }

  /** Starts no inquiry within {@code delayNanos}, in which other inquiries use the rate limit. */
  void postponeInquiries(long delayNanos) {
    long earliestNanos = session.getNowNanos() + delayNanos;
    if (earliestNanos - nextInquiryNanos > 0) {
      nextInquiryNanos = earliestNanos;
    }
  }

  /**
   * Returns how long an acquirer can still hide the lost history's last transactions. A gap can
   * appear in any session, since adopting survivors need not change the epoch.
   */
  private long computeVisibilityDelayNanos(BatchProgress progress) {
    AcquirerProfile profile = session.getProfile();
    long lagMs = profile.getCallTimeoutMs() + profile.recovery().visibilityLagMs();
    for (int shard : shards.getShards()) {
      for (GapRange gap : progress.getStatus(shard).getUnsearchedGapsList()) {
        if (knownGaps.add(new GapId(shard, gap.getGapIndex()))) {
          visibleNanos = session.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(lagMs);
        }
      }
    }
    return visibleNanos - session.getNowNanos();
  }

  private void searchGaps(BatchProgress progress) {
    // An operation that stays in doubt takes at most one inquiry a second.
    double maxInDoubtCount =
        (1 - RATE_SHARE) / 2 * session.getProfile().recovery().inquiriesPerSecond();
    long delayNanos = computeVisibilityDelayNanos(progress);
    if (!progress.hasUnsearchedGap()) {
      session.schedule(IDLE_PERIOD_NANOS, () -> shards.readStatuses(this::searchGaps));
    } else if (delayNanos > 0) {
      session.schedule(
          Math.min(delayNanos, POLL_PERIOD_NANOS), () -> shards.readStatuses(this::searchGaps));
    } else if (new CutoffSchedule(session.getProfile()).hasList()) {
      Reconciliation.reportDifferences(
          session,
          (differences, onHandled) ->
              shards.recordUnrecorded(
                  differences.stream()
                      .filter(difference -> VerdictRules.isUnrecorded(difference.verdict()))
                      .map(Reconciliation.Difference::transaction)
                      .toList(),
                  onHandled),
          () -> finishListSearch(progress));
    } else if (progress.getSum(BatchStatus::getInDoubtCount) > maxInDoubtCount) {
      session.schedule(POLL_PERIOD_NANOS, () -> shards.readStatuses(this::searchGaps));
    } else {
      visitGaps(
          progress,
          (shard, gap, onEnd) ->
              searchRange(shard, gap.getFirstSequence(), gap.getEndSequence(), onEnd));
    }
  }

  /** A list lacks the lines of a batch that closed before it was read. */
  private void finishListSearch(BatchProgress progress) {
    BatchInquiry.inquireBatch(
        session,
        progress.getBatchId(),
        inquiry -> {
          if (inquiry.isClosed()) {
            searchAfterMatch(progress.getBatchId());
          } else {
            // A list shows every reference, however far the gap grows.
            visitGaps(progress, (shard, gap, onEnd) -> onEnd.accept(Long.MAX_VALUE));
          }
        });
  }

  private void searchAfterMatch(long batchId) {
    shards.readStatuses(progress -> {
      if (progress.getBatchId() > batchId) {
        searchGaps(progress);
      } else {
        session.schedule(POLL_PERIOD_NANOS, () -> searchAfterMatch(batchId));
      }
    });
  }

  /** Commits the end that {@code search} reports for each unsearched gap, and then starts over. */
  private void visitGaps(BatchProgress progress, RangeSearch search) {
    ConcurrentSteps.runAll(
        shards.getShards(),
        (shard, onShardEnd) ->
            ConcurrentSteps.runAll(
                progress.getStatus(shard).getUnsearchedGapsList(),
                (gap, onGapEnd) ->
                    search.searchGap(
                        shard,
                        gap,
                        end ->
                            shards.commitStep(
                                shard,
                                BatchCommand.newBuilder()
                                    .setSearchedGap(gap.toBuilder().setEndSequence(end)),
                                onGapEnd)),
                onShardEnd),
        () -> {
          LOG.info("Searched for lost transactions: acquirer={}", session.getProfile().name());
          shards.readStatuses(this::searchGaps);
        });
  }

  /** Inquires from {@code first} to {@code gapEnd} or beyond, and reports the exclusive end. */
  private void searchRange(int shard, long first, long gapEnd, LongConsumer onEnd) {
    if (first == gapEnd) {
      onEnd.accept(gapEnd);
      return;
    }
    long end = Math.min(gapEnd, first + MAX_MISS_COUNT);
    session.callShard(
        shard,
        FindKnownSequences.newBuilder().setFirstSequence(first).setEndSequence(end).build(),
        KnownSequences.getDefaultInstance(),
        known ->
            inquireRange(
                shard,
                first,
                end,
                known.getSequencesList(),
                nextEnd -> searchRange(shard, end, Math.max(gapEnd, nextEnd), onEnd)));
  }

  /** {@code knownSequences} were found in a report or a list, and show that the gap continues. */
  private void inquireRange(
      int shard, long first, long end, List<Long> knownSequences, LongConsumer onEnd) {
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
        () -> shards.recordUnrecorded(lines, () -> onEnd.accept(nextEnd[0])));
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
            controlReference = reference;
            onResult.accept(result);
          } else if (result.getStatus() == Status.NOT_SENT) {
            // The acquirer was not asked, so this is no failure of the reference.
            session.schedule(
                POLL_PERIOD_NANOS, () -> inquireReference(reference, failureCount, onResult));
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
    long sentReference = controlReference;
    sendInquiry(
        sentReference,
        control -> {
          if (!isAnswer(control) && sentReference == controlReference) {
            // The acquirer may have begun to refuse this one too.
            controlReference =
                References.createReference(
                    References.getShard(sentReference), References.getSequence(sentReference) + 1);
          }
          inquireReference(reference, failureCount + (isAnswer(control) ? 1 : 0), onResult);
        });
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
}
