package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import java.util.List;
import java.util.function.DoubleFunction;
import java.util.random.RandomGenerator;

/**
 * One worker's share of the arrivals of a run.
 *
 * @param stormConnections the storm retries that open a new connection
 */
record Schedule(
    ArrivalProcess payments,
    ArrivalProcess probes,
    ArrivalProcess stormRetries,
    ArrivalProcess stormConnections) {

  /** Returns {@code trafficShare} of the payments and retries, and an equal part of the probes. */
  static Schedule create(
      RunContext run, double trafficShare, long startUs, RandomGenerator random) {
    LoadProfile profile = run.profile();
    long warmUpUs = profile.warmUpSeconds * MICROS_PER_SECOND;
    long idleStartUs = startUs + warmUpUs - profile.idleBeforeSeconds * MICROS_PER_SECOND;
    long endUs = startUs + warmUpUs + profile.durationSeconds * MICROS_PER_SECOND;
    long stormStartUs = startUs + warmUpUs + profile.stormStartSeconds * MICROS_PER_SECOND;
    long stormDurationUs = profile.stormDurationSeconds * MICROS_PER_SECOND;
    long stormPeriodUs =
        profile.stormPeriodSeconds == 0
            ? endUs - startUs + stormDurationUs
            : profile.stormPeriodSeconds * MICROS_PER_SECOND;
    DoubleFunction<ArrivalProcess> storms =
        rate ->
            ArrivalProcess.createIntermittent(
                rate * trafficShare, stormStartUs, stormDurationUs, stormPeriodUs, endUs);
    int stormConnectionRate = profile.getStormConnectionRate();
    return new Schedule(
        ArrivalProcess.createBursty(
                profile.rate * trafficShare,
                profile.burstFactor,
                startUs,
                (idleStartUs - startUs) * 3 / 4,
                endUs,
                random)
            .withPause(idleStartUs, startUs + warmUpUs),
        ArrivalProcess.createUniform(
            (double) profile.probeRate / run.partition().count(), startUs, endUs),
        storms.apply(profile.stormRate - stormConnectionRate),
        storms.apply(stormConnectionRate));
  }

  void stopAt(long stopUs) {
    List.of(payments, probes, stormRetries, stormConnections)
        .forEach(arrivals -> arrivals.stopAt(stopUs));
  }
}
