package dev.lantern.replication.shard;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a store outside the in-sync set may join it.
 *
 * <p>Commits can wait for any member, so a store must first acknowledge promptly for a second: one
 * that has caught up on this shard is often still busy with others. A removed member waits for
 * longer each time, because each failure stalls commits for the failure timeout and a flapping link
 * would do so repeatedly.
 */
final class RejoinBackoff {
  private static final int FIRST_DELAY_TICKS = 20;
  private static final int MAX_DELAY_TICKS = 320;
  private static final int RESET_TICKS = 1200;

  private static final class FollowerRecord {
    private int delayTicks = FIRST_DELAY_TICKS;
    private long removalTick = -RESET_TICKS;
    private long lastBehindTick;
    private long lastLateTick;
  }

  private final Map<String, FollowerRecord> recordsByNode = new HashMap<>();
  private long tick;

  void handleTick() {
    tick++;
  }

  void recordRemoval(String node) {
    FollowerRecord record = getRecord(node);
    record.delayTicks =
        tick - record.removalTick >= RESET_TICKS
            ? FIRST_DELAY_TICKS
            : Math.min(2 * record.delayTicks, MAX_DELAY_TICKS);
    record.removalTick = tick;
    recordBehind(node);
  }

  /** Records a lag for which a member would be removed. */
  void recordBehind(String node) {
    getRecord(node).lastBehindTick = tick;
    recordLate(node);
  }

  /** Records a lag by which a member would delay commits. */
  void recordLate(String node) {
    getRecord(node).lastLateTick = tick;
  }

  /** A follower that is always late joins after the longest delay, since redundancy comes first. */
  boolean allowsJoin(String node) {
    FollowerRecord record = getRecord(node);
    boolean isPrompt = tick - record.lastLateTick >= FIRST_DELAY_TICKS;
    return tick - record.lastBehindTick >= (isPrompt ? record.delayTicks : MAX_DELAY_TICKS);
  }

  private FollowerRecord getRecord(String node) {
    return recordsByNode.computeIfAbsent(node, _ -> new FollowerRecord());
  }
}
