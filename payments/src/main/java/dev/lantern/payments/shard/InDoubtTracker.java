package dev.lantern.payments.shard;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RelayedIntents;
import dev.lantern.payments.proto.ShardStatistics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides which pending operations are in doubt (P3), for one term. Being in doubt is not
 * journaled: a new leader derives it again from the intent's epoch and age, so a leader change
 * within an epoch puts nothing in doubt.
 */
final class InDoubtTracker {
  private static final int MAX_RELAYED_INTENT_COUNT = 4_096;

  private final OperationTable operations;
  private final long epoch;
  private final long overdueNanos;
  private final Consumer<OpenOperation> resolver;
  private final SequencedSet<OpenOperation> inDoubt = new LinkedHashSet<>();
  private final Set<String> acquirersInDoubt = new HashSet<>();

  InDoubtTracker(
      OperationTable operations, long epoch, long overdueNanos, Consumer<OpenOperation> resolver) {
    this.operations = operations;
    this.epoch = epoch;
    this.overdueNanos = overdueNanos;
    this.resolver = resolver;
  }

  boolean isInDoubt(long reference) {
    OpenOperation open = operations.findOpenOperation(reference);
    return open != null && (isFromEarlierEpoch(open) || inDoubt.contains(open));
  }

  /** Can stay true until the sweep that follows the last decision. */
  boolean hasOperationsInDoubt(String acquirer) {
    return acquirersInDoubt.contains(acquirer);
  }

  void markInDoubt(OpenOperation open) {
    if (inDoubt.add(open)) {
      acquirersInDoubt.add(open.getIntent().getAcquirer());
      resolver.accept(open);
    }
  }

  /** Hands over the operations that are overdue or from an earlier epoch. */
  void sweepOperations(long nowNanos) {
    if (inDoubt.removeIf(OpenOperation::isDecided)) {
      acquirersInDoubt.clear();
      inDoubt.forEach(open -> acquirersInDoubt.add(open.getIntent().getAcquirer()));
    }
    List<OpenOperation> dueOperations = new ArrayList<>();
    for (OpenOperation open : operations.getOpenOperations()) {
      if (!isFromEarlierEpoch(open) && nowNanos - open.getAppliedNanos() < overdueNanos) {
        break;
      }
      dueOperations.add(open);
    }
    dueOperations.forEach(this::markInDoubt);
  }

  /** Lists the newest, because a relay can prove nothing about old ones (A4). */
  RelayedIntents listRelayedIntents(long relayId) {
    RelayedIntents.Builder intents = RelayedIntents.newBuilder();
    inDoubt.reversed().stream()
        .filter(open -> !open.isDecided() && open.getIntent().getRelayId() == relayId)
        .limit(MAX_RELAYED_INTENT_COUNT)
        .forEach(open -> intents.addReferences(open.getIntent().getReference()));
    return intents.build();
  }

  ShardStatistics getStatistics() {
    ShardStatistics.Builder statistics =
        ShardStatistics.newBuilder()
            .setOperationCount(operations.getOperationCount())
            .setOpenCount(
                operations.getOpenOperations().size()
                    + (long) operations.getDeferredOperations().getOperations().size());
    for (OpenOperation open : inDoubt) {
      if (!open.isDecided()) {
        Operation intent = open.getIntent();
        statistics.setInDoubtCount(statistics.getInDoubtCount() + 1);
        statistics.putInDoubtByAcquirer(
            intent.getAcquirer(),
            statistics.getInDoubtByAcquirerOrDefault(intent.getAcquirer(), 0) + 1);
      }
    }
    return statistics.build();
  }

  private boolean isFromEarlierEpoch(OpenOperation open) {
    return open.getIntent().getIntentEpoch() < epoch;
  }
}
