package dev.lantern.simulation;

import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs each settlement schedule with hosts of both sale kinds, and sums what the hosts' own records
 * show (journal/authorize-then-capture.md). Schedules with a restore are left out.
 */
final class SaleKindComparison implements Simulator.ScheduleRunner {

  private final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();

  @Override
  public Schedule.Result runSchedule(long seed, Consumer<String> trace) {
    List<SettlementSchedule> schedules =
        Stream.of(SaleKind.SINGLE_MESSAGE, SaleKind.AUTHORIZE_THEN_CAPTURE)
            .map(kind -> new SettlementSchedule(seed, Set.of(), kind, trace))
            .toList();
    List<Schedule.Result> results = schedules.stream().map(SettlementSchedule::run).toList();
    if (!schedules.getFirst().hasRestore()) {
      schedules.forEach(schedule ->
          schedule.getAcquirers().forEach(host -> countRecords(host, schedule.getAnswers())));
    }
    return results.getLast();
  }

  @Override
  public String formatFigures() {
    return counts.entrySet().stream().map(count -> count + "\n").collect(Collectors.joining());
  }

  private void countRecords(ModelAcquirer host, List<Operation> answers) {
    addCount(host, "item_calls", host.countItemCalls());
    Map<Long, Operation> salesByReference = new HashMap<>();
    for (Operation answer : answers) {
      if (answer.getKind() == OperationKind.SALE
          && host.hasName(answer.getAcquirer())
          && answer.getOutcome() != Outcome.PENDING) {
        salesByReference.put(answer.getReference(), answer);
      }
    }
    addCount(host, "sales", salesByReference.size());
    for (ModelTransaction transaction : host.getTransactions()) {
      if (salesByReference.get(transaction.getReference()) instanceof Operation sale
          && (transaction.isLive() || transaction.isReversed())) {
        addCount(host, classifyTransaction(host, transaction, sale), 1);
      }
    }
  }

  private static String classifyTransaction(
      ModelAcquirer host, ModelTransaction transaction, Operation sale) {
    if (sale.getOutcome() != Outcome.APPROVED
        || sale.getDecision().getTransactionId() != transaction.getId()) {
      if (transaction.isSettled()) {
        return "strays_settled";
      }
      return transaction.isLive() ? "strays_left_as_holds" : "strays_voided";
    }
    if (!transaction.isSettled()) {
      return host.hasPermanentFailureAbout(transaction.getReference())
          ? "approvals_refused_permanently"
          : "approvals_unsettled";
    }
    long cutoffMs =
        new CutoffSchedule(host.getProfile()).getNextCutoffMs(transaction.getReceivedAtMs());
    return transaction.getSettledAtMs() - cutoffMs > TimeUnit.HOURS.toMillis(1)
        ? "approvals_settled_late"
        : "approvals_settled";
  }

  private void addCount(ModelAcquirer host, String name, long count) {
    counts
        .computeIfAbsent(
            host.getProfile().settlement().saleKind() + " " + name, _ -> new LongAdder())
        .add(count);
  }
}
