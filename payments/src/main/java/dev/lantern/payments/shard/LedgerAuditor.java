package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.ledger.Ledger;
import dev.lantern.payments.ledger.LedgerAudit;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AuditCheckpoint;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditScope;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RecordSums;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.segment.SegmentedStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Audits one replica as of one journal command, in short steps while later commands are applied. It
 * needs no snapshot: records never change, so those of that moment are the ones with a lower
 * sequence number that were not pending.
 *
 * <p>An audit adds records to the sums of a checkpoint. If it reaches the last record, it compares
 * the result with every balance. If it reaches another checkpoint, it compares it with that.
 */
final class LedgerAuditor {
  private static final int RECORD_BYTES_PER_STEP = 32 * 1024;
  private static final int SINGLE_RECORDS_PER_STEP = 16;
  private static final int MERCHANTS_PER_STEP = 80;

  private final BulkReadQueue bulkReads;
  private final SegmentedStorage storage;
  private final OperationTable operations;
  private final Ledger ledger;
  private final AuditCheckpoints checkpoints;
  private @Nullable Run run;
  private long minStartSequence;

  LedgerAuditor(
      BulkReadQueue bulkReads, SegmentedStorage storage, OperationTable operations, Ledger ledger) {
    this.bulkReads = bulkReads;
    this.storage = storage;
    this.operations = operations;
    this.ledger = ledger;
    this.checkpoints = new AuditCheckpoints(storage);
  }

  AuditCheckpoints getCheckpoints() {
    return checkpoints;
  }

  /** Starts an audit in place of the previous one. A repeated command changes nothing. */
  void startAudit(ShardCommand command, long journalIndex) {
    if (run == null || run.auditId != command.getAuditId()) {
      run = new Run(command, journalIndex);
      bulkReads.submitSteps(run::runStep);
    }
  }

  /** Makes audits start after the expired records, and cancels one that would miss some. */
  void setMinStartSequence(long sequence) {
    minStartSequence = sequence;
    if (run != null
        && run.report.getStatus() == AuditReport.Status.RUNNING
        && run.mayReadBelow(storage.getExpiredEnd())) {
      cancelAudit();
    }
  }

  void observeApproval(Operation operation) {
    if (run != null) {
      run.audit.excludeLaterApproval(operation);
    }
  }

  /** An adopted operation can have a lower sequence number than the audited moment's last one. */
  void excludeLaterRecord(Operation operation, boolean hasFormat4) {
    long sequence = References.getSequence(operation.getReference());
    if (run != null) {
      run.adoptedSequences.add(sequence);
    }
    if (hasFormat4) {
      checkpoints.recordAdoption(sequence);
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
    private final boolean hasScope;
    private final boolean hasFormat4;
    private final long maxRecordCount;
    private final long adoptionCount = checkpoints.getAdoptionCount();
    private final AuditReport.Builder report = AuditReport.newBuilder();
    private final LedgerAudit audit;
    private final long expectedRecordCount;
    private final @Nullable AuditCheckpoint target;
    private final long endSequence;
    private final NavigableSet<Long> openSequences = new TreeSet<>();
    private final Set<Long> adoptedSequences = new HashSet<>();

    /** Those that the starting checkpoint left out, and that have yet to be read. */
    private final Deque<Long> earlierSequences;

    private long nextSequence;
    private int stepBytes;

    private Run(ShardCommand command, long journalIndex) {
      AuditScope scope = command.getAuditScope();
      boolean isBounded = scope.getMaxRecordCount() > 0;
      AuditCheckpoint start =
          checkpoints.findLast(Math.max(scope.getFirstSequence(), minStartSequence));
      this.auditId = command.getAuditId();
      this.hasScope = command.hasAuditScope();
      this.hasFormat4 = command.getFormatVersion() >= FormatVersions.FORMAT_4;
      this.audit = new LedgerAudit(ledger, start.getSums());
      this.earlierSequences = new ArrayDeque<>(start.getOpenSequencesList());
      this.nextSequence = Math.max(1, start.getEndSequence());
      this.target = isBounded ? checkpoints.findNext(start).orElse(null) : null;
      this.maxRecordCount =
          isBounded && target == null ? scope.getMaxRecordCount() : Long.MAX_VALUE;
      this.endSequence = target == null ? operations.getNextSequence() : target.getEndSequence();
      report.setStatus(AuditReport.Status.RUNNING).setJournalIndex(journalIndex);
      operations.getOpenOperations().forEach(open -> addPendingOperation(open.getIntent()));
      operations.getDeferredOperations().getOperations().forEach(this::addPendingOperation);
      this.expectedRecordCount = operations.getOperationCount() - openSequences.size();
      if (target != null) {
        openSequences.clear();
        openSequences.addAll(target.getOpenSequencesList());
      }
      earlierSequences.removeIf(openSequences::contains);
    }

    private void addPendingOperation(Operation intent) {
      openSequences.add(References.getSequence(intent.getReference()));
      audit.addPendingOperation(intent);
    }

    /** Returns whether a further step is needed. */
    private boolean runStep() {
      if (run != this) {
        return false;
      }
      if (!earlierSequences.isEmpty()) {
        var _ = storage.tryRead(this::readEarlierRecords);
      } else if (nextSequence < endSequence && report.getReadRecordCount() < maxRecordCount) {
        var _ = storage.tryRead(this::scanRecords);
      } else if (isPartial() || audit.scanMerchants(MERCHANTS_PER_STEP)) {
        finishAudit();
        return false;
      }
      return true;
    }

    private boolean mayReadBelow(long sequence) {
      return nextSequence < sequence
          || earlierSequences.stream().anyMatch(earlier -> earlier < sequence);
    }

    private boolean isPartial() {
      return target != null || nextSequence < endSequence;
    }

    private void readEarlierRecords() {
      for (int count = 0; count < SINGLE_RECORDS_PER_STEP && !earlierSequences.isEmpty(); count++) {
        if (storage.findRecord(earlierSequences.getFirst()) instanceof byte[] record) {
          addRecord(record);
        }
        earlierSequences.removeFirst();
      }
    }

    private void scanRecords() {
      stepBytes = 0;
      storage.scanRecords(nextSequence, this::visitRecord);
      if (hasStepBudget()) {
        nextSequence = endSequence;
      }
    }

    private boolean hasStepBudget() {
      return stepBytes < RECORD_BYTES_PER_STEP && report.getReadRecordCount() < maxRecordCount;
    }

    private boolean visitRecord(long sequence, byte[] record) {
      if (sequence >= endSequence) {
        return false;
      }
      if (!openSequences.contains(sequence) && !adoptedSequences.contains(sequence)) {
        addRecord(record);
      }
      nextSequence = sequence + 1;
      stepBytes += record.length;
      return hasStepBudget();
    }

    private void addRecord(byte[] record) {
      audit.addRecord(record, hasFormat4);
      report.setReadRecordCount(report.getReadRecordCount() + 1);
    }

    private void finishAudit() {
      RecordSums sums = audit.getSums();
      report.setRecordCount(sums.getRecordCount());
      if (isPartial()) {
        report.setNextSequence(nextSequence);
      } else {
        if (sums.getRecordCount() != expectedRecordCount) {
          report.addViolations(
              "record_count=" + sums.getRecordCount() + ", expected " + expectedRecordCount);
        }
        report.addAllViolations(audit.findViolations());
      }
      if (target != null && !audit.matchesSums(target.getSums())) {
        report.addViolations(
            "the records before sequence=%d differ from those of the check at journal_index=%d"
                .formatted(endSequence, target.getJournalIndex()));
      }
      if (target == null && hasScope) {
        report
            .getCheckpointBuilder()
            .setEndSequence(nextSequence)
            .addAllOpenSequences(openSequences.headSet(nextSequence))
            .setSums(sums)
            .setJournalIndex(report.getJournalIndex())
            .setAdoptionCount(adoptionCount);
      }
      report
          .addAllBalances(audit.getBalances())
          .setDigest(ByteString.copyFrom(audit.computeDigest()))
          .setStatus(AuditReport.Status.FINISHED);
    }
  }
}
