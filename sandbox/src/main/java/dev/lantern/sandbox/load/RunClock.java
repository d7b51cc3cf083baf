package dev.lantern.sandbox.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Unix time that advances monotonically, so that a history can be compared with the fault log and
 * yet a step of the wall clock distorts no latency. The processes of one machine can share it,
 * since {@link System#nanoTime} has one origin for all of them on Linux.
 */
record RunClock(long originUs, long originNanos) {
  static final long MICROS_PER_SECOND = 1_000_000;

  static RunClock start() {
    return new RunClock(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), System.nanoTime());
  }

  long getNowUs() {
    return originUs + (System.nanoTime() - originNanos) / 1000;
  }
}
