package dev.lantern.cli.payout;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.payments.payout.PayoutProcedure;
import dev.lantern.payments.payout.PayoutProcedure.OpeningBalances;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAdjusters;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lantern payout run} and {@code lantern payout schedule}. */
final class RunCommands {
  private RunCommands() {}

  /** The cluster and the output directory of a run. */
  static final class RunOptions {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Option(
        names = "--output",
        paramLabel = "DIRECTORY",
        description =
            "Receives the files for the bank, and keeps the records that a restore needs. Always"
                + " use the same one. A sandbox defaults to D/payouts.")
    private @Nullable Path outputDirectory;

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "The time zone of dates and times, such as Europe/Berlin. Default: UTC.")
    private ZoneId zone = ZoneId.of("UTC");

    private Path getOutputDirectory() {
      if (outputDirectory != null) {
        return outputDirectory;
      }
      if (!cluster.readConfiguration().sandbox()) {
        throw new OperationException("Specify --output DIRECTORY");
      }
      return cluster.getConfigurationFile().resolveSibling("payouts");
    }

    private void payBalances(Instant dueAt, OpeningBalances openingBalances, boolean isNewDirectory)
        throws IOException {
      ClusterConfiguration configuration = cluster.readConfiguration();
      Path directory = getOutputDirectory();
      Instant now = Instant.now();
      try (AdminClient client = new AdminClient(configuration, Role.GATEWAY);
          DataDirectoryLock lock =
              new DataDirectoryLock(
                  PayoutDirectory.getRecordDirectory(directory),
                  configuration.paymentShardCount())) {
        AdminPayoutCluster payoutCluster = new AdminPayoutCluster(client);
        PayoutDirectory.bindToCluster(
            directory,
            lock,
            new Secrets(configuration.secretsDirectory()),
            payoutCluster.readState().getLastRun());
        new PayoutProcedure(
                payoutCluster,
                new PayoutDirectory(directory, PayoutCommands::printLine),
                new PayoutProcedure.Options(
                    now.toEpochMilli(),
                    dueAt.toEpochMilli(),
                    TimeUnit.DAYS.toMillis(getNextWeekday(now.atZone(zone)).toEpochDay()),
                    openingBalances,
                    isNewDirectory),
                System.err::println)
            .payBalances();
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }
  }

  @Command(
      name = "run",
      description =
          "Pay every merchant's available balance, and write the file for the bank. Safe to repeat.")
  static final class Run implements Callable<Integer> {
    @Mixin private RunOptions options = new RunOptions();

    @Option(
        names = "--opening-balances",
        paramLabel = "paid|unpaid",
        description =
            "For the first run after an upgrade: whether you have paid the available balances by"
                + " other means. Later runs ignore it.")
    private OpeningBalances openingBalances = OpeningBalances.UNKNOWN;

    @Option(
        names = "--new-directory",
        description =
            "Continue without the directory of the earlier runs. After a restore, that pays the"
                + " runs which the cluster has lost a second time.")
    private boolean isNewDirectory;

    @Override
    public Integer call() throws IOException {
      options.payBalances(Instant.ofEpochMilli(Long.MAX_VALUE), openingBalances, isNewDirectory);
      return 0;
    }
  }

  @Command(
      name = "schedule",
      description = "Make one run a day, until stopped. A missed or failed run is made up for.")
  static final class Schedule implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

    @Mixin private RunOptions options = new RunOptions();

    @Option(
        names = "--time",
        paramLabel = "HH:MM",
        description = "The time of day, after the acquirers' cutoffs. Default: 06:00.")
    private LocalTime time = LocalTime.of(6, 0);

    @Override
    public Integer call() throws InterruptedException {
      System.err.printf(
          "Paying daily at %s %s into %s%n", time, options.zone, options.getOutputDirectory());
      Instant finishedDueAt = Instant.MIN;
      while (true) {
        Instant dueAt = getLastDueTime(ZonedDateTime.now(options.zone), time);
        try {
          if (dueAt.isAfter(finishedDueAt)) {
            options.payBalances(dueAt, OpeningBalances.UNKNOWN, false);
            finishedDueAt = dueAt;
          }
        } catch (IOException | OperationException e) {
          System.err.println(
              "The payout run failed, and is repeated in a minute: " + e.getMessage());
          Thread.sleep(RETRY_DELAY);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Each date has one due time, also when daylight saving skips or repeats {@code time}. */
  static Instant getLastDueTime(ZonedDateTime now, LocalTime time) {
    LocalDate today = now.toLocalDate();
    ZonedDateTime dueAt = ZonedDateTime.of(today, time, now.getZone());
    return (dueAt.isAfter(now) ? ZonedDateTime.of(today.minusDays(1), time, now.getZone()) : dueAt)
        .toInstant();
  }

  static LocalDate getNextWeekday(ZonedDateTime now) {
    LocalDate date = now.toLocalDate().plusDays(1);
    return date.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0
        ? date
        : date.with(TemporalAdjusters.next(DayOfWeek.MONDAY));
  }
}
