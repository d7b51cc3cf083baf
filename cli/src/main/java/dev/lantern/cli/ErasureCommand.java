package dev.lantern.cli;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.store.backup.ArchiveInspector;
import dev.lantern.store.backup.ShardArchive;
import dev.lantern.store.erasure.ErasureReport;
import dev.lantern.store.erasure.ErasureRoutes;
import dev.lantern.store.erasure.Inspection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "erasure", description = "Prove that erased data has left every file.")
final class ErasureCommand {
  /** An inspection reads every byte of a node. */
  private static final Duration INSPECTION_TIMEOUT = Duration.ofDays(2);

  @Command(
      name = "check",
      description = "Search the files of every node, and of archives, for data past its deadline.")
  void checkFiles(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--archive",
              paramLabel = "DIRECTORY",
              description = "A backup archive on this machine. Repeat it for each copy.")
          @Nullable List<Path> archives) {
    ClusterConfiguration configuration = cluster.readConfiguration();
    Map<String, Future<ErasureReport>> reportsBySource = new LinkedHashMap<>();
    try (AdminClient stores = new AdminClient(configuration, Role.STORE);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (NodeConfiguration node : configuration.nodes()) {
        if (node.role() == Role.STORE || node.role() == Role.LOG_REPLICA) {
          AdminClient client =
              stores.withNodes(List.of(node)).withRequestTimeout(INSPECTION_TIMEOUT);
          reportsBySource.put(
              node.name(),
              threads.submit(() -> client.get(ErasureRoutes.REPORT_PATH, ErasureReport.class)));
        }
      }
      for (Path archive : Objects.requireNonNullElse(archives, List.<Path>of())) {
        reportsBySource.put(
            "archive " + archive,
            threads.submit(() -> inspectArchive(configuration, stores, archive)));
      }
    }

    long deadlineSeconds = configuration.getErasure().getDeadline().toSeconds();
    System.out.printf(
        "Checked at %s, with a deadline of %d s%n",
        Instant.now().truncatedTo(ChronoUnit.SECONDS), deadlineSeconds);
    List<String> failedSources = new ArrayList<>();
    reportsBySource.forEach((source, report) -> {
      if (!printReport(source, report, deadlineSeconds)) {
        failedSources.add(source);
      }
    });
    if (archives == null) {
      System.out.println("No archive was inspected: name each one with --archive.");
    }
    if (!failedSources.isEmpty()) {
      throw new OperationException("Erasure is not proven for " + String.join(", ", failedSources));
    }
  }

  private static ErasureReport inspectArchive(
      ClusterConfiguration configuration, AdminClient stores, Path archive) throws IOException {
    DataDirectoryLock.requireShardCount(archive, configuration.paymentShardCount());
    DataDirectoryLock.requireCluster(archive, new Secrets(configuration.secretsDirectory()));
    Inspection inspection =
        new Inspection(
            configuration.getErasure(), ErasureRoutes.createMarkSource(stores), Instant.now());
    for (int shard = 1; shard <= configuration.paymentShardCount(); shard++) {
      new ArchiveInspector(inspection).inspectShard(new ShardArchive(archive, shard));
    }
    return inspection.createReport();
  }

  /** Returns whether {@code source} was inspected and has nothing overdue. */
  private static boolean printReport(
      String source, Future<ErasureReport> result, long deadlineSeconds) {
    if (result.state() != Future.State.SUCCESS) {
      System.out.println(source + ": not inspected: " + result.exceptionNow().getMessage());
      return false;
    }
    ErasureReport report = result.resultNow();
    System.out.printf(
        "%s: %d files, %d records, %d files overdue%n",
        source, report.fileCount(), report.recordCount(), report.findingCount());
    report
        .findings()
        .forEach(finding -> System.out.println("  " + finding.path() + " " + finding.problem()));
    if (report.deadlineSeconds() > deadlineSeconds) {
      System.out.printf(
          "  It runs with a deadline of %d s: restart it%n", report.deadlineSeconds());
      return false;
    }
    return report.findingCount() == 0;
  }
}
