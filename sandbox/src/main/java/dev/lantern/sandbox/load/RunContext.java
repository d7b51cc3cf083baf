package dev.lantern.sandbox.load;

/**
 * What one process or one worker of a run has to do.
 *
 * @param partition its part of the traffic
 */
record RunContext(LoadTarget target, LoadProfile profile, Partition partition, RunClock clock) {
  RunContext getPart(int partIndex, int partCount) {
    return new RunContext(target, profile, partition.getPart(partIndex, partCount), clock);
  }
}
