package dev.lantern.payments.payout;

import dev.lantern.common.OperationException;
import dev.lantern.payments.proto.CarriedBalances;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutState;
import dev.lantern.payments.proto.RunRecord;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One execution of {@code lantern payout run} (S9). The bank can have only those runs whose records
 * are in the output directory, so those records decide what a restored cluster has already paid.
 */
public final class PayoutProcedure {
  /** What the operator has done about the balances of an earlier release. */
  public enum OpeningBalances {
    UNKNOWN,
    PAID,
    UNPAID
  }

  /**
   * The times and the choices of the operator.
   *
   * @param dueAtMs no run starts if one has started at or after this time
   * @param acceptsNewDirectory the operator states that no record is missing from the directory
   */
  public record Options(
      long nowMs,
      long dueAtMs,
      long executionAtMs,
      OpeningBalances openingBalances,
      boolean acceptsNewDirectory) {}

  private final PayoutCluster cluster;
  private final PayoutFiles files;
  private final Options options;
  private final Consumer<String> progress;

  public PayoutProcedure(
      PayoutCluster cluster, PayoutFiles files, Options options, Consumer<String> progress) {
    this.cluster = cluster;
    this.files = files;
    this.options = options;
    this.progress = progress;
  }

  /** Finishes and publishes an interrupted run, and then a new one if that is due. */
  public void payBalances() {
    PayoutState state = cluster.readState();
    if (state.getIsHeld()) {
      throw new OperationException(
          "No payout is made during a recovery hold. Review the gap, and release the hold");
    }
    state = replayLostRuns(state);
    requireDirectory(state);
    boolean followsRecovery = state.getUnreviewedRecoveryId() != 0;
    if (followsRecovery) {
      cluster.confirmReview(state.getUnreviewedRecoveryId());
    }
    PayoutRun lastRun = state.getLastRun();
    if (lastRun.getId() > state.getFinishedRunId()) {
      progress.accept("Resuming the interrupted run " + lastRun.getId());
      executeRun(lastRun);
    } else if (lastRun.getId() != 0) {
      finishPublication(lastRun, state.getIsPublished());
    }
    if (followsRecovery) {
      progress.accept(
          "No new run starts, because the balances may lack debits that the recovery has lost."
              + " Repeat the command when its refunds, disputes and adjustments are booked again");
      return;
    }
    if (lastRun.getId() == 0 || lastRun.getCreatedAtMs() < options.dueAtMs()) {
      executeRun(createRun(state));
    }
  }

  private PayoutState replayLostRuns(PayoutState state) {
    int expectedId = state.getFinishedRunId() + 1;
    for (int runId : files.listRunIds()) {
      if (runId == state.getFinishedRunId() && state.getUnreviewedRecoveryId() != 0) {
        requireSamePayouts(files.readRecord(runId));
      }
      if (runId < expectedId) {
        continue;
      }
      if (runId > expectedId && !options.acceptsNewDirectory()) {
        throw createDirectoryError("The cluster and the directory both lack run " + expectedId);
      }
      progress.accept("Entering run " + runId + " again, which a recovery has lost");
      RunRecord record = files.readRecord(runId);
      cluster.replayRun(record.toBuilder().setRecoveryId(state.getRecoveryId()).build());
      requireSamePayouts(record);
      expectedId = runId + 1;
    }
    PayoutState replayed = cluster.readState();
    if (replayed.getRecoveryId() != state.getRecoveryId()) {
      throw new OperationException("A recovery has interrupted the run. Repeat the command");
    }
    return replayed;
  }

  private void requireSamePayouts(RunRecord record) {
    int runId = record.getRun().getId();
    if (!Set.copyOf(cluster.readRun(runId).getOrdersList())
        .equals(Set.copyOf(record.getOrdersList()))) {
      throw new OperationException(
          "The ledger's payouts of run " + runId + " differ from the directory's record");
    }
  }

  private void requireDirectory(PayoutState state) {
    if (options.acceptsNewDirectory()) {
      return;
    }
    if (state.getLastRun().getId() != 0 && !isOwnRun(state.getLastRun())) {
      throw createDirectoryError(
          "Run " + state.getLastRun().getId() + " was written to another output directory");
    }
    if (state.getUnreviewedRecoveryId() != 0 && files.findDirectoryId().isEmpty()) {
      throw createDirectoryError(
          "A recovery may have lost payouts, and this output directory has never been used");
    }
  }

  private static OperationException createDirectoryError(String cause) {
    return new OperationException(
        cause
            + ". Use the directory of the earlier runs, because its records prevent a second"
            + " payment. If there were none, or it is lost, add --new-directory");
  }

  private boolean isOwnRun(PayoutRun run) {
    return files.findDirectoryId().equals(Optional.of(run.getDirectoryId()));
  }

  private void finishPublication(PayoutRun run, boolean isPublished) {
    int runId = run.getId();
    if (!files.listRunIds().contains(runId)) {
      if (isPublished || !isOwnRun(run)) {
        progress.accept(
            ("This directory is new or an outdated copy, and lacks run %d. If the bank lacks it"
                    + " too, use 'lantern payout export %d'")
                .formatted(runId, runId));
        return;
      }
      files.publishRun(cluster.readRun(runId));
    }
    if (!isPublished) {
      cluster.markPublished(runId);
    }
  }

  private PayoutRun createRun(PayoutState state) {
    boolean isFirst = state.getLastRun().getId() == 0;
    if (isFirst
        && state.getHasEarlierPostings()
        && options.openingBalances() == OpeningBalances.UNKNOWN) {
      throw new OperationException(
          "The balances include payments of an earlier release, which you may have paid out by other"
              + " means. Run 'lantern payout run' once with '--opening-balances paid' to book every"
              + " available balance as paid, or with '--opening-balances unpaid' to pay it");
    }
    return PayoutRun.newBuilder()
        .setId(state.getLastRun().getId() + 1)
        .setCreatedAtMs(options.nowMs())
        .setExecutionAtMs(options.executionAtMs())
        .setDirectoryId(files.createDirectoryId())
        .setIsExternal(isFirst && options.openingBalances() == OpeningBalances.PAID)
        .build();
  }

  private void executeRun(PayoutRun run) {
    CarriedBalances carried = cluster.executeRun(run);
    RunRecord record = cluster.readRun(run.getId());
    if (!record.getRun().getDirectoryId().equals(run.getDirectoryId())) {
      throw new OperationException(
          "Another output directory has started run " + run.getId() + " at the same time");
    }
    files.publishRun(record);
    cluster.markPublished(run.getId());
    reportCarried(carried.getNegativeCount(), "that are negative");
    reportCarried(carried.getDisabledCount(), "of disabled merchants");
    reportCarried(carried.getWithoutBankAccountCount(), "of merchants without a bank account");
    reportCarried(
        carried.getReturnedAccountCount(), "of merchants whose bank account returned a payout");
    reportCarried(
        carried.getUnreadableReturnCount(),
        "of merchants whose returned payouts could not be read; check cold storage");
    reportCarried(
        carried.getWithoutDebtorAccountCount(),
        "in currencies that 'lantern payout set-account' has given no account");
  }

  private void reportCarried(int count, String cause) {
    if (count > 0) {
      progress.accept("Carried forward " + count + " balances " + cause);
    }
  }
}
