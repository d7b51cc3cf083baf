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
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed capture, cancellation or refund from taking effect after a later request with its
 * key was rejected (P9). A rejection leaves the key unused, so only the time of arrival tells the
 * delayed request from a new one.
 *
 * <p>The journal records that a key was rejected. The time is in the leader's memory, where keys
 * share buckets and the start of the term stands for all earlier terms. Both can only make a fence
 * too late, which costs a retry.
 */
final class RejectionFences {
  private static final int BUCKET_COUNT = 4_096;

  private final Scheduler scheduler;
  private final ShardStorage storage;
  private final long term;
  private final long[] fenceNanosByBucket = new long[BUCKET_COUNT];

  RejectionFences(Scheduler scheduler, ShardStorage storage, long term) {
    this.scheduler = scheduler;
    this.storage = storage;
    this.term = term;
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

  /** Fences every request with {@code keyHash} that has arrived by now. */
  void advanceFence(long keyHash) {
    fenceNanosByBucket[getBucket(keyHash)] = scheduler.getMonotonicNanos();
  }

  /** Returns the check that the gateway must make before {@code begin} proceeds, if any. */
  @Nullable BeginIntentResponse findArrivalCheck(BeginIntent begin) {
    if (!isMerchantFollowUp(begin.getOperation()) || !isMarkedRejected(begin.getKeyHash())) {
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

  private static boolean isMerchantFollowUp(Operation request) {
    return Operations.isFollowUp(request.getKind()) && !Attempts.hasParent(request);
  }

  private static int getBucket(long keyHash) {
    return Math.floorMod(keyHash, BUCKET_COUNT);
  }
}
