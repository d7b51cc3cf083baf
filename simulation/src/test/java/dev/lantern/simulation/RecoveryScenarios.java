package dev.lantern.simulation;

import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.SettlementFixture.SentCall;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Steps and measurements that the tests of recovery share. */
final class RecoveryScenarios {
  private RecoveryScenarios() {}

  /** Returns the fixture of the lowest seed whose topology satisfies {@code isSuitable}. */
  static SettlementFixture createFixture(
      AcquirerContract contract, Duration timeToCutoff, Predicate<Topology> isSuitable) {
    for (long seed = 1; ; seed++) {
      SettlementFixture fixture = new SettlementFixture(contract, seed, timeToCutoff);
      if (isSuitable.test(fixture.cluster.getTopology())) {
        return fixture;
      }
    }
  }

  /** Keeps the list from deciding operations in doubt, until 5 s after the first void is sent. */
  static void rejectListUntilVoids(SettlementFixture fixture) {
    runAfterFirstVoid(fixture, LostHistoryTest.rejectCalls(fixture, KindCase.LIST_TRANSACTIONS));
  }

  private static void runAfterFirstVoid(SettlementFixture fixture, Runnable task) {
    fixture.world.schedule(
        Duration.ofSeconds(5).toNanos(),
        fixture.getSentCalls(KindCase.REVERSE).isEmpty()
            ? () -> runAfterFirstVoid(fixture, task)
            : task);
  }

  static void runPastCutoff(SettlementFixture fixture) {
    fixture.runUntilMs(fixture.cutoffMs);
    fixture.acquirer.runCutoff();
    fixture.runFor(Duration.ofMinutes(2));
  }

  /** Returns the approved ones of {@code count} authorizations. */
  static List<Operation> createAuthorizations(SettlementFixture fixture, int count) {
    List<Operation> authorizations = List.of();
    for (int remainingCount = count; remainingCount > 0; remainingCount -= 5_000) {
      authorizations = fixture.createAuthorizations(Math.min(remainingCount, 5_000));
    }
    return authorizations;
  }

  /** Submits one follow-up of {@code kind} for each of {@code payments}, 2,000 a second. */
  static void submitFollowUps(
      SettlementFixture fixture, OperationKind kind, List<Operation> payments) {
    for (int index = 0; index < payments.size(); index++) {
      fixture.submitOperation(
          Operation.newBuilder()
              .setKind(kind)
              .setPaymentReference(payments.get(index).getReference()));
      if (index % 2_000 == 1_999) {
        fixture.runFor(Duration.ofSeconds(1));
      }
    }
  }

  static Operation.Builder createRefundRequest(Operation sale, long amount) {
    return Operation.newBuilder()
        .setKind(OperationKind.REFUND)
        .setPaymentReference(sale.getReference())
        .setAmount(amount);
  }

  static List<Operation> findApprovals(SettlementFixture fixture, OperationKind kind) {
    return fixture.cluster.getPaymentChecker().getFinalOperations().stream()
        .filter(operation -> operation.getKind() == kind)
        .filter(operation -> operation.getOutcome() == Outcome.APPROVED)
        .toList();
  }

  /** Counts the settled sales that no merchant was told are approved. */
  /** Only reconciliation can find the copies whose responses are lost. */
  static void createDuplicatedSales(SettlementFixture fixture) {
    fixture.acquirer.setMode(Mode.DUPLICATE_REQUESTS);
    fixture.startPayments(100);
    fixture.runFor(Duration.ofMillis(700));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);
  }

  static long countSettledStrays(SettlementFixture fixture) {
    Set<Long> approvedIds =
        findApprovals(fixture, OperationKind.SALE).stream()
            .map(operation -> operation.getDecision().getTransactionId())
            .collect(Collectors.toSet());
    return fixture.acquirer.getTransactions().stream()
        .filter(transaction -> transaction.getKind() == TransactionKind.TRANSACTION_KIND_SALE)
        .filter(ModelTransaction::isSettled)
        .filter(transaction -> !approvedIds.contains(transaction.getId()))
        .count();
  }

  static long countMostCallsInASecond(List<SentCall> calls) {
    return IntStream.range(0, calls.size())
        .mapToLong(first ->
            calls.subList(first, calls.size()).stream()
                .takeWhile(call -> call.timeMs() < calls.get(first).timeMs() + 1_000)
                .count())
        .max()
        .orElse(0);
  }
}
