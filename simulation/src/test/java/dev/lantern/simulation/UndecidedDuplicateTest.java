package dev.lantern.simulation;

import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.OutcomeReporter;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A duplicated operation is decided after the close's first pass over a host's list, while a
 * backlog of inquiries keeps other operations open until the cutoff.
 */
class UndecidedDuplicateTest {
  private static final Duration TIME_TO_DRAIN = Duration.ofSeconds(20);
  private static final int BACKLOG_COUNT = 600;

  enum DecisionPath {
    LIST,
    LATE_RESPONSE
  }

  /** A {@code gapLineCount} of 100 spans pages of the list, and one of 3,600 spans ranges. */
  @ParameterizedTest
  @CsvSource({
    "D, TRANSACTION_ID, SALE, LIST, 100",
    "D, TRANSACTION_ID, REFUND, LIST, 100",
    "D, TRANSACTION_ID, SALE, LATE_RESPONSE, 100",
    "E, REFERENCE, SALE, LIST, 100",
    "E, REFERENCE, REFUND, LATE_RESPONSE, 100",
    "D, TRANSACTION_ID, SALE, LIST, 3600"
  })
  void settlesOnlyTheApprovedCopy(
      AcquirerContract contract,
      ReversalKey reversalKey,
      OperationKind kind,
      DecisionPath path,
      int gapLineCount) {
    SettlementFixture fixture =
        new SettlementFixture(
            contract,
            new Recovery(1, 2, 0, reversalKey, 0, false),
            1,
            TIME_TO_DRAIN.plusMillis(AcquirerContract.DRAIN_MARGIN_MS));
    List<ModelTransaction> copies = createCopiesBehindBacklog(fixture, kind, gapLineCount);
    long reference = copies.getFirst().getReference();
    // A line with another amount decides nothing, so the operation stays open during the pass.
    long amount = copies.getFirst().getAmount();
    copies.forEach(copy -> copy.setAmount(amount + 1));
    fixture.runUntilMs(fixture.cutoffMs - 30_000);
    assertThat(copies).hasSize(3).allMatch(ModelTransaction::isLive);
    boolean hasReadRanges =
        fixture.getSentCalls(KindCase.LIST_TRANSACTIONS).stream()
            .anyMatch(sent -> sent.call().getListTransactions().getEndCursor() > 0);
    assertThat(hasReadRanges).isEqualTo(gapLineCount > 100);

    copies.forEach(copy -> copy.setAmount(amount));
    if (path == DecisionPath.LATE_RESPONSE) {
      AcquirerResult.Builder approval = AcquirerResult.newBuilder().setStatus(Status.APPROVED);
      reportResult(fixture, reference, approval.setTransactionId(copies.getLast().getId()));
    }
    fixture.runUntilMs(fixture.cutoffMs);
    assertThat(fixture.readProgress().getBatchSum(BatchStatus::getOpenCount)).isPositive();
    fixture.acquirer.runCutoff();

    // An unknown result changes nothing, and is answered with the committed decision.
    OutcomeResponse response = reportResult(fixture, reference, AcquirerResult.newBuilder());
    assertThat(response.getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(copies)
        .filteredOn(ModelTransaction::isSettled)
        .map(ModelTransaction::getId)
        .containsExactly(response.getDecision().getTransactionId());
  }

  /** Returns the copies of an operation in doubt: the original, and two on a later page. */
  private static List<ModelTransaction> createCopiesBehindBacklog(
      SettlementFixture fixture, OperationKind kind, int gapLineCount) {
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(BACKLOG_COUNT + 1);
    fixture.runFor(Duration.ofSeconds(3));
    List<Operation> sales = findApprovals(fixture, OperationKind.SALE);
    Runnable endCut = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    sendOperations(fixture, kind, sales.subList(0, BACKLOG_COUNT));
    endCut.run();

    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    sendOperations(fixture, kind, List.of(sales.getLast()));
    long reference = fixture.acquirer.getTransactions().getLast().getReference();
    KindCase callKind = kind == OperationKind.SALE ? KindCase.AUTHORIZE : KindCase.REFUND;
    AcquirerCall call = fixture.getSentCalls(callKind).getLast().call();
    fixture.startPayments(gapLineCount);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);
    SettlementScenarios.sendUnrecordedCall(fixture, call.toBuilder());
    SettlementScenarios.sendUnrecordedCall(fixture, call.toBuilder());
    return fixture.acquirer.getTransactions().stream()
        .filter(transaction -> transaction.getReference() == reference)
        .toList();
  }

  /** Sends a refund of each of {@code sales}, or as many new sales. */
  private static void sendOperations(
      SettlementFixture fixture, OperationKind kind, List<Operation> sales) {
    if (kind == OperationKind.SALE) {
      sales.forEach(_ -> fixture.submitPayment());
    } else {
      RecoveryScenarios.submitFollowUps(fixture, kind, sales);
    }
    fixture.runFor(Duration.ofMillis(500));
  }

  private static OutcomeResponse reportResult(
      SettlementFixture fixture, long reference, AcquirerResult.Builder result) {
    return fixture.callShard(
        References.getShard(reference),
        OutcomeReporter.createReport(reference, result.build()),
        OutcomeResponse.getDefaultInstance());
  }
}
