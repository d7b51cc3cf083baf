package dev.lantern.replication.shard;

import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.LogPosition;
import java.util.Comparator;

/** Compares logs by their last positions (R5). */
public final class LogPositions {
  /** By term, then by index. */
  public static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private LogPositions() {}

  static LogPosition getLater(LogPosition position, LogPosition other) {
    return isAfter(position, other) ? position : other;
  }

  /** Returns whether {@code adoption} has given up the entry at {@code position}. */
  public static boolean isAbandoned(LogPosition position, Adoption adoption) {
    // A log can start at an empty entry, which it then cannot recognize.
    return position.getTerm() < adoption.getTerm()
        && isAfter(position, adoption.getEnd())
        && !adoption.getEmptyEntriesList().contains(position);
  }

  public static boolean isAfter(LogPosition position, LogPosition other) {
    return ORDER.compare(position, other) > 0;
  }
}
