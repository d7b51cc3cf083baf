package dev.lantern.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class ArchiveWaitTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private Duration elapsed = Duration.ZERO;

  @Test
  void waitsUntilTheArchiveIsNewerThanTheChange() throws InterruptedException {
    // The archiver is stalled for the first 6 s.
    assertThat(waitUntilArchived(now -> now.toSeconds() < 6 ? now.plus(SECOND) : SECOND)).isTrue();
    assertThat(elapsed.toSeconds()).isEqualTo(7);
  }

  @Test
  void reportsAnArchiveThatStopsAdvancing() throws InterruptedException {
    assertThat(waitUntilArchived(now -> now.plus(SECOND))).isFalse();
    assertThat(elapsed.toSeconds()).isEqualTo(16);
  }

  @Test
  void waitsForNoArchiveThatIsWrittenOnASchedule() throws InterruptedException {
    assertThat(waitUntilArchived(_ -> Duration.ofHours(3))).isFalse();
    assertThat(elapsed).isEqualTo(SECOND);
  }

  @Test
  void returnsWithoutAnArchive() throws InterruptedException {
    assertThat(new ArchiveWait(Optional::empty, () -> 0, Duration.ZERO).waitUntilArchived())
        .isTrue();
  }

  /** Each read of the age takes a second. */
  private boolean waitUntilArchived(UnaryOperator<Duration> ageByTime) throws InterruptedException {
    return new ArchiveWait(
            () -> {
              Duration age = ageByTime.apply(elapsed);
              elapsed = elapsed.plus(SECOND);
              return Optional.of(age);
            },
            () -> elapsed.toNanos(),
            Duration.ZERO)
        .waitUntilArchived();
  }
}
