package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.shard.ShardState;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One shard's replicated store-and-forward queue of voids (P6). An entry leaves it on the
 * acquirer's acknowledgement. One that the acquirer refuses has an exception, and ends with the
 * batch after its own.
 */
public final class VoidQueue {
  record Key(String acquirer, long reference, long transactionId, boolean isPartial) {
    Key(VoidEntry entry) {
      this(
          entry.getAcquirer(),
          entry.getReference(),
          entry.getTransactionId(),
          entry.getCapturedAmount() > 0);
    }
  }

  private final ShardState shard;
  private final Map<Key, VoidEntry> entries = new LinkedHashMap<>();
  private final Map<Long, Set<Key>> unconfirmedRefundKeys = new HashMap<>();
  private Consumer<VoidEntry> listener = entry -> {};

  public VoidQueue(ShardState shard, List<VoidEntry> restoredEntries) {
    this.shard = shard;
    restoredEntries.forEach(this::putEntry);
  }

  public Collection<VoidEntry> getEntries() {
    return Collections.unmodifiableCollection(entries.values());
  }

  /** Returns the references that have an unconfirmed void of all their transactions. */
  public Set<Long> findQueuedReferences(String acquirer) {
    return getEntries().stream()
        .filter(entry -> entry.getAcquirer().equals(acquirer))
        .filter(entry -> entry.getTransactionId() == 0 && !entry.getIsWatched())
        .map(VoidEntry::getReference)
        .collect(Collectors.toSet());
  }

  /** Adds {@code entry}, unless the queue already has that void. */
  public void addEntry(VoidEntry entry) {
    if (!entries.containsKey(new Key(entry))) {
      putEntry(entry);
    }
  }

  /** Applies the acquirer's acknowledgement or refusal of an entry. */
  public void applyResult(VoidResult result) {
    Key key = new Key(result.getEntry());
    VoidEntry entry = entries.get(key);
    if (entry == null) {
      return;
    }
    if (result.getStatus() == VoidResult.Status.UNMATCHED) {
      putEntry(entry.toBuilder().setIsWatched(true).clearIsRefused().build());
    } else if (result.getStatus() == VoidResult.Status.REFUSED) {
      putEntry(entry.toBuilder().setIsRefused(true).build());
    } else {
      entries.remove(key);
      confirmVoid(key);
      if (result.getStatus() == VoidResult.Status.ALREADY_SETTLED) {
        shard.adoptRefund(
            entry.getReference(), entry.getTransactionId(), entry.getTransactionText());
      }
    }
  }

  /** Makes a close wait for one more repetition of each watched void at {@code acquirer}. */
  public void repeatWatchedEntries(String acquirer) {
    for (VoidEntry entry : List.copyOf(entries.values())) {
      if (entry.getIsWatched() && entry.getAcquirer().equals(acquirer)) {
        putEntry(entry.toBuilder().setIsWatched(false).build());
      }
    }
  }

  /**
   * Removes the watched and refused entries that are older than {@code settledBatchId}. Each has
   * then been repeated through its own cutoff and the next one. The refused void of a refund stays,
   * because its removal would let the refund be sent again.
   */
  public void endWatches(String acquirer, long settledBatchId) {
    entries
        .values()
        .removeIf(entry ->
            (entry.getIsWatched()
                    || (entry.getIsRefused()
                        && entry.getKind() != TransactionKind.TRANSACTION_KIND_REFUND))
                && entry.getAcquirer().equals(acquirer)
                && entry.getBatchId() < settledBatchId);
  }

  /** Passes each later new or replaced entry to {@code listener}. */
  void setListener(Consumer<VoidEntry> listener) {
    this.listener = listener;
  }

  /** Returns whether this very instance is queued, and has not been replaced by an equal one. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(VoidEntry entry) {
    return entries.get(new Key(entry)) == entry;
  }

  /**
   * Returns whether the acquirer may still pay an earlier attempt of the deferred {@code refund}.
   */
  public boolean hasUnconfirmedVoid(Operation refund) {
    return refund.getDeferral().getFailedReferencesList().stream()
        .anyMatch(unconfirmedRefundKeys::containsKey);
  }

  private void confirmVoid(Key key) {
    unconfirmedRefundKeys.computeIfPresent(
        key.reference(), (_, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
  }

  private void putEntry(VoidEntry entry) {
    Key key = new Key(entry);
    entries.put(key, entry);
    if (entry.getIsWatched()) {
      confirmVoid(key);
    } else if (entry.getKind() == TransactionKind.TRANSACTION_KIND_REFUND) {
      unconfirmedRefundKeys.computeIfAbsent(key.reference(), _ -> new HashSet<>()).add(key);
    }
    listener.accept(entry);
  }
}
