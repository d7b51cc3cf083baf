package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.journal.EncodedEntries;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.LogSummary;
import dev.lantern.replication.proto.ShardConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * A shard's log with its commit index. Two logs that hold the same position agree on every entry up
 * to it, because a term has one leader and a range is accepted only after its predecessor.
 */
final class ReplicatedLog {
  /** Above this, even entries that are not yet applied leave memory and are read back from disk. */
  private static final long MAX_CACHE_BYTES = 64L << 20;

  private static final String ONLY_COPY_ADVICE =
      "This node has entries that the adopted log lacks, and may hold the only copy of approvals."
          + " Move its data directory aside, keep it, and restart the node";

  private final int shard;
  private final ShardLog log;
  private final @Nullable Applier applier;
  private long commitIndex;
  private LogPosition knownBase = LogPosition.getDefaultInstance();

  /** {@code applier} is null on a log replica. */
  ReplicatedLog(int shard, ShardLog log, @Nullable Applier applier) {
    this.shard = shard;
    this.log = log;
    this.applier = applier;
    this.commitIndex = log.getStart().getIndex();
    advanceCommitIndex(applier == null ? 0 : applier.getAppliedIndex());
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the commit index on a log replica, which has nothing to apply. */
  long getAppliedIndex() {
    return applier == null ? commitIndex : applier.getAppliedIndex();
  }

  LogSummary getSummary() {
    return LogSummary.newBuilder()
        .setLast(log.getLast())
        .setCommitIndex(commitIndex)
        .setBase(getKnownBase())
        .build();
  }

  /**
   * Returns the latest position of this log that is known to have been a base (R4). Both sites have
   * fsynced it, whichever of them leads now. A log replica's start has always been one.
   */
  LogPosition getKnownBase() {
    return applier == null ? LogPositions.getLater(knownBase, log.getStart()) : knownBase;
  }

  /** Remembers {@code base}, unless this log does not reach it. */
  void recordBase(LogPosition base) {
    if (base.getIndex() > knownBase.getIndex() && includesPosition(base)) {
      knownBase = base;
    }
  }

  /** Returns whether the log holds {@code position}, or did before it was trimmed. */
  boolean includesPosition(LogPosition position) {
    LogPosition start = log.getStart();
    return position.getIndex() < start.getIndex()
        ? position.getTerm() <= start.getTerm()
        : log.containsPosition(position);
  }

  /** Returns the highest index through which {@code other} is known to agree with this log. */
  long findAgreedIndex(LogSummary other) {
    return log.containsPosition(other.getLast())
        ? other.getLast().getIndex()
        : Math.min(other.getCommitIndex(), log.getLastIndex());
  }

  /**
   * As {@link #mergeRange}. Newly committed entries are left to the {@link BackgroundApplier},
   * unless this replica is catching up.
   */
  boolean acceptRange(EntryRange range) {
    if (!mergeRange(range)) {
      return false;
    }
    // No commit has waited for such a range. Applying it now keeps the sender to this node's pace.
    boolean isCatchingUp = range.getCommitIndex() > range.getPrevious().getIndex();
    if (isCatchingUp || applier == null) {
      applyThrough(commitIndex);
    }
    return true;
  }

  /**
   * Merges {@code range}, replacing conflicting entries, and applies nothing. It must come from a
   * log that has every committed entry up to its end.
   *
   * @return false if the log lacks the range's predecessor
   */
  boolean mergeRange(EntryRange range) {
    long index = range.getPrevious().getIndex();
    if (!includesPosition(range.getPrevious())) {
      requireUncommitted(index);
      return false;
    }
    for (ByteString entry : range.getEntriesList()) {
      index++;
      if (index <= log.getLastIndex()) {
        if (includesPosition(
            LogPosition.newBuilder()
                .setIndex(index)
                .setTerm(EncodedEntries.readTerm(entry))
                .build())) {
          continue;
        }
        requireUncommitted(index);
        log.rewindTo(log.getPositionAt(index - 1));
      }
      log.appendEncodedEntry(entry);
    }
    commitIndex = Math.max(commitIndex, Math.min(range.getCommitIndex(), index));
    return true;
  }

  /** Empties a log replica's log so that it starts at the committed {@code position}. */
  void resetTo(LogPosition position) {
    log.rewindTo(position);
    commitIndex = position.getIndex();
    knownBase = LogPosition.getDefaultInstance();
  }

  /** Advances the commit index as far as the committed {@code position} proves. */
  void recordCommittedPosition(LogPosition position) {
    LogPosition last = log.getLast();
    if (log.containsPosition(position)) {
      advanceCommitIndex(position.getIndex());
    } else if (last.getTerm() == position.getTerm() && last.getIndex() < position.getIndex()) {
      // One leader wrote both entries, so this log is a prefix of the committed one.
      advanceCommitIndex(last.getIndex());
    }
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
    applyThrough(commitIndex);
  }

  /** Applies the entries through the committed {@code index}, and lets them leave memory. */
  void applyThrough(long index) {
    if (applier != null) {
      applier.applyThrough(index);
    }
    log.releaseThrough(log.getCacheBytes() > MAX_CACHE_BYTES ? log.getLastIndex() : index);
  }

  /** Describes this log as the one that the term of {@code configuration} adopts. */
  Adoption createAdoption(ShardConfiguration configuration) {
    // The empty entry of an ordinary election proves that no older term committed more.
    LogPosition end = findLastCommandPosition(commitIndex, configuration.getFirstAdoptingTerm());
    Adoption.Builder adoption =
        Adoption.newBuilder().setShard(shard).setTerm(configuration.getTerm()).setEnd(end);
    for (long index = end.getIndex() + 1; index <= log.getLastIndex(); index++) {
      adoption.addEmptyEntries(log.getPositionAt(index));
    }
    return adoption.build();
  }

  /**
   * Halts a node that was absent from {@code adoption} and has a newer log. Following the cluster
   * would overwrite or discard those entries, although they may have been committed.
   */
  void requireNoAbandonedEntries(Adoption adoption) {
    if (log.getLast().getTerm() >= adoption.getTerm()) {
      return;
    }
    LogPosition last = findLastCommandPosition(log.getStart().getIndex(), 0);
    if (LogPositions.isAbandoned(last, adoption)) {
      throw new IllegalStateException(
          ("Shard %d adopted a surviving log that ends at index=%d term=%d, but this node's log ends"
                  + " at index=%d term=%d. "
                  + ONLY_COPY_ADVICE)
              .formatted(
                  shard,
                  adoption.getEnd().getIndex(),
                  adoption.getEnd().getTerm(),
                  last.getIndex(),
                  last.getTerm()));
    }
  }

  /**
   * Returns the last position, without empty entries above {@code minIndex} from {@code minTerm}
   * on. A term's first entry has none, and is all that a failed candidate leaves.
   */
  private LogPosition findLastCommandPosition(long minIndex, long minTerm) {
    LogPosition position = log.getLast();
    while (position.getIndex() > minIndex && position.getTerm() >= minTerm) {
      LogPosition previous = log.getPositionAt(position.getIndex() - 1);
      if (previous.getTerm() == position.getTerm()) {
        break;
      }
      position = previous;
    }
    return position;
  }

  private void requireUncommitted(long index) {
    if (index <= commitIndex) {
      throw new IllegalStateException(
          ("Shard %d conflicts with the cluster at index=%d, which is within commitIndex=%d. "
                  + ONLY_COPY_ADVICE)
              .formatted(shard, index, commitIndex));
    }
  }
}
