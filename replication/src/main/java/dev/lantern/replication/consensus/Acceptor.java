package dev.lantern.replication.consensus;

import dev.lantern.replication.proto.Proposal;
import dev.lantern.replication.proto.WitnessRecord;
import java.util.Comparator;

/**
 * One witness's promised term and accepted proposal. After recovery, both only increase. They
 * change in memory at once and reach the disk in the background, several changes to a write.
 */
final class Acceptor {
  private static final Comparator<Proposal> PROPOSAL_ORDER =
      Comparator.comparingLong(Proposal::getTerm).thenComparingLong(Acceptor::getRevision);

  private final WitnessDisk disk;
  private final Runnable onDurable;
  private WitnessRecord record;
  private WitnessRecord durableRecord;
  private boolean isWriting;

  /** Loads the file, treating a corrupt one as empty. {@code onDurable} follows every write. */
  Acceptor(WitnessDisk disk, Runnable onDurable) {
    this.disk = disk;
    this.onDurable = onDurable;
    this.record =
        disk.readContent()
            .flatMap(RecordFormat::decodeRecord)
            .orElse(WitnessRecord.getDefaultInstance());
    this.durableRecord = record;
  }

  static long getRevision(Proposal proposal) {
    return proposal.getState().getView().getRevision();
  }

  static boolean isAfter(Proposal proposal, Proposal other) {
    return PROPOSAL_ORDER.compare(proposal, other) > 0;
  }

  WitnessRecord getRecord() {
    return record;
  }

  long getTerm() {
    return record.getPromisedTerm();
  }

  boolean isTermDurable() {
    return durableRecord.getPromisedTerm() == getTerm();
  }

  boolean isRecordDurable() {
    return durableRecord.equals(record);
  }

  /** Returns the accepted revision if it was proposed in the promised term, and 0 otherwise. */
  long getAcceptedRevision() {
    return getRevisionInTerm(record.getAccepted());
  }

  /** Returns the fsynced revision if it was proposed in the promised term, and 0 otherwise. */
  long getDurableRevision() {
    return getRevisionInTerm(durableRecord.getAccepted());
  }

  void promiseTerm(long term) {
    if (term > getTerm()) {
      record = record.toBuilder().setPromisedTerm(term).build();
      writeRecord();
    }
  }

  /** Keeps {@code proposal} if it follows the accepted one. */
  void mergeProposal(Proposal proposal) {
    if (isAfter(proposal, record.getAccepted())) {
      record = record.toBuilder().setAccepted(proposal).build();
      writeRecord();
    }
  }

  /** Equals the loss of the disk, and so is safe only before a recovery merges both peers. */
  void discardRecord() {
    record = WitnessRecord.getDefaultInstance();
  }

  private long getRevisionInTerm(Proposal proposal) {
    return proposal.getTerm() == getTerm() ? getRevision(proposal) : 0;
  }

  private void writeRecord() {
    if (isWriting || isRecordDurable()) {
      return;
    }
    isWriting = true;
    WitnessRecord writtenRecord = record;
    disk.writeContent(
        RecordFormat.encodeRecord(writtenRecord),
        () -> {
          isWriting = false;
          durableRecord = writtenRecord;
          writeRecord();
          onDurable.run();
        });
  }
}
