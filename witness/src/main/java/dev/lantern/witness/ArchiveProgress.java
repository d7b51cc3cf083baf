package dev.lantern.witness;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The newest complete archive that an archiver has reported. Callable from any thread. */
final class ArchiveProgress {
  private @Nullable Long syncNanos;

  /** Takes an age and not a time, so that the archiver's clock need not agree with this one. */
  synchronized void recordAge(Duration age) {
    if (findAge().filter(knownAge -> knownAge.compareTo(age) <= 0).isEmpty()) {
      syncNanos = System.nanoTime() - age.toNanos();
    }
  }

  synchronized Optional<Duration> findAge() {
    return Optional.ofNullable(syncNanos).map(nanos -> Duration.ofNanos(System.nanoTime() - nanos));
  }
}
