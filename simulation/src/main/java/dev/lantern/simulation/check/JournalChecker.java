package dev.lantern.simulation.check;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import java.util.ArrayList;
import java.util.List;

/** The one history that every replica of one shard must apply, and the checks against it. */
public final class JournalChecker {
  private record AppliedEntry(long term, long epoch, List<ByteString> commands) {}

  private final int shard;
  private final List<AppliedEntry> history = new ArrayList<>();

  public JournalChecker(int shard) {
    this.shard = shard;
  }

  /** Returns the term of the newest entry that any replica has applied. */
  public long getCommittedTerm() {
    return history.isEmpty() ? 0 : history.getLast().term();
  }

  /** Returns a copy of the history, from index 1. */
  public List<Entry> getCommittedEntries() {
    return history.stream()
        .map(entry ->
            Entry.newBuilder()
                .setTerm(entry.term())
                .setEpoch(entry.epoch())
                .addAllCommands(entry.commands())
                .build())
        .toList();
  }

  /** Accepts that a restore has lost every entry after the first {@code entryCount}. */
  public void truncateHistory(int entryCount) {
    history.subList(entryCount, history.size()).clear();
  }

  /** R1, R5: an applied entry is never lost or replaced, and terms and epochs never decrease. */
  void checkAppliedEntry(LogPosition position, long epoch, List<ByteString> commands) {
    AppliedEntry entry = new AppliedEntry(position.getTerm(), epoch, commands);
    int index = Math.toIntExact(position.getIndex());
    if (index > history.size()) {
      if (!history.isEmpty()
          && (entry.term() < getCommittedTerm() || epoch < history.getLast().epoch())) {
        throw createViolation("monotonic terms", position);
      }
      history.add(entry);
    } else if (!history.get(index - 1).equals(entry)) {
      throw createViolation("committed entries survive", position);
    }
  }

  /** A checkpoint or snapshot is a point of the committed history. */
  void checkCheckpoint(LogPosition position) {
    int index = Math.toIntExact(position.getIndex());
    if (index > history.size()
        || (index > 0 && history.get(index - 1).term() != position.getTerm())) {
      throw createViolation("checkpoints are committed", position);
    }
  }

  private InvariantViolation createViolation(String invariant, LogPosition position) {
    return new InvariantViolation(
        invariant,
        "shard=%d index=%d term=%d".formatted(shard, position.getIndex(), position.getTerm()));
  }
}
