package dev.lantern.payments.shard;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.ClusterAcquirer;
import dev.lantern.replication.proto.ClusterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Finds, on the leader, the acquirers that the shard still needs: those with a pending operation,
 * an unsettled approval, a void, an open exception or a capturable payment. It examines only
 * acquirers that get no new payments, so normally it reads nothing.
 */
final class AcquirerUsageTracker {
  private static final int MAX_READS_PER_CALL = 256;

  private enum Usage {
    NEEDED,
    UNNEEDED,
    UNKNOWN
  }

  private final AppliedState state;
  private final Proposer proposer;
  private final RecordGuard guard;
  private final Map<Integer, AcquirerUsage> usageByShard;
  private final Set<String> routedAcquirers;

  /** The acquirer has no capturable payment before this sequence number, and will have none. */
  private final Map<String, Long> firstSequencesByAcquirer = new HashMap<>();

  /** By retiring acquirer, the proposal count up to which operations for it were admitted. */
  private final Map<String, Long> fencesByAcquirer = new TreeMap<>();

  AcquirerUsageTracker(
      AppliedState state, PaymentShard.Environment environment, Proposer proposer) {
    this.proposer = proposer;
    this.guard = new RecordGuard(environment.erasure().recordErrors());
    this.usageByShard = environment.usageByShard();
    this.state = state;
    this.routedAcquirers =
        environment.acquirers().stream()
            .filter(profile -> profile.weight() > 0)
            .map(AcquirerProfile::name)
            .collect(Collectors.toSet());
  }

  void stop() {
    usageByShard.remove(state.getShard());
  }

  /** Does a bounded amount of reading. The usage is withdrawn while more calls are necessary. */
  void publishUsage(ClusterView view) {
    AcquirerUsage.Builder needed =
        AcquirerUsage.newBuilder().addAllFencedAcquirers(updateFences(view));
    for (String acquirer : state.getSettlement().getKnownAcquirers()) {
      Usage usage = hasWork(acquirer) ? Usage.NEEDED : findCapturablePayment(acquirer);
      if (usage == Usage.UNKNOWN) {
        usageByShard.remove(state.getShard());
        return;
      }
      if (usage == Usage.NEEDED) {
        needed.addAcquirers(acquirer);
      }
    }
    usageByShard.put(state.getShard(), needed.build());
  }

  /** Returns the retiring acquirers for which no operation can be uncommitted. */
  private List<String> updateFences(ClusterView view) {
    List<String> retiringAcquirers =
        view.getSettings().getAcquirersList().stream()
            .filter(ClusterAcquirer::getIsRetiring)
            .map(entry -> entry.getIdentity().getName())
            .toList();
    fencesByAcquirer.keySet().retainAll(retiringAcquirers);
    retiringAcquirers.forEach(
        name -> fencesByAcquirer.putIfAbsent(name, proposer.getProposedCount()));
    return fencesByAcquirer.entrySet().stream()
        .filter(fence -> fence.getValue() <= proposer.getAppliedCount())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean hasWork(String acquirer) {
    return routedAcquirers.contains(acquirer)
        || state.getSettlement().hasUnfinishedWork(acquirer)
        || state.getDeferredOperations().containsAcquirer(acquirer)
        || state.getOpenOperations().stream()
            .anyMatch(open -> open.getIntent().getAcquirer().equals(acquirer));
  }

  /** The acquirer has no pending authorization, so a later one has a higher sequence number. */
  private Usage findCapturablePayment(String acquirer) {
    List<Long> sequences = new ArrayList<>();
    state
        .getStorage()
        .scanEntries(
            TableKeys.UNCAPTURED.createKey(firstSequencesByAcquirer.getOrDefault(acquirer, 0L)),
            TableKeys.UNCAPTURED.createKey(Long.MAX_VALUE),
            false,
            (key, _) -> {
              sequences.add(TableKeys.getNumber(key));
              return sequences.size() < MAX_READS_PER_CALL;
            });
    for (long sequence : sequences) {
      firstSequencesByAcquirer.put(acquirer, sequence);
      long reference = References.createReference(state.getShard(), sequence);
      Operation payment = state.findOperation(reference);
      if (payment == null) {
        // No request can capture it.
        guard.reportError(new MissingRecordException(reference));
      } else if (payment.getAcquirer().equals(acquirer)) {
        return Usage.NEEDED;
      }
    }
    if (sequences.size() == MAX_READS_PER_CALL) {
      return Usage.UNKNOWN;
    }
    firstSequencesByAcquirer.put(acquirer, state.getNextSequence());
    return Usage.UNNEEDED;
  }
}
