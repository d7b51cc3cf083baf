package dev.lantern.payments.shard;

import dev.lantern.payments.proto.Operation;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's replicated queue of accepted captures and refunds that are in no batch yet (P8). */
public final class DeferredOperations {
  /** For each acquirer: about 40,000 operations without metadata. */
  private static final long MAX_BYTES = 16 << 20;

  /**
   * A merchant may hold this multiple of the free bytes, so the heaviest ones are refused first.
   */
  private static final int MERCHANT_BYTES_PER_FREE_BYTE = 3;

  /** The share of a merchant that is alone. */
  private static final long MAX_MERCHANT_BYTES =
      MAX_BYTES * MERCHANT_BYTES_PER_FREE_BYTE / (MERCHANT_BYTES_PER_FREE_BYTE + 1);

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private record Share(String acquirer, int merchant) {
    Share(Operation operation) {
      this(operation.getAcquirer(), operation.getMerchant());
    }
  }

  private final Map<Long, Operation> operationsByReference = new TreeMap<>();
  private final Map<String, Long> byteCountsByAcquirer = new HashMap<>();
  private final Map<Share, Long> byteCountsByShare = new HashMap<>();
  private Consumer<Operation> listener = _ -> {};

  /** Returns a live view, in ascending order of reference. */
  public Collection<Operation> getOperations() {
    return Collections.unmodifiableCollection(operationsByReference.values());
  }

  /**
   * Returns the count and the range of the creation times of the operations of {@code acquirer}.
   */
  public LongSummaryStatistics summarizeCreationTimesMs(String acquirer) {
    return operationsByReference.values().stream()
        .filter(operation -> operation.getAcquirer().equals(acquirer))
        .mapToLong(Operation::getCreatedAtMs)
        .summaryStatistics();
  }

  public @Nullable Operation findOperation(long reference) {
    return operationsByReference.get(reference);
  }

  /** Passes each later new or changed operation to {@code listener}. */
  public void setListener(Consumer<Operation> listener) {
    this.listener = listener;
  }

  boolean containsAcquirer(String acquirer) {
    return byteCountsByAcquirer.getOrDefault(acquirer, 0L) > 0;
  }

  /** Only a leader asks this, before it proposes {@code request}, so replicas need not agree. */
  boolean hasCapacityFor(Operation request) {
    long freeBytes = MAX_BYTES - byteCountsByAcquirer.getOrDefault(request.getAcquirer(), 0L);
    return byteCountsByShare.getOrDefault(new Share(request), 0L)
        < MERCHANT_BYTES_PER_FREE_BYTE * freeBytes;
  }

  void putOperation(Operation operation) {
    removeOperation(operation.getReference());
    operationsByReference.put(operation.getReference(), operation);
    addBytes(operation, 1);
    listener.accept(operation);
  }

  void removeOperation(long reference) {
    Operation operation = operationsByReference.remove(reference);
    if (operation != null) {
      addBytes(operation, -1);
    }
  }

  private void addBytes(Operation operation, long sign) {
    Share share = new Share(operation);
    long previousBytes = byteCountsByShare.getOrDefault(share, 0L);
    long bytes = previousBytes + sign * (operation.getSerializedSize() + ENTRY_OVERHEAD_BYTES);
    byteCountsByShare.compute(share, (_, _) -> bytes == 0 ? null : bytes);
    // Operations that were in flight can exceed a share. That excess costs other merchants nothing.
    byteCountsByAcquirer.merge(
        operation.getAcquirer(),
        Math.min(bytes, MAX_MERCHANT_BYTES) - Math.min(previousBytes, MAX_MERCHANT_BYTES),
        Long::sum);
  }
}
