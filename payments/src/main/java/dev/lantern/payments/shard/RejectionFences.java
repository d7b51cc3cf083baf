package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.RejectionFence;
import dev.lantern.replication.storage.ShardStorage;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed request from taking effect after a later one with its key was rejected by the
 * payment's shard, or was invalid (P9). Either leaves the key unused, so only the time of arrival
 * tells the delayed request from a new one.
 *
 * <p>The journal records that a key was rejected. The time is in the leader's memory, where keys
 * share buckets and the start of the term stands for all earlier terms. Both can only make a fence
 * too late, which costs a retry.
 */
final class RejectionFences {
  private static final int BUCKET_COUNT = 4_096;

  /** Bounds the journal that invalid requests write, and keeps each mark for over 8 minutes. */
  static final int MAX_INVALID_MARKS_PER_SECOND = 1_000;

  private final Scheduler scheduler;
  private final ShardStorage storage;
  private final InvalidKeyMarks invalidKeys;
  private final InvalidKeyFilter invalidKeyFilter;
  private final long term;
  private final long[] fenceNanosByBucket = new long[BUCKET_COUNT];
  private long markWindowStartNanos;
  private int windowMarkCount;

  RejectionFences(Scheduler scheduler, ShardStorage storage, long term) {
    this.scheduler = scheduler;
    this.storage = storage;
    this.invalidKeys = new InvalidKeyMarks(storage);
    this.invalidKeyFilter = new InvalidKeyFilter(storage);
    this.term = term;
    this.markWindowStartNanos = scheduler.getMonotonicNanos();
    Arrays.fill(fenceNanosByBucket, scheduler.getMonotonicNanos());
  }

  /** Returns whether {@code request} could become valid after {@code rejection}. */
  static boolean needsFence(Operation request, Rejection rejection) {
    return isMerchantFollowUp(request)
        && rejection != Rejection.PAYMENT_NOT_FOUND
        && rejection != Rejection.AMOUNT_TOO_LARGE
        && rejection != Rejection.ALREADY_REFUNDED;
  }

  static void markRejected(ShardStorage storage, long keyHash) {
    storage.putEntry(TableKeys.REJECTED_KEY.createKey(keyHash), new byte[0]);
  }

  boolean isMarkedRejected(long keyHash) {
    return storage.findEntry(TableKeys.REJECTED_KEY.createKey(keyHash)) != null;
  }

  boolean hasRecentInvalidMark(long keyHash) {
    return invalidKeys.hasRecentMark(keyHash);
  }

  /** Called when this term's mark of {@code keyHash} has been applied. */
  void recordInvalidMark(long keyHash) {
    invalidKeyFilter.addMark(keyHash);
  }

  /** Called periodically. */
  void continueLoadingMarks() {
    invalidKeyFilter.continueLoading();
  }

  /** Counts a mark of an invalid request's key, unless this second has had its maximum. */
  boolean tryReserveInvalidMark() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - markWindowStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
      markWindowStartNanos = nowNanos;
      windowMarkCount = 0;
    }
    return windowMarkCount++ < MAX_INVALID_MARKS_PER_SECOND;
  }

  /** Fences every request with {@code keyHash} that has arrived by now. */
  void advanceFence(long keyHash) {
    fenceNanosByBucket[getBucket(keyHash)] = scheduler.getMonotonicNanos();
  }

  /** Returns the check that the gateway must make before {@code begin} proceeds, if any. */
  @Nullable BeginIntentResponse findArrivalCheck(BeginIntent begin) {
    if (!isFenced(begin.getOperation(), begin.getKeyHash())) {
      return null;
    }
    long fenceNanos = fenceNanosByBucket[getBucket(begin.getKeyHash())];
    RejectionFence fence =
        RejectionFence.newBuilder().setTerm(term).setMonotonicNanos(fenceNanos).build();
    if (begin.getPassedFence().equals(fence)) {
      return null;
    }
    return BeginIntentResponse.newBuilder()
        .setStatus(BeginIntentResponse.Status.CHECK_ARRIVAL)
        .setFence(fence)
        .setFenceAgeNanos(scheduler.getMonotonicNanos() - fenceNanos)
        .build();
  }

  private boolean isFenced(Operation request, long keyHash) {
    return (isMerchantFollowUp(request) && isMarkedRejected(keyHash))
        || (!Attempts.hasParent(request) && invalidKeyFilter.mayHaveMark(keyHash) && invalidKeys.hasMark(keyHash));
  }

  private static boolean isMerchantFollowUp(Operation request) {
    return Operations.isFollowUp(request.getKind()) && !Attempts.hasParent(request);
  }

  private static int getBucket(long keyHash) {
    return Math.floorMod(keyHash, BUCKET_COUNT);
  }
}
