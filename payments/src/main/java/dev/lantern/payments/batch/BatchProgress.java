package dev.lantern.payments.batch;

import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The status of one acquirer's batches at every payment shard. Shards are restored independently,
 * so any of them can be ahead of the others.
 *
 * @param statuses one for each shard, from shard 1
 */
public record BatchProgress(List<BatchStatus> statuses) {
  public BatchStatus getStatus(int shard) {
    return statuses.get(shard - 1);
  }

  /** Returns the oldest batch that any shard has not settled. */
  public long getBatchId() {
    return streamStates().mapToLong(BatchState::getBatchId).min().orElseThrow();
  }

  /** Returns the state of the oldest batch at a shard that has drained it, preferably the home. */
  public BatchState getState() {
    List<BatchState> states = streamUnsettled().map(BatchStatus::getState).toList();
    return states.stream()
        .filter(state -> state.getStage() == BatchStage.DRAINING)
        .findFirst()
        .or(() -> states.stream().filter(state -> state.getStage() != BatchStage.OPEN).findFirst())
        .orElse(states.getFirst());
  }

  /** Returns the highest batch that holds, or may hold, an operation. */
  public long getOpenBatchId() {
    return streamStates()
        .mapToLong(state -> state.getBatchId() + (state.getStage() == BatchStage.OPEN ? 0 : 1))
        .max()
        .orElseThrow();
  }

  /** Returns whether {@code shard} has settled the oldest batch. */
  public boolean hasSettled(int shard) {
    return getStatus(shard).getState().getBatchId() > getBatchId();
  }

  /** Returns the shards whose status satisfies {@code condition}. */
  public List<Integer> findShards(Predicate<BatchStatus> condition) {
    return IntStream.rangeClosed(1, statuses.size())
        .filter(shard -> condition.test(getStatus(shard)))
        .boxed()
        .toList();
  }

  public OptionalInt findSettledShard() {
    return IntStream.rangeClosed(1, statuses.size()).filter(this::hasSettled).findFirst();
  }

  /** Returns whether any shard that has not settled the oldest batch has it at {@code stage}. */
  public boolean isAnyShardAt(BatchStage stage) {
    return streamUnsettled().anyMatch(status -> status.getState().getStage() == stage);
  }

  public boolean isRecovered() {
    return streamUnsettled().anyMatch(status -> status.getState().getIsRecovered());
  }

  /** Returns whether any shard, even one that is ahead, has skipped the oldest batch. */
  public boolean isSkipped() {
    long batchId = getBatchId();
    return streamStates()
        .anyMatch(state ->
            state.getBatchId() == batchId
                ? state.getIsSkipped()
                : state.getBatchId() - state.getSkippedCount() <= batchId);
  }

  public boolean isSkippedEverywhere() {
    return streamUnsettled().allMatch(status -> status.getState().getIsSkipped());
  }

  /** Returns the ids of which any shard expects a delayed close, in ascending order. */
  public List<Long> getUnconfirmedIds() {
    return streamStates()
        .flatMap(state -> state.getUnconfirmedIdsList().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the time of the first batch's first operation, or {@code nowMs} if that is earlier. */
  public long getFirstOperationTimeMs(long nowMs) {
    return statuses.stream()
        .mapToLong(BatchStatus::getFirstOperationAtMs)
        .filter(timeMs -> timeMs != 0)
        .reduce(nowMs, Math::min);
  }

  public boolean isHeld() {
    return statuses.stream().anyMatch(BatchStatus::getIsHeld);
  }

  /** Returns whether the acquirer may hold lost transactions that have no exception yet. */
  public boolean hasUnsearchedGap() {
    return getSum(BatchStatus::getUnsearchedGapsCount) > 0;
  }

  public boolean hasGap() {
    return hasUnsearchedGap()
        || streamStates().anyMatch(state -> state.getSearchedGapEndsCount() > 0);
  }

  public long getOldestVoidAgeMs() {
    return getMaximum(BatchStatus::getOldestVoidAgeMs);
  }

  public long getMaximum(ToLongFunction<BatchStatus> field) {
    return statuses.stream().mapToLong(field).max().orElseThrow();
  }

  public long getSum(ToLongFunction<BatchStatus> field) {
    return statuses.stream().mapToLong(field).sum();
  }

  /** Returns the sum of {@code field} over the shards that have not settled the oldest batch. */
  public long getBatchSum(ToLongFunction<BatchStatus> field) {
    return streamUnsettled().mapToLong(field).sum();
  }

  /** Returns the time since the oldest unsettled batch's last intent at any shard. */
  public long getIdleMs() {
    return statuses.stream().mapToLong(BatchStatus::getIdleMs).min().orElseThrow();
  }

  /** Returns the ledger's totals of the oldest unsettled batch. */
  public List<BatchTotal> getTotals() {
    RunningTotals totals = new RunningTotals();
    streamUnsettled().forEach(status -> totals.addTotals(status.getTotalsList()));
    return totals.toList();
  }

  /** Returns the part of {@link #getTotals} whose captures are queued, if that was requested. */
  public List<BatchTotal> getQueuedTotals() {
    RunningTotals totals = new RunningTotals();
    streamUnsettled().forEach(status -> totals.addTotals(status.getQueuedTotalsList()));
    return totals.toList();
  }

  private Stream<BatchState> streamStates() {
    return statuses.stream().map(BatchStatus::getState);
  }

  private Stream<BatchStatus> streamUnsettled() {
    long batchId = getBatchId();
    return statuses.stream().filter(status -> status.getState().getBatchId() == batchId);
  }
}
