package dev.lantern.replication.segment;

import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.ColdStorage.ReadFailure;
import dev.lantern.replication.storage.ColdStorage.ReadResult;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells an unreadable object from an outage of its service. A service that has lost an object's
 * data, and a disk with a bad sector, respond with the same error as in an outage, so after each
 * failure this reads a name that does not exist.
 */
final class ColdReadFailures {
  private static final String PROBE_NAME = "probe";
  private static final int PROBE_TICKS = 20;
  private static final int MIN_FAILURE_COUNT = 3;
  private static final int MIN_FAILURE_TICKS = 100;

  /** The consecutive failed reads of one object, between which no probe has failed. */
  private record FailureRun(long startTick, int failureCount) {}

  private final SegmentInventory inventory;
  private final ColdStorage cold;
  private final Map<String, FailureRun> runsByName = new HashMap<>();
  private boolean needsProbe;
  private boolean isProbing;
  private boolean isServiceDown;
  private long nextProbeTick;

  /** When the last probe that succeeded was sent. */
  private long successfulProbeTick = -1;

  ColdReadFailures(SegmentInventory inventory, ColdStorage cold) {
    this.inventory = inventory;
    this.cold = cold;
  }

  /** Returns {@code result}, or CORRUPT once the object keeps failing while the service works. */
  ReadResult classifyResult(String name, ReadResult result) {
    if (result != ReadFailure.UNAVAILABLE) {
      runsByName.remove(name);
      return result;
    }
    needsProbe = true;
    long tick = inventory.getTickCount();
    FailureRun run =
        runsByName.merge(
            name,
            new FailureRun(tick, 1),
            (previous, _) -> new FailureRun(previous.startTick(), previous.failureCount() + 1));
    boolean isUnreadable =
        run.failureCount() >= MIN_FAILURE_COUNT
            && successfulProbeTick - run.startTick() >= MIN_FAILURE_TICKS;
    return isUnreadable ? ReadFailure.CORRUPT : result;
  }

  /** Returns whether the last probe failed, so that no object is known to be a copy. */
  boolean isServiceDown() {
    return isServiceDown;
  }

  void handleTick() {
    long tick = inventory.getTickCount();
    if ((needsProbe || isServiceDown) && !isProbing && tick >= nextProbeTick) {
      needsProbe = false;
      isProbing = true;
      nextProbeTick = tick + PROBE_TICKS;
      cold.readObject(PROBE_NAME, _ -> true, result -> finishProbe(tick, result));
    }
  }

  private void finishProbe(long startTick, ReadResult result) {
    isProbing = false;
    isServiceDown = result == ReadFailure.UNAVAILABLE;
    if (isServiceDown) {
      runsByName.clear();
    } else {
      successfulProbeTick = startTick;
    }
  }
}
