package dev.lantern.sandbox.load;

/**
 * One of {@code count} disjoint parts of a run's traffic: a machine's, a process's or a worker's.
 *
 * @param index from 0
 */
record Partition(int index, int count) {
  /** Returns a part of this partition. Other partitions may be divided into any number of parts. */
  Partition getPart(int partIndex, int partCount) {
    return new Partition(index + count * partIndex, count * partCount);
  }
}
