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

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final Map<Long, Operation> operationsByReference = new TreeMap<>();
  private final Map<String, FairQuota> quotasByAcquirer = new HashMap<>();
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
    return quotasByAcquirer.get(acquirer) instanceof FairQuota quota && !quota.isEmpty();
  }

  /** Only a leader asks this, before it proposes {@code request}, so replicas need not agree. */
  boolean hasCapacityFor(Operation request) {
    return getQuota(request).hasCapacityFor(request.getMerchant(), countBytes(request));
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
    getQuota(operation).addBytes(operation.getMerchant(), sign * countBytes(operation));
  }

  private FairQuota getQuota(Operation operation) {
    return quotasByAcquirer.computeIfAbsent(operation.getAcquirer(), _ -> new FairQuota(MAX_BYTES));
  }

  private static int countBytes(Operation operation) {
    return operation.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
  }
}
