package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.closeException;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutStatus;
import dev.lantern.payments.proto.PayoutTotals;
import dev.lantern.payments.proto.ReadPayoutTotals;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A payout run covers no charge that the acquirer's final report lacks. */
class UnsettledFundsTest {
  private SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
  private int runId;

  @ParameterizedTest
  @EnumSource(names = {"SALE", "CAPTURE"})
  void withholdsAMissingChargeUntilItsResubmissionSettles(OperationKind kind) {
    ModelTransaction omitted = settleWithoutOneCharge(kind);
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(cutRun()).isEqualTo(sumSettledAmounts(fixture));
    assertThat(readBalance(fixture).getPending()).isEqualTo(omitted.getAmount());
    assertThat(resolveException(fixture, getOpenException(), Action.RESUBMIT)).isEmpty();
    assertThat(cutRun()).isEqualTo(sumSettledAmounts(fixture));
    fixture.closeBatch();

    assertThat(omitted.isSettled()).isTrue();
    assertThat(cutRun()).isEqualTo(sumSettledAmounts(fixture));
    assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @EnumSource(names = {"MARK_APPROVED", "MARK_FAILED"})
  void paysAMissingChargeOnlyIfTheOperatorHasCollectedIt(Action action) {
    ModelTransaction omitted = settleWithoutOneCharge(OperationKind.SALE);
    SettlementException missing = getOpenException();
    closeException(fixture, missing);
    assertThat(cutRun()).isEqualTo(sumSettledAmounts(fixture));

    assertThat(resolveException(fixture, missing, action)).isEmpty();
    assertThat(resolveException(fixture, missing, action)).isEmpty();

    assertThat(readCoveredAmount()).isEqualTo(sumSettledAmounts(fixture));
    assertThat(cutRun())
        .isEqualTo(
            sumSettledAmounts(fixture)
                + (action == Action.MARK_APPROVED ? omitted.getAmount() : 0));
    assertThat(readBalance(fixture).getPending()).isZero();
    auditLedger(fixture);
  }

  @Test
  void withholdsAChargeThatSettledWithALowerAmount() {
    RecoveryScenarios.submitFollowUps(
        fixture, OperationKind.CAPTURE, fixture.createAuthorizations(5));
    fixture.runFor(Duration.ofSeconds(3));
    long amount = findApprovals(fixture, OperationKind.CAPTURE).getFirst().getAmount();
    findUnsettled(fixture).getFirst().setAmount(amount - 100);

    fixture.closeBatch();

    assertThat(cutRun()).isEqualTo(sumSettledAmounts(fixture) - (amount - 100));

    // A later report lists the line again, which raises the same exception.
    SettlementException mismatch = getOpenException();
    RecordDifferences.Builder differences =
        RecordDifferences.newBuilder()
            .addExceptions(mismatch.toBuilder().setBatchId(2).clearWithholdsFunds());
    fixture.callShard(
        References.getShard(mismatch.getTransaction().getReference()),
        SettlementCommand.newBuilder().setRecordDifferences(differences).build(),
        Empty.getDefaultInstance());
    assertThat(resolveException(fixture, mismatch, Action.MARK_APPROVED)).isEmpty();
    assertThat(readBalance(fixture).getPending()).isZero();
    auditLedger(fixture);
  }

  @Test
  void withholdsAChargeThatWasMissingBeforeTheUpgrade() {
    List<RollingUpgrade> upgrades = new ArrayList<>();
    fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            time -> List.of(AcquirerContract.B.createProfile(time, AcquirerContract.B.recovery)),
            cluster -> upgrades.add(new RollingUpgrade(cluster)));
    ModelTransaction omitted = settleWithoutOneCharge(OperationKind.SALE);
    assertThat(readBalance(fixture).getPending()).isZero();
    upgrades.getFirst().finishUpgrade();
    fixture.runFor(Duration.ofSeconds(60));

    assertThat(cutRun()).isEqualTo(sumSettledAmounts(fixture));
    assertThat(readBalance(fixture).getPending()).isEqualTo(omitted.getAmount());
    auditLedger(fixture);
  }

  private ModelTransaction settleWithoutOneCharge(OperationKind kind) {
    fixture.acquirer.approveAuthorizations();
    if (kind == OperationKind.SALE) {
      fixture.startPayments(5);
    } else {
      RecoveryScenarios.submitFollowUps(fixture, kind, fixture.createAuthorizations(5));
    }
    fixture.runFor(Duration.ofSeconds(3));
    ModelTransaction omitted = findUnsettled(fixture).getFirst();
    fixture.acquirer.getOmittedIds().add(omitted.getId());
    fixture.closeBatch();
    fixture.acquirer.getOmittedIds().clear();
    return omitted;
  }

  private SettlementException getOpenException() {
    return findOpenExceptions(fixture).stream()
        .filter(SettlementException::getWithholdsFunds)
        .findFirst()
        .orElseThrow();
  }

  /** Starts a run that posts no payout, and returns what it covers of merchant 1's funds. */
  private long cutRun() {
    PayoutCommand cut =
        PayoutCommand.newBuilder().setCut(PayoutRun.newBuilder().setId(++runId)).build();
    for (int shard = 1; shard <= fixture.cluster.getTopology().getPaymentShardCount(); shard++) {
      fixture.callShard(shard, cut, PayoutStatus.getDefaultInstance());
    }
    return readCoveredAmount();
  }

  private long readCoveredAmount() {
    ReadPayoutTotals query = ReadPayoutTotals.newBuilder().setRunId(runId).addMerchants(1).build();
    long amount = 0;
    for (int shard = 1; shard <= fixture.cluster.getTopology().getPaymentShardCount(); shard++) {
      amount +=
          fixture
              .callShard(shard, query, PayoutTotals.getDefaultInstance())
              .getTotalsList()
              .stream()
              .mapToLong(PayoutTotals.Total::getAmount)
              .sum();
    }
    return amount;
  }
}
