package dev.lantern.gateway.admin.settlement;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.closing.Reconciliation;
import dev.lantern.payments.closing.Reconciliation.Difference;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.settlement.proto.Verdicts;
import dev.lantern.replication.gateway.Lease;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A report-only reconciliation with one acquirer, which advances as fast as the client reads. */
final class ReconciliationStream {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(25);

  /** {@code readNextPage} is null after the last page. */
  private record Page(List<Difference> differences, @Nullable Runnable readNextPage) {}

  private final GatewayPorts ports;
  private final AcquirerSession session;

  private final Set<Long> writtenIds = new HashSet<>();

  /** Used only on the loop. */
  private Consumer<Page> waitingReader = page -> {};

  private ReconciliationStream(GatewayPorts ports, AcquirerSession session) {
    this.ports = ports;
    this.session = session;
  }

  /**
   * Writes one JSON line for each open transaction that the ledger does not confirm, and for each
   * other one that it lacks and that no operator has dealt with.
   */
  static void writeDifferences(
      GatewayPorts ports, List<AcquirerProfile> profiles, OutputStream body) throws IOException {
    long epoch = ports.lease().getValidEpoch();
    if (epoch == Lease.NO_EPOCH) {
      throw new AdminException(HTTP_UNAVAILABLE, "This gateway holds no lease");
    }
    for (AcquirerProfile profile : profiles) {
      AcquirerSession session = new AcquirerSession(ports, profile, epoch);
      try {
        ReconciliationStream stream = new ReconciliationStream(ports, session);
        if (profile.settlement().reportKind() != ReportKind.NONE) {
          stream.writeListedDifferences(body);
        }
        stream.writeUnlistedExceptions(body);
      } finally {
        ports.scheduler().execute(session::close);
      }
    }
  }

  private void writeListedDifferences(OutputStream body) throws IOException {
    Runnable nextStep = this::startPass;
    while (nextStep != null) {
      Page page = awaitPage(nextStep);
      for (Difference difference : page.differences()) {
        writtenIds.add(difference.transaction().getTransactionId());
        writeLine(body, difference, 0);
      }
      body.flush();
      nextStep = page.readNextPage();
    }
  }

  /** These are in closed batches, or at an acquirer without a list. */
  private void writeUnlistedExceptions(OutputStream body) throws IOException {
    SettlementReader reader = new SettlementReader(ports);
    for (int shard = 1; shard <= reader.getShardCount(); shard++) {
      ListExceptions.Builder request = ListExceptions.newBuilder();
      do {
        ExceptionPage page =
            reader.callShard(shard, request.build(), ExceptionPage.getDefaultInstance());
        writeExceptions(
            body,
            reader,
            shard,
            page.getExceptionsList().stream().filter(this::isUnlisted).toList());
        request.setCursor(page.getNextCursor());
      } while (!request.getCursor().isEmpty());
    }
  }

  private boolean isUnlisted(SettlementException exception) {
    ExceptionKey key = exception.getKey();
    return key.getKind() == ExceptionKind.UNRECORDED_TRANSACTION
        && key.getAcquirer().equals(session.getProfile().name())
        && !writtenIds.contains(key.getSubject());
  }

  private void writeExceptions(
      OutputStream body, SettlementReader reader, int shard, List<SettlementException> exceptions)
      throws IOException {
    if (exceptions.isEmpty()) {
      return;
    }
    var check = CheckTransactions.newBuilder().setAcquirer(session.getProfile().name());
    exceptions.forEach(exception -> check.addTransactions(exception.getTransaction()));
    Verdicts verdicts = reader.callShard(shard, check.build(), Verdicts.getDefaultInstance());
    for (int index = 0; index < exceptions.size(); index++) {
      writeLine(
          body,
          new Difference(check.getTransactions(index), verdicts.getVerdicts(index)),
          exceptions.get(index).getBatchId());
    }
    body.flush();
  }

  private void writeLine(OutputStream body, Difference difference, long batchId)
      throws IOException {
    String acquirer = session.getProfile().name();
    body.write(
        Json.MAPPER.writeValueAsBytes(
            SettlementViews.toView(
                acquirer, difference, batchId, readRefundReference(difference))));
    body.write('\n');
  }

  /** Returns the merchant's refund of which the transaction is a further attempt, or 0. */
  private long readRefundReference(Difference difference) {
    AcquirerTransaction line = difference.transaction();
    if (!Transactions.isRefund(line) || difference.verdict() == Verdict.UNKNOWN_REFERENCE) {
      return 0;
    }
    OperationPage page =
        new SettlementReader(ports)
            .callShard(
                References.getShard(line.getReference()),
                ReadOperations.newBuilder().addReferences(line.getReference()).build(),
                OperationPage.getDefaultInstance());
    return page.getViewsCount() == 0 ? 0 : page.getViews(0).getOperation().getParentReference();
  }

  private void startPass() {
    Reconciliation.reportDifferences(
        session,
        (differences, readNextPage) -> waitingReader.accept(new Page(differences, readNextPage)),
        () -> waitingReader.accept(new Page(List.of(), null)));
  }

  private Page awaitPage(Runnable step) {
    return LoopCalls.awaitResult(
        ports.scheduler(),
        PAGE_TIMEOUT,
        onPage -> {
          waitingReader = onPage;
          step.run();
        });
  }
}
