package dev.lantern.replication.shard;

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

  public static boolean isAfter(LogPosition position, LogPosition other) {
    return ORDER.compare(position, other) > 0;
  }
}
