package dev.lantern.sandbox.verify;

import com.google.protobuf.Message;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.IoUtil;

/**
 * Checks the promises against the merchants' history, the acquirers' records and the ledger. It
 * uses no product code. On-disk hash joins bound the heap: history with ledger by idempotency key
 * and by PaymentIntent, and acquirer records with ledger by reference.
 */
public final class Verifier {
  private static final int MAX_THREAD_COUNT = 8;

  @FunctionalInterface
  private interface JoinedGroupChecker<M> {
    void checkGroup(String key, List<M> records, List<LedgerPayment> payments);
  }

  private Verifier() {}

  /** Needs about 500 bytes a payment in the temporary directory. */
  public static VerificationReport verify(VerificationInputs inputs)
      throws IOException, InterruptedException {
    Path spoolDirectory = Files.createTempDirectory("lantern-verify");
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      return runChecks(inputs, spoolDirectory, executor);
    } finally {
      IoUtil.delete(spoolDirectory.toFile(), true);
    }
  }

  private static VerificationReport runChecks(
      VerificationInputs inputs, Path directory, ExecutorService executor)
      throws IOException, InterruptedException {
    Findings findings = new Findings();
    FaultIntervals faults = new FaultIntervals(inputs.faults());
    FencingChecker fencing = new FencingChecker(faults, findings);
    OutageChecker outages = new OutageChecker(faults, findings);
    RefundChecker refunds = new RefundChecker(findings);
    ExceptionIndex exceptions = new ExceptionIndex();
    var history =
        new PartitionedSpool<>(
            directory.resolve("history"), Exchange.parser(), Verifier::getPaymentKey);
    var ledgerByKey =
        new PartitionedSpool<>(
            directory.resolve("ledger-by-key"),
            LedgerPayment.parser(),
            payment -> formatKey(payment.getMerchantId(), payment.getIdempotencyKey()));
    var ledgerByReference =
        createLedgerSpool(directory.resolve("by-reference"), LedgerPayment::getReference);
    var acquirerRecords =
        new PartitionedSpool<>(
            directory.resolve("acquirers"), AcquirerRecord.parser(), AcquirerRecord::getReference);
    var rejectedConfirmations =
        new PartitionedSpool<>(
            directory.resolve("confirmations"), Exchange.parser(), Exchange::getCheckoutId);
    var attemptsById = createLedgerSpool(directory.resolve("attempts"), LedgerPayment::getId);
    try (history;
        rejectedConfirmations;
        attemptsById;
        ledgerByKey;
        ledgerByReference;
        acquirerRecords) {
      runTasks(
          executor,
          List.of(
              createReadTask(
                  inputs.history(),
                  List.of(
                      fencing::addExchange,
                      outages::addExchange,
                      history::addRecord,
                      filterRecords(
                          CheckoutChecker::isRejectedConfirmation, rejectedConfirmations))),
              createReadTask(
                  inputs.ledger(),
                  List.of(
                      ledgerByKey::addRecord,
                      refunds::addPayment,
                      filterRecords(payment -> payment.getRevision() > 0, attemptsById),
                      payment -> listEntries(payment).forEach(ledgerByReference::addRecord))),
              createReadTask(
                  inputs.acquirerRecords(),
                  List.of(acquirerRecords::addRecord, refunds::addAcquirerRecord)),
              createReadTask(inputs.exceptions(), List.of(exceptions::addException))));
    }
    KeyChecker keys = new KeyChecker(faults, inputs.isSettled(), findings);
    ReferenceChecker references =
        new ReferenceChecker(faults, exceptions, refunds, inputs.isSettled(), findings);
    MoneyChecker money = new MoneyChecker(findings);
    SavedCardChecker cards = new SavedCardChecker(findings);
    runTasks(
        executor, createJoinTasks(history, ledgerByKey, List.of(keys::checkKey, cards::checkKey)));
    runTasks(
        executor,
        createJoinTasks(
            acquirerRecords,
            ledgerByReference,
            List.of(
                references::checkReference,
                cards::checkReference,
                (_, records, entries) -> money.addReference(records, entries))));
    JoinedGroupChecker<Exchange> checkouts = new CheckoutChecker(findings)::checkCheckout;
    runTasks(executor, createJoinTasks(rejectedConfirmations, attemptsById, List.of(checkouts)));
    fencing.finish();
    outages.finish();
    keys.finish();
    refunds.finish();
    if (inputs.payouts() != null) {
      money.finish(inputs.payouts());
    }
    return findings.createReport(inputs.payouts() != null);
  }

  private static PartitionedSpool<LedgerPayment> createLedgerSpool(
      Path directory, Function<LedgerPayment, String> keyFunction) throws IOException {
    return new PartitionedSpool<>(directory, LedgerPayment.parser(), keyFunction);
  }

  /** Returns the payment and its refunds' attempts, each of which has a reference of its own. */
  private static List<LedgerPayment> listEntries(LedgerPayment payment) {
    List<LedgerPayment> entries = new ArrayList<>(List.of(payment));
    for (LedgerPayment refund : payment.getRefundsList()) {
      LedgerPayment.Builder attempt =
          refund.toBuilder()
              .setMerchantId(payment.getMerchantId())
              .setAcquirer(payment.getAcquirer())
              .setCurrency(payment.getCurrency())
              .setIsRefund(true);
      entries.add(attempt.build());
      refund.getFailedReferencesList().stream()
          .filter(reference -> !reference.equals(refund.getReference()))
          .forEach(reference ->
              entries.add(attempt.setReference(reference).setOutcome("failed").build()));
    }
    return entries;
  }

  private static String getPaymentKey(Exchange exchange) {
    return formatKey(
        exchange.getMerchantId(),
        exchange.getPaymentKey().isEmpty()
            ? exchange.getIdempotencyKey()
            : exchange.getPaymentKey());
  }

  private static String formatKey(String merchantId, String idempotencyKey) {
    return "key " + idempotencyKey + " of " + merchantId;
  }

  private static <M extends Message> Consumer<M> filterRecords(
      Predicate<M> filter, PartitionedSpool<M> spool) {
    return record -> {
      if (filter.test(record)) {
        spool.addRecord(record);
      }
    };
  }

  private static <M> Callable<Void> createReadTask(
      RecordSource<M> source, List<Consumer<M>> consumers) {
    return () -> {
      source.readRecords(consumers.stream().reduce(Consumer::andThen).orElseThrow());
      return null;
    };
  }

  /** Returns a full outer join, one task for each partition. */
  private static <M extends Message> List<Callable<Void>> createJoinTasks(
      PartitionedSpool<M> spool,
      PartitionedSpool<LedgerPayment> ledger,
      List<JoinedGroupChecker<M>> checkers) {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < PartitionedSpool.PARTITION_COUNT; index++) {
      int partition = index;
      tasks.add(() -> {
        Map<String, List<M>> records = spool.takePartition(partition);
        Map<String, List<LedgerPayment>> payments = ledger.takePartition(partition);
        payments.keySet().forEach(key -> records.putIfAbsent(key, List.of()));
        for (JoinedGroupChecker<M> checker : checkers) {
          records.forEach((key, group) ->
              checker.checkGroup(key, group, payments.getOrDefault(key, List.of())));
        }
        return null;
      });
    }
    return tasks;
  }

  private static void runTasks(ExecutorService executor, List<Callable<Void>> tasks)
      throws IOException, InterruptedException {
    for (Future<Void> task : executor.invokeAll(tasks)) {
      try {
        task.get();
      } catch (ExecutionException e) {
        throw new IOException("Cannot check the records", e.getCause());
      }
    }
  }
}
