package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.merchants.proto.ReadMerchantChanges;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.payout.PayoutCoordinator;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.CarriedBalances;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.Posting;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No run pays to an account that has returned a payout, until the operator removes and sets it. */
final class ReturnedAccountTest {
  private static final String FIRST_PAYOUT_ID = "po_000001M1USD";
  private static final BankAccount CLOSED_ACCOUNT =
      BankAccount.newBuilder().setIban("DE89370400440532013000").setBic("COBADEFFXXX").build();
  private static final BankAccount OTHER_ACCOUNT =
      BankAccount.newBuilder().setIban("CH9300762011623852957").build();

  private final PayoutFixture fixture =
      new PayoutFixture(new ErasureSettings("10s", null, "28s", null));
  private final MerchantDirectory directory = new MerchantDirectory();
  private final PayoutCoordinator coordinator =
      new PayoutCoordinator(
          fixture, directory, this::refreshDirectory, fixture.returnedAccounts, true);
  private Runnable refreshHook = () -> {};
  private BankAccount firstDestination = BankAccount.getDefaultInstance();
  private int operationCount;
  private int lastRunId;

  @BeforeEach
  void createMerchant() {
    fixture.cluster.setFormatVersion(FormatVersions.FORMAT_4);
    MerchantCommand.Builder command = MerchantCommand.newBuilder();
    command.getCreateBuilder().setIsLastChunk(true).addMerchantsBuilder().setName("Shop");
    submitCommand(command);
    fixture.adjustBalance(1, "credit", 100);
  }

  @Test
  void keepsTheMarkWhateverElseAnImportChanges() {
    upgradeCluster();
    payAccount(CLOSED_ACCOUNT);
    returnFirstPayout();

    for (BankAccount account :
        List.of(
            CLOSED_ACCOUNT.toBuilder().clearBic().build(),
            CLOSED_ACCOUNT.toBuilder().setHolderName("SHOP").build(),
            CLOSED_ACCOUNT.toBuilder().setCurrency("usd").build())) {
      setAccount(account);
      assertThat(executeRun()).as("account=%s", account).isEmpty();
    }
  }

  @Test
  void keepsTheMarkOfAnAccountThatIsReplacedAndSetAgain() {
    upgradeCluster();
    payAccount(CLOSED_ACCOUNT);
    setAccount(OTHER_ACCOUNT);
    returnFirstPayout();
    setAccount(CLOSED_ACCOUNT);
    assertThat(executeRun()).isEmpty();

    setAccount(OTHER_ACCOUNT);
    assertThat(executeRun()).map(BankAccount::getIban).containsExactly(OTHER_ACCOUNT.getIban());
  }

  @Test
  void paysAnAccountThatWasRemovedAndSetAgain() {
    payAccount(CLOSED_ACCOUNT);
    upgradeCluster();
    returnFirstPayout();
    setAccount(BankAccount.getDefaultInstance());
    setAccount(CLOSED_ACCOUNT);
    returnFirstPayout();

    assertThat(executeRun()).map(BankAccount::getIban).containsExactly(CLOSED_ACCOUNT.getIban());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAMarkThatFormat4HasLost(boolean isUpgraded) {
    payAccount(CLOSED_ACCOUNT);
    returnFirstPayout();
    setAccount(CLOSED_ACCOUNT.toBuilder().clearBic().build());
    if (isUpgraded) {
      upgradeCluster();
    }
    assertThat(executeRun()).isEmpty();

    setAccount(CLOSED_ACCOUNT);
    assertThat(executeRun()).isEmpty();
  }

  @Test
  void carriesForwardAReturnThatCommitsDirectlyBeforeTheCut() {
    upgradeCluster();
    payAccount(CLOSED_ACCOUNT);
    refreshHook =
        () -> {
          refreshHook = () -> {};
          returnFirstPayout();
        };

    assertThat(executeRun()).isEmpty();
    assertThat(fixture.getAvailableAmount(1)).isEqualTo(100);
  }

  @Test
  void marksTheImplicitAccountOfASandbox() {
    upgradeCluster();
    firstDestination = executeRun().getFirst();
    returnFirstPayout();

    assertThat(executeRun()).isEmpty();
  }

  @Test
  void paysWithoutTheSegmentOfAnEarlierPayout() {
    payAccount(OTHER_ACCOUNT);
    upgradeCluster();
    makeSegmentsUnreachable();
    fixture.adjustBalance(1, "second credit", 100);

    assertThat(executeRun()).map(BankAccount::getIban).containsExactly(OTHER_ACCOUNT.getIban());
    assertThat(coordinator.readState().getLastRun().getHasRetainedReturns()).isTrue();
  }

  @Test
  void carriesForwardOnlyTheMerchantWhoseReturnIsUnreadable() {
    payAccount(CLOSED_ACCOUNT);
    returnFirstPayout();
    setAccount(CLOSED_ACCOUNT.toBuilder().clearBic().build());
    upgradeCluster();
    makeSegmentsUnreachable();
    MerchantCommand.Builder command = MerchantCommand.newBuilder();
    command.getCreateBuilder().setIsLastChunk(true).addMerchantsBuilder().setName("Second shop");
    submitCommand(command);
    fixture.adjustBalance(2, "credit", 100);

    CarriedBalances carried = coordinator.executeRun(PayoutRun.newBuilder().setId(2).build());

    assertThat(carried.getUnreadableReturnCount()).isEqualTo(1);
    assertThat(coordinator.readRun(2).getOrdersList())
        .map(PayoutOrder::getMerchant)
        .containsExactly(2);
    assertThat(coordinator.readState().getLastRun().getHasRetainedReturns()).isFalse();
  }

  /** Seals the records of merchant 1, and moves the leaders to a store that lacks the segments. */
  private void makeSegmentsUnreachable() {
    SimulatedShards cluster = fixture.cluster;
    for (int index = 0; index < 12; index++) {
      fixture.completeSale(PayoutFixture.MERCHANT_COUNT, 100);
    }
    cluster.sealRecords();
    TestShardGroup shard =
        cluster.shards.get(PayoutKeys.getShard(1, PayoutFixture.SHARD_COUNT) - 1);
    List<String> names = shard.listSegmentNames();
    assertThat(names).isNotEmpty();
    names.forEach(shard.getStorage("b-store").getSegmentFiles()::deleteFile);
    shard.restartFollower();
    cluster.changeLeaders("b-store", true);
  }

  private void upgradeCluster() {
    fixture.cluster.setFormatVersion(FormatVersions.FORMAT_5);
    fixture.cluster.runForSeconds(1);
  }

  private void payAccount(BankAccount account) {
    setAccount(account);
    firstDestination = executeRun().getFirst();
  }

  private void returnFirstPayout() {
    Posting.Builder payout = Posting.newBuilder().setSourceId(FIRST_PAYOUT_ID);
    payout.getPayoutBuilder().setDestination(firstDestination);
    fixture.returnedAccounts.markDestination(1, payout.build());
    PayoutCommand.Builder command = PayoutCommand.newBuilder();
    command.getPayoutReturnBuilder().setKey(PayoutKeys.parseId(FIRST_PAYOUT_ID).orElseThrow());
    fixture.submitCommand(1, command);
  }

  /** Returns the accounts that the next run pays. */
  private List<BankAccount> executeRun() {
    coordinator.executeRun(PayoutRun.newBuilder().setId(++lastRunId).build());
    return coordinator.readRun(lastRunId).getOrdersList().stream()
        .map(PayoutOrder::getDestination)
        .toList();
  }

  private void setAccount(BankAccount account) {
    MerchantCommand.Builder command = MerchantCommand.newBuilder();
    command.getChangeBillingBuilder().addMerchantsBuilder().setNumber(1).addBankAccounts(account);
    submitCommand(command);
  }

  private void submitCommand(MerchantCommand.Builder command) {
    ChunkResult result =
        fixture.cluster.callLeader(
            Topology.SYSTEM_SHARD,
            command.setOperationId("operation" + operationCount++).build(),
            ChunkResult.getDefaultInstance());
    assertThat(result.getMerchantsCount()).isEqualTo(1);
  }

  private void refreshDirectory() {
    directory.applyChanges(
        fixture.cluster.callLeader(
            Topology.SYSTEM_SHARD,
            ReadMerchantChanges.getDefaultInstance(),
            MerchantChanges.getDefaultInstance()));
    refreshHook.run();
  }
}
