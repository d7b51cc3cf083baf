package dev.lantern.cli.merchant;

import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.witness.ExternalSystems;
import dev.lantern.witness.WitnessRoutes;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Waits until the archive holds a revocation. No acquirer has a trace of one, so a restore would
 * otherwise make the key valid again.
 *
 * @param ageReader returns the archive's age, or nothing if no archiver has reported one
 * @param clock returns monotonic nanoseconds
 */
record ArchiveWait(Supplier<Optional<Duration>> ageReader, LongSupplier clock, Duration period) {
  /** An archiver that runs reports every second, and needs a few more after a takeover. */
  private static final Duration MAX_AGE = Duration.ofSeconds(15);

  /** The archiver dates a read when it ends, and its report takes time to reach the witnesses. */
  private static final Duration MARGIN = Duration.ofSeconds(2);

  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** Tells the operator if the cluster has an archive that lacks the change that just committed. */
  static void awaitRevocation(ClusterOptions cluster) throws InterruptedException {
    String cause = "the archiver is not running or is behind";
    try (AdminClient witnesses = cluster.createAdminClient(Role.WITNESS)) {
      Supplier<Optional<Duration>> ageReader =
          () ->
              Optional.ofNullable(
                      witnesses
                          .get(WitnessRoutes.STATUS_PATH, ExternalSystems.class)
                          .archiveAgeMs())
                  .map(Duration::ofMillis);
      if (new ArchiveWait(ageReader, System::nanoTime, POLL_PERIOD).waitUntilArchived()) {
        return;
      }
    } catch (AdminException e) {
      cause = e.getMessage();
    }
    System.err.println(
        "The change is in effect, but a restore could undo it until 'lantern backup run' has"
            + " archived it: "
            + cause);
  }

  /** Returns false if an archive exists, and stops advancing before it holds earlier commits. */
  boolean waitUntilArchived() throws InterruptedException {
    long startNanos = clock.getAsLong();
    while (true) {
      Duration elapsed = Duration.ofNanos(clock.getAsLong() - startNanos);
      Optional<Duration> age = ageReader.get();
      if (age.isEmpty() || age.get().plus(MARGIN).compareTo(elapsed) <= 0) {
        return true;
      }
      if (age.get().compareTo(MAX_AGE) > 0) {
        return false;
      }
      Thread.sleep(period);
    }
  }
}
