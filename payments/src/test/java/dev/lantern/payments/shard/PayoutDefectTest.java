package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.OperationException;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.payout.PayoutCoordinator;
import dev.lantern.payments.payout.PayoutProcedure;
import dev.lantern.payments.payout.PayoutProcedure.OpeningBalances;
import dev.lantern.payments.proto.Adjustment;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutRun;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The open bugs of payout runs. */
final class PayoutDefectTest {
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

  private final PayoutFixture fixture = new PayoutFixture();

  @Test
  @ExpectedToFail(
      value = "F120: a run pays the whole balance in ISO 4217 minor units",
      withExceptions = MultipleFailuresError.class)
  void transfersOnlyWholeForints() {
    Adjustment.Builder credit =
        Adjustment.newBuilder().setMerchant(1).setKey("credit").setCurrency("huf");
    fixture.submitCommand(1, PayoutCommand.newBuilder().setAdjustment(credit.setAmount(1_261_329)));

    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).hasSize(1);
    assertAll(() -> assertThat(fixture.listTransfers(1)).containsExactly(1_261_300L));
  }

  @Test
  @ExpectedToFail(
      value = "F126: the file of an unpublished run includes its returned payouts",
      withExceptions = MultipleFailuresError.class)
  void transfersAPayoutOnceIfItIsReturnedBeforeItsFileExists() {
    fixture.adjustBalance(1, "credit", 100);
    fixture
        .createCoordinator()
        .executeRun(
            PayoutRun.newBuilder().setId(1).setDirectoryId(fixture.createDirectoryId()).build());
    assertThat(fixture.getAvailableAmount(1)).isZero();
    PayoutCommand.Builder command = PayoutCommand.newBuilder();
    command.getPayoutReturnBuilder().setKey(PayoutKeys.parseId("po_000001M1USD").orElseThrow());
    fixture.submitCommand(1, command);

    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).isNotEmpty();
    assertAll(() -> assertThat(fixture.listTransfers(1)).containsExactly(100L));
  }

  @Test
  @ExpectedToFail(
      value = "F147: the schedule trusts the creation time of the last run",
      withExceptions = MultipleFailuresError.class)
  void paysOrWarnsAfterARunFromAClockThatWasAhead() {
    payBalances(fixture.createCoordinator(), 365 * DAY_MS);
    assertThat(fixture.publishedRuns).hasSize(1);
    fixture.adjustBalance(1, "credit", 100);
    fixture.messages.clear();

    payBalances(fixture.createCoordinator(), DAY_MS);

    assertAll(() ->
        assertThat(fixture.listTransfers(1).size() + fixture.messages.size())
            .as("transfers and warnings")
            .isPositive());
  }

  @Test
  @ExpectedToFail(
      value = "F122: nothing detects a run that the cluster and the directory both lack",
      withExceptions = MultipleFailuresError.class)
  void paysNoRunTwiceAfterARestoreWithAnOutdatedDirectory() {
    fixture.payBalances();
    fixture.adjustBalance(1, "credit", 100);
    Runnable restore = archiveShards();
    fixture.payBalances();
    assertThat(fixture.listTransfers(1)).containsExactly(100L);
    restore.run();
    fixture.records.remove(2);

    payAfterRestore(fixture.createCoordinator());

    assertAll(() -> assertThat(fixture.listTransfers(1)).containsExactly(100L));
  }

  @Test
  @ExpectedToFail(
      value = "F165: a replayed cut covers everything that has settled by then",
      withExceptions = MultipleFailuresError.class)
  void listsTheOriginalTransactionsOfAReplayedPayout() {
    long firstReference = fixture.completeSale(1, 1_000).getReference();
    fixture.startSecondBatch();
    fixture.completeSale(1, 2_000);
    Runnable restore = archiveShards();
    for (long batchId = 1; batchId <= 2; batchId++) {
      fixture.settleBatch(batchId);
      fixture.payBalances();
    }
    assertThat(fixture.listPaidOperations(1, 1))
        .map(Operation::getReference)
        .containsExactly(firstReference);
    restore.run();
    fixture.settleBatch(1);
    fixture.settleBatch(2);

    fixture.payBalances();

    assertThat(fixture.getAvailableAmount(1)).isZero();
    assertAll(() ->
        assertThat(fixture.listPaidOperations(1, 1))
            .map(Operation::getReference)
            .containsExactly(firstReference));
  }

  @Test
  @ExpectedToFail(
      value = "recreated-merchant: a replay debits a merchant number that no longer exists",
      withExceptions = MultipleFailuresError.class)
  void paysAMerchantOnceThatARestoreHasLost() {
    int lostNumber = 1;
    int newNumber = 2;
    Runnable restore = archiveShards();
    fixture.adjustBalance(lostNumber, "sales", 500);
    payBalances(createCoordinator(lostNumber), DAY_MS);
    assertThat(fixture.listTransfers(lostNumber)).containsExactly(500L);
    restore.run();
    // The operator creates the merchant again, and adopts its sales.
    fixture.adjustBalance(newNumber, "sales", 500);

    payAfterRestore(createCoordinator(newNumber));

    assertAll(() -> assertThat(fixture.listTransfers(newNumber)).isEmpty());
  }

  /** Returns a coordinator whose directory has only the merchant {@code number}. */
  private PayoutCoordinator createCoordinator(int number) {
    BankAccount account = BankAccount.newBuilder().setIban("DE89370400440532013000").build();
    MerchantChanges.Builder changes = MerchantChanges.newBuilder();
    changes.addBillingSettingsBuilder().addDebtorAccounts(account);
    changes.addMerchantsBuilder().setNumber(number).getBillingBuilder().addBankAccounts(account);
    MerchantDirectory directory = new MerchantDirectory();
    directory.applyChanges(changes.build());
    return new PayoutCoordinator(fixture, directory, () -> {}, fixture.returnedAccounts, false);
  }

  /** The first command after a restore starts no run. A refusal is a correct result. */
  private void payAfterRestore(PayoutCoordinator coordinator) {
    try {
      payBalances(coordinator, 2 * DAY_MS);
      payBalances(coordinator, 2 * DAY_MS);
    } catch (OperationException e) {
      fixture.messages.add(e.toString());
    }
  }

  private void payBalances(PayoutCoordinator coordinator, long nowMs) {
    var options = new PayoutProcedure.Options(nowMs, nowMs, nowMs, OpeningBalances.UNKNOWN, false);
    new PayoutProcedure(coordinator, fixture, options, fixture.messages::add).payBalances();
  }

  /** Returns an action that restores the journals to their current length. */
  private Runnable archiveShards() {
    SimulatedShards cluster = fixture.cluster;
    List<Integer> entryCounts = cluster.shards.stream().map(TestShardGroup::getEntryCount).toList();
    return () -> {
      cluster.recoveryId++;
      for (int index = 0; index < entryCounts.size(); index++) {
        cluster.shards.get(index).restoreJournal(entryCounts.get(index));
      }
      cluster.publishView();
      cluster.runForSeconds(1);
    };
  }
}
