package dev.lantern.gateway.admin.ledger;

import dev.lantern.common.OperationException;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.AccountBalances;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.CheckResult;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.ShardCheck;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.StartAudit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/** One check: every in-sync store audits each shard at one journal index, and all must agree. */
final class LedgerChecker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** How long a store may be silent, or show no trace of the audit, before that is a violation. */
  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(10);

  private final ShardCalls calls;
  private final long auditId = ThreadLocalRandom.current().nextLong();
  private final Map<String, AccountBalances> balances = new TreeMap<>();

  LedgerChecker(ShardCalls calls) {
    this.calls = calls;
  }

  /** Audits one shard at a time, so that only one loop of each store does the extra work. */
  CheckResult checkLedger() {
    StartAudit request = StartAudit.newBuilder().setAuditId(auditId).build();
    List<ShardCheck> shards = new ArrayList<>();
    for (int shard : calls.getShards()) {
      AuditStarted started =
          ShardCalls.requireResponse(
              shard,
              calls.callLeader(
                  shard, request, AuditStarted.getDefaultInstance(), ShardCalls.LEADER_TIMEOUT));
      shards.add(checkShard(shard, started.getNodesList()));
    }
    return new CheckResult(shards, List.copyOf(balances.values()));
  }

  private ShardCheck checkShard(int shard, List<String> nodes) {
    List<String> violations = new ArrayList<>();
    Map<String, AuditReport> reports = new TreeMap<>();
    for (String node : nodes) {
      awaitReport(node, shard)
          .ifPresentOrElse(
              report -> reports.put(node, report),
              () -> violations.add(node + " did not finish the audit; run the check again"));
    }
    reports.forEach((node, report) ->
        report.getViolationsList().forEach(text -> violations.add(node + ": " + text)));
    if (reports.values().stream().map(LedgerChecker::describeState).distinct().count() > 1) {
      reports.forEach((node, report) ->
          violations.add("replicas differ: " + node + " has " + describeState(report)));
    }
    AuditReport first =
        reports.values().stream().findFirst().orElse(AuditReport.getDefaultInstance());
    first.getBalancesList().forEach(this::addBalances);
    return new ShardCheck(
        shard,
        first.getJournalIndex(),
        first.getRecordCount(),
        List.copyOf(reports.keySet()),
        calls.coversBothSites(reports.keySet()),
        violations);
  }

  private Optional<AuditReport> awaitReport(String node, int shard) {
    GetAuditReport request = GetAuditReport.newBuilder().setAuditId(auditId).build();
    AuditReport notStarted = AuditReport.getDefaultInstance();
    long progressNanos = System.nanoTime();
    while (System.nanoTime() - progressNanos < REPLICA_TIMEOUT.toNanos()) {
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
