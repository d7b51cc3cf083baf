package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.ledger.Ledger;
import dev.lantern.payments.ledger.LedgerAudit;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.segment.SegmentedStorage;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Audits one replica as of one journal command, in short steps while later commands are applied. It
 * needs no snapshot: records never change, so those of that moment are the ones with a lower
 * sequence number that were not pending.
 */
final class LedgerAuditor {
  private static final int RECORD_BYTES_PER_STEP = 32 * 1024;
  private static final int MERCHANTS_PER_STEP = 80;

  private final BulkReadQueue bulkReads;
  private final SegmentedStorage storage;
  private final OperationTable operations;
  private final Ledger ledger;
  private @Nullable Run run;

  LedgerAuditor(
      BulkReadQueue bulkReads, SegmentedStorage storage, OperationTable operations, Ledger ledger) {
    this.bulkReads = bulkReads;
    this.storage = storage;
    this.operations = operations;
    this.ledger = ledger;
  }

  /** Starts an audit in place of the previous one. A repeated command changes nothing. */
  void startAudit(long auditId, long journalIndex) {
    if (run == null || run.auditId != auditId) {
      run = new Run(auditId, journalIndex);
      bulkReads.submitSteps(run::runStep);
    }
  }

  void observeApproval(Operation operation) {
    if (run != null) {
      run.audit.excludeLaterApproval(operation);
    }
  }

  /** An adopted operation can have a lower sequence number than the audited moment's last one. */
  void excludeLaterRecord(Operation operation) {
    if (run != null) {
      run.openSequences.add(References.getSequence(operation.getReference()));
    }
  }

  AuditReport getReport(long auditId) {
    return run != null && run.auditId == auditId
        ? run.report.build()
        : AuditReport.getDefaultInstance();
  }

  void cancelAudit() {
    run = null;
  }

  private final class Run {
    private final long auditId;
    private final long endSequence = operations.getNextSequence();
    private final Set<Long> openSequences = new HashSet<>();
    private final AuditReport.Builder report = AuditReport.newBuilder();
    private final LedgerAudit audit = new LedgerAudit(ledger);
    private final long expectedRecordCount;
    private long nextSequence = 1;
    private int stepBytes;

    private Run(long auditId, long journalIndex) {
      this.auditId = auditId;
      report.setStatus(AuditReport.Status.RUNNING).setJournalIndex(journalIndex);
      for (OpenOperation open : operations.getOpenOperations()) {
        openSequences.add(References.getSequence(open.getIntent().getReference()));
        audit.addPendingOperation(open.getIntent());
      }
      for (Operation deferred : operations.getDeferredOperations().getOperations()) {
        openSequences.add(References.getSequence(deferred.getReference()));
        audit.addPendingOperation(deferred);
      }
      this.expectedRecordCount = operations.getOperationCount() - openSequences.size();
    }

    /** Returns whether a further step is needed. */
    private boolean runStep() {
      if (run != this) {
        return false;
      }
      if (storage.hasMissingSegments()) {
        return true;
      }
      if (nextSequence < endSequence) {
        scanRecords();
      } else if (audit.scanMerchants(MERCHANTS_PER_STEP)) {
        finishAudit();
        return false;
      }
      return true;
    }

    private void scanRecords() {
      stepBytes = 0;
      storage.scanRecords(nextSequence, this::visitRecord);
      if (stepBytes < RECORD_BYTES_PER_STEP) {
        nextSequence = endSequence;
      }
    }

    private boolean visitRecord(long sequence, byte[] record) {
      if (sequence >= endSequence) {
        return false;
      }
      if (!openSequences.contains(sequence)) {
        audit.addRecord(record);
        report.setRecordCount(report.getRecordCount() + 1);
      }
      nextSequence = sequence + 1;
      stepBytes += record.length;
      return stepBytes < RECORD_BYTES_PER_STEP;
    }

    private void finishAudit() {
      if (report.getRecordCount() != expectedRecordCount) {
        report.addViolations(
            "record_count=" + report.getRecordCount() + ", expected " + expectedRecordCount);
      }
      report
          .addAllViolations(audit.findViolations())
          .addAllBalances(audit.getBalances())
          .setDigest(ByteString.copyFrom(audit.computeDigest()))
          .setStatus(AuditReport.Status.FINISHED);
    }
  }
}
