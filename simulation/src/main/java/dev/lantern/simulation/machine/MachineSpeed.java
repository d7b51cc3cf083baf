package dev.lantern.simulation.machine;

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

  private static final double MAX_DISK_NANOS_PER_BYTE = 30_000;
  private static final double MAX_CPU_NANOS_PER_BYTE = 200_000;

  /** Draws the times for each byte log-uniformly from 1 ns up. */
  public static MachineSpeed draw(RandomGenerator random) {
    return new MachineSpeed(
        (long) StrictMath.pow(MAX_DISK_NANOS_PER_BYTE, random.nextDouble()),
        (long) StrictMath.pow(MAX_CPU_NANOS_PER_BYTE, random.nextDouble()),
        0);
  }
}
