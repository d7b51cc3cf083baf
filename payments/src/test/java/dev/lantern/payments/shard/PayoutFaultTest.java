package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.PayoutFixture.MERCHANT_COUNT;
import static dev.lantern.payments.shard.PayoutFixture.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.payments.payout.PayoutCoordinator;
import dev.lantern.payments.payout.PayoutProcedure.OpeningBalances;
import dev.lantern.payments.proto.PayoutRun;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Interrupts payout runs at every step, and compares what the bank pays with what was settled. */
final class PayoutFaultTest {
  /** Each merchant has two sales of 1,000 in each of two batches, less a fee of 59 for each. */
  private static final long EARNED_AMOUNT = 4 * 941;

  enum Fault {
    COMMAND_CRASH,
    TAKEOVER_THAT_KEEPS_PROPOSALS,
    TAKEOVER_THAT_LOSES_PROPOSALS,
    CONCURRENT_COORDINATOR,
    RESTORE_OF_ALL_RUNS,
    RESTORE_OF_RANDOM_PREFIXES
  }

  private static final class CommandCrash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Two runs, with a settlement between them. */
  private static final class Trial {
    private final PayoutFixture fixture = new PayoutFixture();
    private final SimulatedShards cluster = fixture.cluster;
    private final List<Integer> archivedEntryCounts;
    private int stepCount;

    private Trial() {
      addSales();
      fixture.startSecondBatch();
      addSales();
      fixture.settleBatch(1);
      archivedEntryCounts = cluster.shards.stream().map(TestShardGroup::getEntryCount).toList();
    }

    private void addSales() {
      for (int index = 0; index < 2 * MERCHANT_COUNT; index++) {
        fixture.completeSale(1 + index % MERCHANT_COUNT, 1_000);
      }
    }

    /** Returns whether the runs have a step with {@code faultIndex}. */
    private boolean runWithFault(Fault fault, int faultIndex) {
      fixture.stepHook =
          () -> {
            if (stepCount++ == faultIndex) {
              injectFault(fault, faultIndex);
            }
          };
      try {
        fixture.payBalances();
        fixture.settleBatch(2);
        fixture.payBalances();
      } catch (CommandCrash _) {
        cluster.runForSeconds(1);
      }
      fixture.stepHook = () -> {};
      return stepCount > faultIndex;
    }

    private void injectFault(Fault fault, int seed) {
      switch (fault) {
        case COMMAND_CRASH -> throw new CommandCrash();
        case TAKEOVER_THAT_KEEPS_PROPOSALS -> cluster.takeOver("b-store", true);
        case TAKEOVER_THAT_LOSES_PROPOSALS -> cluster.takeOver("b-store", false);
        case CONCURRENT_COORDINATOR -> {
          PayoutCoordinator other = fixture.createCoordinator();
          other.executeRun(other.readState().getLastRun());
        }
        case RESTORE_OF_ALL_RUNS, RESTORE_OF_RANDOM_PREFIXES -> {
          Random random = new Random(seed);
          restoreShards(
              count -> fault == Fault.RESTORE_OF_ALL_RUNS ? 0 : random.nextInt(count + 1));
          throw new CommandCrash();
        }
      }
    }

    /** {@code keptCount} maps the number of a shard's entries since the first run to those kept. */
    private void restoreShards(IntUnaryOperator keptCount) {
      cluster.recoveryId++;
      for (int index = 0; index < SHARD_COUNT; index++) {
        TestShardGroup shard = cluster.shards.get(index);
        int archivedCount = archivedEntryCounts.get(index);
        shard.restoreJournal(
            archivedCount + keptCount.applyAsInt(shard.getEntryCount() - archivedCount));
      }
      cluster.publishView();
      cluster.runForSeconds(1);
    }

    private void assertPaidOnce(String description) {
      fixture.settleBatch(2);
      // A directory that has never been used cannot show that no run is lost.
      fixture.payBalances(OpeningBalances.UNKNOWN, fixture.directoryId.isEmpty());
      // The first command after a recovery starts no run.
      if (cluster.recoveryId != 0) {
        fixture.payBalances(OpeningBalances.UNKNOWN, fixture.directoryId.isEmpty());
      }
      for (int merchant = 1; merchant <= MERCHANT_COUNT; merchant++) {
        assertThat(fixture.listTransfers(merchant).stream().mapToLong(Long::longValue).sum())
            .as(description)
            .isEqualTo(EARNED_AMOUNT);
        assertThat(fixture.getAvailableAmount(merchant)).as(description).isZero();
      }
      assertThat(fixture.publishedRuns).map(run -> run.getRun().getId()).doesNotHaveDuplicates();
      fixture.assertLedgerIsIntact();
    }
  }

  @ParameterizedTest
  @EnumSource
  void paysEachBalanceOnceAfterAFaultAtAnyStep(Fault fault) {
    int faultIndex = 0;
    for (boolean hasStep = true; hasStep; faultIndex++) {
      Trial trial = new Trial();
      hasStep = trial.runWithFault(fault, faultIndex);
      trial.assertPaidOnce("faultIndex=" + faultIndex);
    }
    assertThat(faultIndex).isGreaterThan(100);
  }

  @Test
  void paysEachBalanceOnceIfTheReplayIsInterruptedAtAnyStep() {
    boolean hasStep = true;
    for (int faultIndex = 0; hasStep; faultIndex++) {
      Trial trial = new Trial();
      trial.runWithFault(Fault.COMMAND_CRASH, Integer.MAX_VALUE);
      trial.restoreShards(_ -> 0);
      trial.runWithFault(Fault.RESTORE_OF_RANDOM_PREFIXES, trial.stepCount + faultIndex);
      hasStep = trial.fixture.records.size() == 2;
      trial.assertPaidOnce("faultIndex=" + faultIndex);
    }
  }

  @Test
  void refusesAnEmptyDirectoryAfterARestore() {
    Trial trial = new Trial();
    trial.fixture.payBalances();
    trial.restoreShards(_ -> 0);
    trial.fixture.records.clear();
    trial.fixture.directoryId = Optional.empty();

    assertThatThrownBy(trial.fixture::payBalances).hasMessageContaining("never been used");
    assertThatThrownBy(() ->
            trial.fixture.createCoordinator().executeRun(PayoutRun.newBuilder().setId(1).build()))
        .hasMessageContaining("A recovery");
    assertThat(trial.fixture.publishedRuns).hasSize(1);
  }

  @Test
  void refusesAnotherDirectoryUntilTheOperatorAcceptsIt() {
    Trial trial = new Trial();
    trial.fixture.payBalances();
    trial.fixture.records.clear();
    trial.fixture.directoryId = Optional.empty();

    assertThatThrownBy(trial.fixture::payBalances).hasMessageContaining("another output directory");
    trial.fixture.payBalances(OpeningBalances.UNKNOWN, true);
    trial.assertPaidOnce("new directory");
  }

  @Test
  void writesNoFileAgainIntoAnOutdatedCopyOfTheDirectory() {
    Trial trial = new Trial();
    trial.fixture.payBalances();
    trial.fixture.settleBatch(2);
    trial.fixture.payBalances();
    trial.fixture.records.remove(2);

    trial.assertPaidOnce("outdated directory");
    assertThat(trial.fixture.messages).anyMatch(message -> message.contains("outdated"));
  }

  @Test
  void paysNothingAfterARestoreBeforeALostDebitIsBookedAgain() {
    Trial trial = new Trial();
    trial.fixture.adjustBalance(1, "debit", -500);
    trial.fixture.payBalances();
    trial.restoreShards(_ -> 0);

    trial.fixture.payBalances();
    trial.fixture.adjustBalance(1, "debit", -500);
    trial.fixture.payBalances();

    assertThat(trial.fixture.listTransfers(1)).containsExactly(2 * 941 - 500L);
    assertThat(trial.fixture.getAvailableAmount(1)).isZero();
  }

  @Test
  void refusesARunDuringARecoveryHold() {
    Trial trial = new Trial();
    trial.cluster.isRecoveryHold = true;

    assertThatThrownBy(trial.fixture::payBalances).hasMessageContaining("recovery hold");
  }
}
