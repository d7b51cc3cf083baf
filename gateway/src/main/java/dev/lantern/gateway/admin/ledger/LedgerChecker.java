package dev.lantern.gateway.admin.ledger;

import com.google.protobuf.Message;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminException;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.AccountBalances;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.CheckOptions;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.CheckResult;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.ShardCheck;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditScope;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.StartAudit;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;

/** One check: every in-sync store audits each shard at one journal index, and all must agree. */
final class LedgerChecker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** How long a store may be silent, or show no trace of the audit, before that is a violation. */
  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(10);

  /** About 20 s of reading, which is all that an interrupted check loses in a shard. */
  private static final long RECORDS_PER_AUDIT = 1 << 21;

  /** The replicas' reports of one audit, by node. */
  private record AuditResult(Map<String, AuditReport> reports, List<String> violations) {
    AuditReport getFirstReport() {
      return reports.values().stream().findFirst().orElse(AuditReport.getDefaultInstance());
    }
  }

  private final ShardCalls calls;
  private final CheckOptions options;
  private final Map<String, AccountBalances> balances = new ConcurrentSkipListMap<>();
  private volatile boolean isCancelled;

  LedgerChecker(ShardCalls calls, CheckOptions options) {
    this.calls = calls;
    this.options = options;
  }

  /** With one shard at a time, only one loop of each store does the extra work. */
  CheckResult checkLedger() {
    List<ShardCheck> shards =
        calls.getShards().stream()
            .gather(Gatherers.mapConcurrent(options.parallelShardCount(), this::checkShard))
            .toList();
    return new CheckResult(shards, List.copyOf(balances.values()));
  }

  void cancelCheck() {
    isCancelled = true;
  }

  /** Runs audits until one fails or none remains, and commits the checkpoint of each. */
  private ShardCheck checkShard(int shard) {
    StartAudit.Builder request =
        StartAudit.newBuilder().setFromTimeMs(options.fromMs()).setToTimeMs(options.toMs());
    AuditScope.Builder scope = request.getScopeBuilder();
    if (!options.isFull()) {
      scope.setFirstSequence(Long.MAX_VALUE).setMaxRecordCount(RECORDS_PER_AUDIT);
    }
    long endSequence = Long.MAX_VALUE;
    long readRecordCount = 0;
    boolean coversBothSites = true;
    while (true) {
      request.setAuditId(ThreadLocalRandom.current().nextLong());
      AuditStarted started = callLeader(shard, request.build());
      if (started.getPeriodEndSequence() > 0) {
        endSequence = started.getPeriodEndSequence();
      }
      AuditResult result = collectReports(shard, request.getAuditId(), started.getNodesList());
      AuditReport report = result.getFirstReport();
      readRecordCount += report.getReadRecordCount();
      coversBothSites &= calls.coversBothSites(result.reports().keySet());
      boolean hasPassed = result.violations().isEmpty();
      if (hasPassed && report.hasCheckpoint()) {
        callLeader(shard, report.getCheckpoint());
      }
      if (!hasPassed || report.getNextSequence() == 0 || report.getNextSequence() >= endSequence) {
        report.getBalancesList().forEach(this::addBalances);
        return new ShardCheck(
            shard,
            report.getJournalIndex(),
            report.getRecordCount(),
            // Release 0.3.0 reads every record, and reports no such count.
            report.hasCheckpoint() || report.getNextSequence() > 0
                ? readRecordCount
                : report.getRecordCount(),
            List.copyOf(result.reports().keySet()),
            coversBothSites,
            result.violations());
      }
      request.clearFromTimeMs().clearToTimeMs();
      scope.setFirstSequence(report.getNextSequence());
    }
  }

  private AuditStarted callLeader(int shard, Message request) {
    requireNotCancelled();
    return ShardCalls.requireResponse(
        shard,
        calls.callLeader(
            shard, request, AuditStarted.getDefaultInstance(), ShardCalls.LEADER_TIMEOUT));
  }

  private void requireNotCancelled() {
    if (isCancelled) {
      throw new AdminException(
          HttpURLConnection.HTTP_CONFLICT, "A later ledger check has replaced this one");
    }
  }

  private AuditResult collectReports(int shard, long auditId, List<String> nodes) {
    List<String> violations = new ArrayList<>();
    Map<String, AuditReport> reports = new TreeMap<>();
    for (String node : nodes) {
      awaitReport(node, shard, auditId)
          .ifPresentOrElse(
              report -> reports.put(node, report),
              () -> violations.add(node + " did not finish the audit; run the check again"));
    }
    reports.forEach((node, report) ->
        report.getViolationsList().forEach(text -> violations.add(node + ": " + text)));
    if (reports.values().stream().map(LedgerChecker::describeState).distinct().count() > 1
        || reports.values().stream().map(AuditReport::getCheckpoint).distinct().count() > 1) {
      reports.forEach((node, report) ->
          violations.add("replicas differ: " + node + " has " + describeState(report)));
    }
    return new AuditResult(reports, violations);
  }

  private Optional<AuditReport> awaitReport(String node, int shard, long auditId) {
    GetAuditReport request = GetAuditReport.newBuilder().setAuditId(auditId).build();
    AuditReport notStarted = AuditReport.getDefaultInstance();
    long progressNanos = System.nanoTime();
    while (System.nanoTime() - progressNanos < REPLICA_TIMEOUT.toNanos()) {
      requireNotCancelled();
      AuditReport report = calls.callReplica(node, shard, request, notStarted).orElse(notStarted);
      if (report.getStatus() == AuditReport.Status.FINISHED) {
        return Optional.of(report);
      }
      if (report.getStatus() == AuditReport.Status.RUNNING) {
        progressNanos = System.nanoTime();
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new OperationException("The ledger check was interrupted", e);
      }
    }
    return Optional.empty();
  }

  private static String describeState(AuditReport report) {
    return "journal_index=%d record_count=%d digest=%s"
        .formatted(
            report.getJournalIndex(),
            report.getRecordCount(),
            HexFormat.of().formatHex(report.getDigest().toByteArray()));
  }

  private void addBalances(AcquirerBalances book) {
    balances.merge(
        book.getAcquirer() + " " + book.getCurrency(),
        new AccountBalances(
            book.getAcquirer(),
            book.getCurrency(),
            book.getReceivable(),
            book.getCash(),
            book.getFees(),
            book.getMerchantPayable(),
            book.getMerchantFees(),
            book.getAdjustments()),
        (sum, part) ->
            new AccountBalances(
                sum.acquirer(),
                sum.currency(),
                sum.receivable() + part.receivable(),
                sum.cash() + part.cash(),
                sum.fees() + part.fees(),
                sum.merchantPayable() + part.merchantPayable(),
                sum.merchantFees() + part.merchantFees(),
                sum.adjustments() + part.adjustments()));
  }
}
