package dev.lantern.gateway.edge;

import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.request.MerchantRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open calls of one edge loop, and shares the bound among its connections (I4). An edge
 * checks no API key, and one HTTP/2 connection can have 16,384 requests open.
 */
final class CallBudget {
  private static final int BYTES_PER_WEIGHT = 2_048;

  /** A heavier request would displace many others, and is refused if there is no room. */
  private static final int MAX_DISPLACING_WEIGHT = 2;

  /** The heap that the count of calls allows for each includes a response of this size. */
  private static final int UNCOUNTED_RESPONSE_BYTES = 2_048;

  /** For each permitted call, the larger responses may take this much on top. */
  private static final int AVERAGE_RESPONSE_BYTES = 1_024;

  /** The open calls of one connection. */
  private static final class Share {
    final long firstCallNumber;
    final SequencedSet<MerchantCall> calls = LinkedHashSet.newLinkedHashSet(1);
    long weight;
    long responseBytes;

    Share(long firstCallNumber) {
      this.firstCallNumber = firstCallNumber;
    }
  }

  private final RequestBudget budget;
  private final Map<Object, Share> sharesByConnection = new HashMap<>();

  /** Omits the shares of weight 1, which yield to no other. */
  private final NavigableSet<Share> heavyShares =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> share.weight)
              .thenComparingLong(share -> share.firstCallNumber));

  private long freeResponseBytes;

  CallBudget(int maxCallCount) {
    freeResponseBytes = (long) maxCallCount * AVERAGE_RESPONSE_BYTES;
    budget = new RequestBudget(maxCallCount);
  }

  /** Counts {@code call}, or returns false if it does not fit. */
  boolean tryAddCall(MerchantCall call) {
    if (!budget.tryAcquire(call.request.getSizeBytes())) {
      return false;
    }
    Share share =
        sharesByConnection.computeIfAbsent(
            call.request.getConnectionKey(), _ -> new Share(call.number));
    share.calls.add(call);
    addWeight(share, getWeight(call.request));
    return true;
  }

  void removeCall(MerchantCall call) {
    budget.release(call.request.getSizeBytes());
    sharesByConnection.computeIfPresent(
        call.request.getConnectionKey(),
        (_, share) -> {
          share.calls.remove(call);
          addResponseBytes(share, -countResponseBytes(call.pendingResponse));
          addWeight(share, -getWeight(call.request));
          return share.calls.isEmpty() ? null : share;
        });
  }

  /**
   * Makes {@code response} the call's {@code pendingResponse}, or returns false if it does not fit.
   * A connection may hold as many bytes as it leaves free.
   */
  boolean tryRetainResponse(MerchantCall call, ForwardResponse response) {
    Share share = Objects.requireNonNull(sharesByConnection.get(call.request.getConnectionKey()));
    long addedBytes = countResponseBytes(response) - countResponseBytes(call.pendingResponse);
    if (addedBytes > 0 && share.responseBytes + addedBytes > freeResponseBytes - addedBytes) {
      return false;
    }
    addResponseBytes(share, addedBytes);
    call.pendingResponse = response;
    return true;
  }

  static boolean mayDisplaceCalls(MerchantRequest request) {
    return getWeight(request) <= MAX_DISPLACING_WEIGHT;
  }

  /**
   * Returns the newest call of the heaviest connection, if that is heavier than the connection of
   * {@code request} would be with it.
   */
  @Nullable MerchantCall findDisplacedCall(MerchantRequest request) {
    if (heavyShares.isEmpty()) {
      return null;
    }
    Share ownShare = sharesByConnection.get(request.getConnectionKey());
    Share heaviest = heavyShares.getLast();
    return heaviest.weight > getWeight(request) + (ownShare == null ? 0 : ownShare.weight)
        ? heaviest.calls.getLast()
        : null;
  }

  /**
   * Returns whether a connection holds more than {@code callCount}, and over twice as much as the
   * connection of {@code call}. Connections that carry the same merchants differ by less.
   */
  boolean hasHeavierConnection(MerchantCall call, long callCount) {
    Share share = Objects.requireNonNull(sharesByConnection.get(call.request.getConnectionKey()));
    return !heavyShares.isEmpty()
        && heavyShares.getLast().weight > Math.max(callCount, 2 * share.weight);
  }

  private void addWeight(Share share, int weight) {
    if (share.weight > 1) {
      heavyShares.remove(share);
    }
    share.weight += weight;
    if (share.weight > 1) {
      heavyShares.add(share);
    }
  }

  private void addResponseBytes(Share share, long byteCount) {
    share.responseBytes += byteCount;
    freeResponseBytes -= byteCount;
  }

  private static long countResponseBytes(@Nullable ForwardResponse response) {
    return response == null
        ? 0
        : Math.max(0, response.getSerializedSize() - UNCOUNTED_RESPONSE_BYTES);
  }

  private static int getWeight(MerchantRequest request) {
    return 1 + request.getSizeBytes() / BYTES_PER_WEIGHT;
  }
}
