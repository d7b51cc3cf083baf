package dev.lantern.cli;

import dev.lantern.common.FatalErrors;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.ReloadingAdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.store.backup.Archiver;
import dev.lantern.store.backup.ShardArchive;
import dev.lantern.store.backup.StoreRestorer;
import dev.lantern.witness.WitnessRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Archive the ledger online, and restore it.")
final class BackupCommand {
  private static final String ARCHIVE_DESCRIPTION = "The directory of this cluster's archive.";

  @Command(
      name = "run",
      description = "Archive new journal entries every second, and take periodic snapshots.")
  void runArchiver(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ARCHIVE", description = ARCHIVE_DESCRIPTION) Path directory,
      @Option(names = "--once", description = "Exit as soon as the archive is up to date.")
          boolean isOnce,
      @Option(
              names = "--snapshot-hours",
              paramLabel = "N",
              defaultValue = "24",
              description = "The age at which a snapshot is renewed. Default: 24.")
          int snapshotHours,
      @Option(
              names = "--snapshot-mib-per-second",
              paramLabel = "N",
              defaultValue = "50",
              description = "The rate at which snapshots are read. Default: 50.")
          int mibPerSecond)
      throws IOException, InterruptedException {
    if (snapshotHours < (isOnce ? 0 : 1) || mibPerSecond < 1) {
      throw new OperationException(
          "--snapshot-mib-per-second must be positive, and so must --snapshot-hours without --once");
    }
    Archiver.Settings settings =
        new Archiver.Settings(Duration.ofHours(snapshotHours), (long) mibPerSecond << 20);
    try (ReloadingAdminClient witnesses = new ReloadingAdminClient(cluster::readConfiguration);
        Archiver archiver =
            new Archiver(
                directory, cluster::readConfiguration, () -> readStatus(witnesses), settings)) {
      List<Consumer<Duration>> reporters =
          IntStream.range(0, listWitnesses(witnesses).size())
              .mapToObj(index -> createAgeReporter(witnesses, index, !isOnce))
              .toList();
      if (isOnce) {
        archiver.archiveOnce();
        archiver.findAge().ifPresent(age -> reportAgeOnce(reporters, age));
      } else {
        archiver.archiveContinuously(reporters);
      }
    }
  }

  private static ClusterStatus readStatus(ReloadingAdminClient client) {
    client.reloadFiles(_ -> {});
    return client
        .withNodes(listWitnesses(client))
        .get(WitnessRoutes.CLUSTER_PATH, ClusterStatus.class);
  }

  private static List<NodeConfiguration> listWitnesses(ReloadingAdminClient client) {
    return client.getConfiguration().getNodes(Role.WITNESS);
  }

  private static Consumer<Duration> createAgeReporter(
      ReloadingAdminClient client, int index, boolean isContinuous) {
    return age ->
        client
            .withNodes(listWitnesses(client).stream().skip(index).limit(1).toList())
            .post(
                WitnessRoutes.ARCHIVE_PATH + "?continuous=" + isContinuous,
                new WitnessRoutes.ArchiveReport(age.toMillis()),
                Map.class);
  }

  private static void reportAgeOnce(List<Consumer<Duration>> reporters, Duration age) {
    for (Consumer<Duration> reporter : reporters) {
      try {
        reporter.accept(age);
      } catch (AdminException e) {
        System.err.println(
            "The archive is complete, but a witness was not told: " + e.getMessage());
      }
    }
  }

  @Command(
      name = "verify",
      description = "Read everything that a restore would use. It contacts no node.")
  void verifyArchive(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ARCHIVE", description = ARCHIVE_DESCRIPTION) Path directory)
      throws IOException {
    ClusterConfiguration configuration = cluster.readConfiguration();
    int shardCount = configuration.paymentShardCount();
    DataDirectoryLock.requireShardCount(directory, shardCount);
    DataDirectoryLock.requireCluster(directory, new Secrets(configuration.secretsDirectory()));
    List<String> failures = new ArrayList<>();
    for (int shard = 0; shard <= shardCount; shard++) {
      ShardArchive archive = new ShardArchive(directory, shard);
      try {
        System.out.println(
            formatContents(shard, archive.verifyContents())
                + ", up to date at "
                + archive.findLastSyncTime().map(Instant::toString).orElse("no time"));
      } catch (OperationException e) {
        failures.add(e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new OperationException(
          "The archive cannot be restored:\n  " + String.join("\n  ", failures));
    }
  }

  @Command(name = "restore", description = "Fill the empty data directory of a stopped store.")
  void restoreStore(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "ARCHIVE", description = ARCHIVE_DESCRIPTION) Path directory,
      @Option(
              names = "--node",
              required = true,
              paramLabel = "NAME",
              description = "The store on this machine.")
          String nodeName)
      throws IOException {
    ClusterConfiguration configuration = cluster.readConfiguration();
    NodeConfiguration store = configuration.getNode(nodeName);
    if (store.role() != Role.STORE) {
      throw new OperationException("Node " + nodeName + " is not a store");
    }
    // A disk error is thrown on a storage thread, and the restore would otherwise wait forever.
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.haltProcess(error));
    StoreRestorer.restoreStore(
        configuration,
        store,
        directory,
        (shard, contents) -> System.out.println(formatContents(shard, contents)));
    System.err.println(
        "Restore the site's other stores, and then run 'lantern cluster rebuild-witnesses'.");
  }

  private static String formatContents(int shard, ShardArchive.Contents contents) {
    return "shard %d: snapshot at index %d, journal through index %d, epoch %s"
        .formatted(
            shard,
            contents.snapshot().getIndex(),
            contents.last().getIndex(),
            // Only entries have an epoch, and none may follow the snapshot.
            contents.highestEpoch() == 0 ? "unknown" : Long.toString(contents.highestEpoch()));
  }
}
