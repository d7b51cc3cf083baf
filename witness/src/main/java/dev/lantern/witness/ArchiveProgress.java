package dev.lantern.witness;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The newest complete archive that an archiver has reported. Callable from any thread. */
final class ArchiveProgress {
  /** An archiver that runs reports every second, and needs a few more after a takeover. */
  private static final Duration MAX_RUNNING_AGE = Duration.ofSeconds(15);

  private @Nullable Long syncNanos;
  private boolean isContinuous;

  /** Takes an age and not a time, so that the archiver's clock need not agree with this one. */
  synchronized void recordAge(Duration age, boolean isContinuous) {
    if (findAge().filter(knownAge -> knownAge.compareTo(age) <= 0).isEmpty()) {
      syncNanos = System.nanoTime() - age.toNanos();
      this.isContinuous = isContinuous;
    }
  }

  /** Returns whether the archive is recent, and its archiver has not exited by design. */
  synchronized boolean isArchiverRunning() {
    return isContinuous && findAge().filter(age -> age.compareTo(MAX_RUNNING_AGE) <= 0).isPresent();
  }

  synchronized Optional<Duration> findAge() {
    return Optional.ofNullable(syncNanos).map(nanos -> Duration.ofNanos(System.nanoTime() - nanos));
  }
}
