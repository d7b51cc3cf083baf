package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.LeaderContext;
import dev.lantern.payments.resolution.proto.CaptureEntry;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.replication.cluster.ClusterFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps uncollected charges from payouts and refunds where no final report does, during one term
 * (S9). It searches before a batch settles without its report, and once in the settled batches.
 */
final class UncollectedCharges {
  private static final int CAPTURES_PER_STEP = 200;
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long FORMAT_POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record BatchKey(String acquirer, long batchId) {}

  private final LeaderContext context;
  private final SettlementTables tables;

  /** The latest request to settle each batch whose search is running. */
  private final Map<BatchKey, Runnable> settlementsByBatch = new HashMap<>();

  private boolean isStopped;

  UncollectedCharges(LeaderContext context, SettlementTables tables) {
    this.context = context;
    this.tables = tables;
    scheduleStep(FORMAT_POLL_PERIOD_NANOS, this::searchSettledBatches);
  }

  /**
   * Runs {@code proposeSettlement} once every sale of the batch of {@code step} has a report line
   * or a confirmed capture, is withheld, or has moved to the next batch.
   */
  void prepareSettlement(BatchCommand step, Runnable proposeSettlement) {
    BatchKey key = new BatchKey(step.getAcquirer(), step.getBatchId());

    if (ChargeEvidence.isReportMatched(step.getSettle())
        || !context.profiles().isHostCapture(key.acquirer())) {
      proposeSettlement.run();
    } else if (settlementsByBatch.put(key, proposeSettlement) == null) {
      new Search(
              key.acquirer(),
              (exceptions, onApplied) -> recordDifferences(key.batchId(), exceptions, onApplied),
              () -> Objects.requireNonNull(settlementsByBatch.remove(key)).run())
          .searchCaptures(0);
    }
  }

  /**
   * Returns whether the deferred {@code refund} waits for its charge. It gets an exception, unless
   * it waits only for a capture that its host has not refused.
   */
  boolean holdRefund(Operation refund) {
    String acquirer = refund.getAcquirer();
    if (!new ChargeEvidence(tables, acquirer).blocksRefund(refund)) {
      return false;
    }

    CaptureEntry capture = tables.getCaptures().findEntry(acquirer, refund.getPaymentReference());
    ExceptionKey key =
        Transactions.createKey(acquirer, ExceptionKind.REFUND_UNRESOLVED, refund.getReference());
    if ((capture == null || capture.getIsRefused())
        && hasFormat5()
        && tables.getExceptions().findException(key) == null) {
      SettlementException.Builder exception =
          SettlementException.newBuilder()
              .setKey(key)
              .setTransaction(Transactions.toTransaction(refund));
      proposeCommands(
          List.of(SettlementCommand.newBuilder().setRecordException(exception).build()), () -> {});
    }
    return true;
  }

  void stop() {
    isStopped = true;
  }

  private void recordDifferences(
      long batchId, List<SettlementException> exceptions, Runnable onApplied) {
    RecordDifferences.Builder differences = RecordDifferences.newBuilder();
    exceptions.stream()
        .filter(exception -> exception.getKey().getKind() == ExceptionKind.MISSING_FROM_REPORT)
        .filter(exception -> exception.getBatchId() == batchId)
        .forEach(differences::addExceptions);

    proposeCommands(
        differences.getExceptionsCount() == 0
            ? List.of()
            : List.of(SettlementCommand.newBuilder().setRecordDifferences(differences).build()),
        onApplied);
  }

  /** Before format 5, a batch could release funds that its acquirer had not collected. */
  private void searchSettledBatches() {
    if (!hasFormat5()) {
      scheduleStep(FORMAT_POLL_PERIOD_NANOS, this::searchSettledBatches);
      return;
    }

    for (String acquirer : tables.getKnownAcquirers()) {
      ShardBatches batches = tables.getBatches(acquirer);
      if (!batches.listSettledBatches(Long.MAX_VALUE, Integer.MAX_VALUE).stream()
          .allMatch(ChargeEvidence::isReportMatched)) {
        Search search =
            new Search(
                acquirer,
                (exceptions, onApplied) ->
                    recordExceptions(batches.getOldestBatchId(), exceptions, onApplied),
                () -> {});
        scheduleStep(0, () -> search.searchCaptures(0));
      }
    }
  }

  /** Each exception withholds the funds of its charge, unless a payout run has covered them. */
  private void recordExceptions(
      long endBatchId, List<SettlementException> exceptions, Runnable onApplied) {
    proposeCommands(
        exceptions.stream()
            .filter(exception -> exception.getBatchId() < endBatchId)
            .map(exception -> SettlementCommand.newBuilder().setRecordException(exception).build())
            .toList(),
        onApplied);
  }

  private void proposeCommands(List<SettlementCommand> commands, Runnable onApplied) {
    if (commands.isEmpty()) {
      onApplied.run();
    }
    for (int index = 0; index < commands.size(); index++) {
      context
          .leader()
          .proposeCommand(
              commands.get(index).toByteString(),
              index == commands.size() - 1 ? onApplied : () -> {});
    }
  }

  private boolean hasFormat5() {
    return ClusterFormat.hasFormat5(context.leader().getLeadership().getClusterView());
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    context
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              if (!isStopped) {
                step.run();
              }
            });
  }

  /**
   * Finds the exceptions that the charges of one acquirer lack, in bounded steps. The queue is
   * copied first, because a capture that fails meanwhile moves from there to the exceptions.
   */
  private final class Search {
    private final ChargeEvidence evidence;
    private final List<CaptureEntry> captures;
    private final BiConsumer<List<SettlementException>, Runnable> recorder;
    private final Runnable onEnd;

    private Search(
        String acquirer, BiConsumer<List<SettlementException>, Runnable> recorder, Runnable onEnd) {
      this.evidence = new ChargeEvidence(tables, acquirer);
      this.captures = List.copyOf(tables.getCaptures().getEntries(acquirer));
      this.recorder = recorder;
      this.onEnd = onEnd;
    }

    private void searchCaptures(int startIndex) {
      int endIndex = Math.min(captures.size(), startIndex + CAPTURES_PER_STEP);

      finishStep(
          captures.subList(startIndex, endIndex).stream()
              .flatMap(entry -> Stream.ofNullable(evidence.describeUnprovenSale(entry.getSale()))),
          endIndex < captures.size()
              ? () -> searchCaptures(endIndex)
              : () -> searchExceptions(ByteString.EMPTY));
    }

    private void searchExceptions(ByteString cursor) {
      ExceptionPage page = tables.getExceptions().readStoredPage(cursor);
      ByteString nextCursor = page.getNextCursor();

      finishStep(
          page.getExceptionsList().stream()
              .filter(exception -> exception.getKey().getAcquirer().equals(evidence.acquirer()))
              .flatMap(exception -> Stream.ofNullable(deriveException(exception))),
          nextCursor.isEmpty() ? onEnd : () -> searchExceptions(nextCursor));
    }

    private @Nullable SettlementException deriveException(SettlementException exception) {
      if (ChargeEvidence.isFailedCapture(exception)) {
        return evidence.describeUnprovenSale(exception.getTransaction());
      }
      return exception.getKey().getKind() == ExceptionKind.UNEXPECTED_IN_REPORT
          ? evidence.describeAmountMismatch(exception.getKey().getSubject())
          : null;
    }

    private void finishStep(Stream<SettlementException> exceptions, Runnable nextStep) {
      recorder.accept(exceptions.toList(), () -> scheduleStep(STEP_DELAY_NANOS, nextStep));
    }
  }
}
