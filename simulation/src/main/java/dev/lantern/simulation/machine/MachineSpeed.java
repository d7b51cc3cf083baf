package dev.lantern.simulation.machine;

import dev.lantern.common.runtime.Role;
import java.util.random.RandomGenerator;

/**
 * What each byte costs a store or log replica. A schedule has about 3,000 times less data than a
 * production cluster at its peak, so slow speeds here stand for ordinary ones there.
 *
 * @param diskNanosPerByte for each byte of the journal that is read or written
 * @param cpuNanosPerByte a worker loop's time for each byte of the entries that it receives
 * @param receiveDelayNanos how long messages wait in the sockets of a saturated worker loop
 */
public record MachineSpeed(long diskNanosPerByte, long cpuNanosPerByte, long receiveDelayNanos) {
  public static final MachineSpeed UNLIMITED = new MachineSpeed(0, 0, 0);

  /**
   * Draws each time log-uniformly. Only log replicas get a delay: a store that is always late would
   * rightly never rejoin, and the schedule could not end.
   */
  public static MachineSpeed draw(RandomGenerator random, Role role) {
    return new MachineSpeed(
        drawNanos(random, 1, 30_000),
        drawNanos(random, 1, 200_000),
        role == Role.LOG_REPLICA ? drawNanos(random, 1_000_000, 2_000_000_000) : 0);
  }

  private static long drawNanos(RandomGenerator random, double minNanos, double maxNanos) {
    return (long) (minNanos * StrictMath.pow(maxNanos / minNanos, random.nextDouble()));
  }
}
