package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.shard.ShardState;

/** Records the references that a lost history has used, and extends the gaps around them (S5). */
public record LostReferences(SettlementTables tables, ShardState shard, JournalGaps gaps) {

  public LostReferences(SettlementTables tables) {
    this(tables, tables.getShardState(), tables.getGaps());
  }

  /** Keeps a listed reference that the shard does not know from being assigned. */
  public void reserveReference(String acquirer, long reference) {
    if (tables.isOwnReference(reference) && shard.findOperation(reference) == null) {
      shard.createTombstone(reference, acquirer);
      if (shard.hasFormat3()) {
        coverLostSequence(References.getSequence(reference));
      } else {
        gaps.recordLostSequence(References.getSequence(reference));
      }
    }
  }

  /** An earlier search may have skipped {@code reference}, so it always gets a range of its own. */
  public void searchReference(long reference) {
    long sequence = References.getSequence(reference);
    if (gaps.reachesFirstGap(sequence) && shard.findOperation(reference) == null) {
      gaps.addInferredGap(sequence, sequence + JournalGaps.MAX_MISS_COUNT);
    }
  }

  private void coverLostSequence(long sequence) {
    long lead = sequence - shard.getNextSequence();
    if (gaps.getGaps().isEmpty() || lead > JournalGaps.MAX_SEQUENCE_LEAD) {
      return;
    }
    gaps.coverLostSequence(sequence);
    if (lead >= 0) {
      // The lost history has also used the adjacent references, which no acquirer may report.
      shard.skipSequences(lead + JournalGaps.SKIP_AFTER_LOST_SEQUENCE);
    }
  }
}
