package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Audits that start from the checkpoint of an earlier one. */
final class IncrementalAuditTest {
  private static final int OTHER_MERCHANT = MERCHANT + 1;
  private static final long MAX_RECORD_COUNT = 1_000;

  private final SimulatedShards cluster = new SimulatedShards(1);
  private final TestShardGroup shard = cluster.shards.getFirst();
  private int keyCount;

  @Test
  void readsOnlyNewRecordsAlsoAfterRestartAndTakeover() {
    completeSales(30);
    commitCheckpoint(requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT)));
    completeSales(5);
    cluster.runForSeconds(20);
    shard.restartFollower();
    cluster.changeLeaders("b-store", false);

    AuditReport report = requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT));

    assertThat(report.getReadRecordCount()).isEqualTo(5);
    assertThat(report.getRecordCount()).isEqualTo(35);
    assertThat(report.getCheckpoint().getSums())
        .isEqualTo(requirePassed(auditFrom(0, 0)).getCheckpoint().getSums());
  }

  @Test
  void resumesUnderLoadAndReadsEachRecordOnce() {
    completeSales(30);
    Cancellable load =
        cluster
            .getProcess(SimulatedShards.GATEWAY)
            .schedulePeriodically(
                TimeUnit.MILLISECONDS.toNanos(100),
                () -> {
                  var _ = cluster.startOperation(createSale("key" + keyCount++, 100));
                });
    cluster.runForSeconds(1);
    List<AuditReport> reports = new ArrayList<>();
    do {
      reports.add(requirePassed(auditFrom(Long.MAX_VALUE, 25)));
      commitCheckpoint(reports.getLast());
    } while (reports.getLast().getNextSequence() != 0);
    assertThat(reports).hasSizeGreaterThan(1);
    assertThat(reports.getLast().getCheckpoint().getOpenSequencesList()).isNotEmpty();
    load.cancel();
    cluster.runForSeconds(2);

    reports.add(requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT)));
    commitCheckpoint(reports.getLast());

    assertThat(reports.stream().mapToLong(AuditReport::getReadRecordCount).sum())
        .isEqualTo(keyCount);
    long sequence = 0;
    for (AuditReport original : reports) {
      AuditReport repeated = requirePassed(auditFrom(sequence, MAX_RECORD_COUNT));
      assertThat(repeated.getReadRecordCount()).isEqualTo(original.getReadRecordCount());
      sequence = repeated.getNextSequence();
    }
  }

  @Test
  void findsSwappedBalancesOfMerchantsWithoutNewRecords() {
    completeSales(3);
    cluster.completeOperation(
        createSale("other", 1).toBuilder().setMerchant(OTHER_MERCHANT).build());
    commitCheckpoint(requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT)));
    cluster.runForSeconds(20);
    cluster.changeLeaders("b-store", false);
    shard.restartFollower();
    ShardStorage storage = shard.getStorage("a-store");
    byte[] firstKey = TableKeys.ACCOUNT.createKey(MERCHANT);
    byte[] secondKey = TableKeys.ACCOUNT.createKey(OTHER_MERCHANT);
    byte[] firstAccount = Objects.requireNonNull(storage.findEntry(firstKey));
    storage.putEntry(firstKey, Objects.requireNonNull(storage.findEntry(secondKey)));
    storage.putEntry(secondKey, firstAccount);

    List<AuditReport> reports = auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT);

    assertThat(reports.getFirst().getReadRecordCount()).isZero();
    assertThat(reports.getFirst().getViolationsList())
        .singleElement()
        .asString()
        .contains("merchant balance");
    assertThat(reports.getLast().getViolationsList()).isEmpty();
  }

  @Test
  void wrongCheckpointFailsUntilFullAuditReplacesIt() {
    completeSales(10);
    AuditReport.Builder altered = requirePassed(auditFrom(0, 0)).toBuilder();
    altered.getCheckpointBuilder().getSumsBuilder().getAccountsBuilder(0).setAmount(1);
    commitCheckpoint(altered.build());

    assertThat(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT).getFirst().getViolationsList())
        .anyMatch(violation -> violation.contains("postings exceed the balance"));
    assertThat(auditFrom(0, MAX_RECORD_COUNT).getFirst().getViolationsList())
        .anyMatch(violation -> violation.contains("differ from those of the check"));
    commitCheckpoint(requirePassed(auditFrom(0, 0)));
    requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT));
  }

  @Test
  void periodStartsAtTheCheckpointBeforeIt() {
    List<Operation> firstSales = new ArrayList<>();
    for (int count : List.of(4, 6, 8)) {
      firstSales.add(completeSales(count));
      commitCheckpoint(requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT)));
    }
    StartAudit.Builder request =
        StartAudit.newBuilder().setFromTimeMs(firstSales.get(1).getCreatedAtMs());
    request.getScopeBuilder().setMaxRecordCount(MAX_RECORD_COUNT);

    AuditReport report = requirePassed(cluster.auditShard(1, request));

    assertThat(report.getReadRecordCount()).isEqualTo(6);
    assertThat(report.getNextSequence()).isEqualTo(11);
  }

  @Test
  void adoptionDiscardsCheckpointsThatLackIt() {
    completeSales(4);
    commitCheckpoint(requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT)));
    completeSales(6);
    commitCheckpoint(requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT)));
    AuditReport uncommitted = requirePassed(auditFrom(Long.MAX_VALUE, MAX_RECORD_COUNT));
    AuditCheckpoints checkpoints = new AuditCheckpoints(shard.getStorage("a-store"));

    checkpoints.recordAdoption(5);
    checkpoints.applyCommit(uncommitted.getCheckpoint());

    assertThat(checkpoints.findLast(Long.MAX_VALUE).getEndSequence()).isEqualTo(5);
  }

  @Test
  void format3ReadsEverythingAndYieldsNoCheckpoint() {
    cluster.setFormatVersion(FormatVersions.FORMAT_3);
    completeSales(5);

    AuditReport report = requirePassed(auditFrom(Long.MAX_VALUE, 2));

    assertThat(report.getReadRecordCount()).isEqualTo(5);
    assertThat(report.hasCheckpoint()).isFalse();
  }

  /** Returns the first of the new sales. */
  private Operation completeSales(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> cluster.completeOperation(createSale("key" + keyCount++, 100 + index)))
        .toList()
        .getFirst()
        .getOperation();
  }

  private List<AuditReport> auditFrom(long firstSequence, long maxRecordCount) {
    StartAudit.Builder request = StartAudit.newBuilder();
    request.getScopeBuilder().setFirstSequence(firstSequence).setMaxRecordCount(maxRecordCount);
    return cluster.auditShard(1, request);
  }

  private void commitCheckpoint(AuditReport report) {
    cluster.callLeader(1, report.getCheckpoint(), AuditStarted.getDefaultInstance());
  }

  private static AuditReport requirePassed(List<AuditReport> reports) {
    assertThat(reports.getFirst().getViolationsList()).isEmpty();
    assertThat(reports.getLast()).isEqualTo(reports.getFirst());
    return reports.getFirst();
  }
}
