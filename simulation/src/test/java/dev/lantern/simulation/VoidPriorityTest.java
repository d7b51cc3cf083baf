package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.AcquirerContract.DRAIN_MARGIN_MS;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.createAuthorizations;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voids that prevent a wrong charge, while other work competes for the acquirer's limits. */
class VoidPriorityTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 30_000})
  void voidsFailedSalesBeforeTheCutoffBehindABacklogOfCaptures(int authorizationCount) {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.D, 1, Duration.ofMinutes(17));
    List<Operation> authorizations = createAuthorizations(fixture, authorizationCount);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(40);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.DOWN);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runUntilMs(fixture.cutoffMs - DRAIN_MARGIN_MS - 60_000);
    fixture.acquirer.setMode(Mode.NORMAL);

    runPastCutoff(fixture);

    assertThat(fixture.readOutcomes()).filteredOn(Outcome.VOIDED::equals).hasSize(40);
    assertThat(countSettledStrays(fixture)).isZero();
    assertThat(RecoveryScenarios.findApprovals(fixture, OperationKind.CAPTURE))
        .hasSameSizeAs(authorizations);
  }

  @Test
  void voidsSalesInDoubtBeforeTheCutoffBehindABacklogOfAuthorizationsInDoubt() {
    SettlementFixture fixture = createSalesBehindAuthorizationsInDoubt();
    RecoveryScenarios.rejectListUntilVoids(fixture);

    fixture.runUntilMs(fixture.cutoffMs);
    fixture.acquirer.runCutoff();

    assertThat(countSettledStrays(fixture)).isZero();
    assertThat(fixture.getSentCalls(REVERSE))
        .extracting(sent -> sent.call().getReverse().getOriginalKind())
        .contains(TransactionKind.TRANSACTION_KIND_SALE);
  }

  @Test
  void approvesListedSalesBehindABacklogOfAuthorizationsInDoubt() {
    SettlementFixture fixture = createSalesBehindAuthorizationsInDoubt();

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
    assertThat(RecoveryScenarios.findApprovals(fixture, OperationKind.SALE)).isNotEmpty();
  }

  private static SettlementFixture createSalesBehindAuthorizationsInDoubt() {
    Recovery recovery = new Recovery(2, 10, 1_000, ReversalKey.REFERENCE, 0, false);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, recovery, 1, Duration.ofSeconds(330));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    createAuthorizations(fixture, 660);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);
    return fixture;
  }

  @Test
  void voidsOneShardsSalesBeforeAnotherShardsCancellations() {
    SettlementFixture fixture =
        RecoveryScenarios.createFixture(
            AcquirerContract.E,
            Duration.ofHours(12),
            topology -> topology.getPaymentShardCount() == 2);
    List<Operation> authorizations =
        createAuthorizations(fixture, 3_000).stream()
            .filter(payment -> References.getShard(payment.getReference()) == 1)
            .toList();
    submitFollowUps(fixture, OperationKind.CANCEL, authorizations);
    fixture.runFor(Duration.ofSeconds(1));
    fixture.acquirer.setMode(Mode.DUPLICATE_REQUESTS);
    fixture.startPayments(600);
    fixture.runFor(Duration.ofSeconds(3));
    int earlierCount = fixture.getSentCalls(REVERSE).size();

    fixture.runFor(Duration.ofMinutes(1));

    List<TransactionKind> kinds =
        fixture.getSentCalls(REVERSE).stream()
            .skip(earlierCount)
            .map(sent -> sent.call().getReverse().getOriginalKind())
            .toList();
    assertThat(kinds.subList(0, kinds.lastIndexOf(TransactionKind.TRANSACTION_KIND_SALE)))
        .hasSizeGreaterThan(300)
        .filteredOn(TransactionKind.TRANSACTION_KIND_AUTHORIZATION::equals)
        .hasSizeLessThan(10);
    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isZero();
  }

  @Test
  void releasesHoldsWhileManyCancellationsAreRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    List<Operation> authorizations = createAuthorizations(fixture, 1_500);
    List<Operation> refused = authorizations.subList(20, authorizations.size());
    refused.forEach(payment ->
        fixture.acquirer.getIrreversibleIds().add(payment.getDecision().getTransactionId()));
    submitFollowUps(fixture, OperationKind.CANCEL, refused);
    fixture.runFor(Duration.ofMinutes(3));

    submitFollowUps(fixture, OperationKind.CANCEL, authorizations.subList(0, 20));
    fixture.runFor(Duration.ofSeconds(3));

    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isEqualTo(refused.size());
  }
}
