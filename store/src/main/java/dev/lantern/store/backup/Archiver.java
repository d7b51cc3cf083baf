package dev.lantern.store.backup;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.ReloadingAdminClient;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.store.backup.ShardArchiveWriter.GapException;
import dev.lantern.store.backup.ShardArchiveWriter.LeaderBehindException;
import dev.lantern.store.backup.ShardArchiveWriter.Progress;
import dev.lantern.store.backup.ShardArchiveWriter.SnapshotOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies committed entries and snapshots from the stores' admin ports into a directory. */
public final class Archiver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  /** Lets concurrent requests that wait for the archive share one fsync. */
  private static final Duration MIN_POLL_PERIOD = Duration.ofMillis(20);

  private static final Duration MAX_FILE_CLOCK_LEAD = Duration.ofMinutes(1);
  private static final int MAX_SNAPSHOT_ATTEMPTS = 3;
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(10);
  private static final Duration MIN_VERIFICATION_PAUSE = Duration.ofSeconds(10);

  /**
   * How often, and how fast, snapshots are taken.
   *
   * @param deposedLeaderTimeout how long the witnesses' status can still name a deposed leader
   */
  public record Settings(
      Duration snapshotInterval, long snapshotBytesPerSecond, Duration deposedLeaderTimeout) {
    public Settings(Duration snapshotInterval, long snapshotBytesPerSecond) {
      this(snapshotInterval, snapshotBytesPerSecond, ELECTION_TIMEOUT);
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private interface DelaySource {
    Duration getDelay() throws IOException;
  }

  private final Path directory;
  private final Supplier<ClusterStatus> statusReader;
  private final Settings settings;
  private final ReloadingAdminClient client;
  private final DataDirectoryLock lock;
  private final List<ShardArchiveWriter> writers = new ArrayList<>();
  private final Secrets secrets;

  /** An archive of release 0.2.0 names no cluster, and is bound only after these shards match. */
  private final Set<Integer> uncomparedShards = new HashSet<>();

  /**
   * The shards whose last read of entries succeeded, which shows that they continue the archive.
   */
  private final Set<Integer> matchingShards = ConcurrentHashMap.newKeySet();

  /** When each shard's current run of reads from a leader that is behind the archive began. */
  private final Map<Integer, Long> behindSinceNanosByShard = new ConcurrentHashMap<>();

  private volatile ClusterStatus status;
  private volatile long statusNanos;

  /** Locks {@code directory}, and continues the archive in it. */
  public Archiver(
      Path directory,
      Supplier<ClusterConfiguration> configurationReader,
      Supplier<ClusterStatus> statusReader,
      Settings settings)
      throws IOException {
    this.directory = directory;
    this.statusReader = statusReader;
    this.settings = settings;
    this.client = new ReloadingAdminClient(configurationReader);
    ClusterConfiguration configuration = client.getConfiguration();
    this.status = statusReader.get();
    this.statusNanos = System.nanoTime();
    this.lock =
        new DataDirectoryLock(
            PrivateFiles.createDirectories(directory), configuration.paymentShardCount());
    this.secrets = new Secrets(configuration.secretsDirectory());
    boolean hasAuthority;
    try {
      hasAuthority = DataDirectoryLock.requireCluster(directory, secrets);
    } catch (IOException | OperationException e) {
      lock.close();
      throw e;
    }
    // An older release would misread the commands that this archive can come to hold.
    lock.pinFormatVersion(FormatVersions.CURRENT);
    for (int shard = 0; shard <= configuration.paymentShardCount(); shard++) {
      writers.add(new ShardArchiveWriter(new ShardArchive(directory, shard)));
      if (!hasAuthority && writers.getLast().getLastIndex() > 0) {
        uncomparedShards.add(shard);
      }
    }
    if (uncomparedShards.isEmpty()) {
      lock.bindToCluster(secrets);
    }
  }

  /** Returns when the archive can restore everything that was committed before the call. */
  public void archiveOnce() throws IOException, InterruptedException {
    catchUpWithLeaders();
    for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
      copyEntriesDuringSnapshots();
      catchUpWithLeaders();
      if (areAllShardsRestorable()) {
        return;
      }
    }
    throw new OperationException(
        "The archive cannot be restored: the stores trimmed entries before they were archived, or a"
            + " file was damaged, in each of %d attempts".formatted(MAX_SNAPSHOT_ATTEMPTS));
  }

  /** Returns the time since every shard could restore all of its entries, if that ever held. */
  public Optional<Duration> findAge() throws IOException {
    Instant now = Instant.now();
    Instant oldestTime = now;
    for (ShardArchiveWriter writer : writers) {
      Optional<Instant> time = writer.findLastSyncTime();
      if (time.isEmpty() || time.get().isAfter(now.plus(MAX_FILE_CLOCK_LEAD))) {
        return Optional.empty();
      }
      oldestTime = time.get().isBefore(oldestTime) ? time.get() : oldestTime;
    }
    return Optional.of(Duration.between(oldestTime, now));
  }

  /**
   * Retries every failure of the network or a disk. Ends only if the archive has diverged.
   *
   * @param ageReporters each is called every second, on its own thread, with {@link #findAge}
   */
  public void archiveContinuously(List<Consumer<Duration>> ageReporters)
      throws InterruptedException {
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    CompletionService<Void> tasks = new ExecutorCompletionService<>(executor);
    tasks.submit(() -> repeatStep("read the cluster status", this::refreshStatus));
    for (ShardArchiveWriter writer : writers) {
      tasks.submit(() ->
          repeatStep(
              "archive shard " + writer.getShard(),
              () -> requireUpToDate(writer),
              () -> reportProgress(writer)));
    }
    for (Consumer<Duration> reporter : ageReporters) {
      tasks.submit(
          () -> repeatStep("report the archive's age", () -> findAge().ifPresent(reporter)));
    }
    tasks.submit(() -> repeatStep("take snapshots", this::copyDueSnapshots));
    tasks.submit(() -> repeatStep("verify the archive", () -> {}, this::runVerificationPass));
    try {
      tasks.take().get();
    } catch (ExecutionException e) {
      throw new OperationException(
          "Archiving stopped", Objects.requireNonNullElse(e.getCause(), e));
    } finally {
      executor.shutdownNow();
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    try (lock) {
      for (ShardArchiveWriter writer : writers) {
        writer.close();
      }
    }
  }

  private void refreshStatus() {
    client.reloadFiles(this::bindToSameCluster);
    status = statusReader.get();
    statusNanos = System.nanoTime();
  }

  /** Records a new authority that accompanies a recorded one, or throws for another cluster. */
  private synchronized void bindToSameCluster(ClusterConfiguration configuration)
      throws IOException {
    DataDirectoryLock.requireShardCount(directory, configuration.paymentShardCount());
    Secrets currentSecrets = new Secrets(configuration.secretsDirectory());
    if (DataDirectoryLock.requireCluster(directory, currentSecrets)) {
      lock.bindToCluster(currentSecrets);
    }
  }

  /** The stores keep too little journal to wait until every snapshot is copied and read. */
  private void copyEntriesDuringSnapshots() throws IOException, InterruptedException {
    FutureTask<Boolean> snapshots =
        new FutureTask<>(() -> {
          copyDueSnapshots();
          // A new snapshot reuses the segments' files without reading them.
          verifySnapshots(Long.MAX_VALUE);
          return true;
        });
    Thread thread = Thread.ofVirtual().start(snapshots);
    while (!thread.join(POLL_PERIOD)) {
      for (ShardArchiveWriter writer : writers) {
        try {
          refreshStatus();
          copyEntries(writer);
        } catch (IOException | AdminException e) {
          LOG.warn("Cannot archive shard {}; retrying: {}", writer.getShard(), e.getMessage());
        }
      }
    }
    if (snapshots.state() == Future.State.FAILED) {
      throw new OperationException("Cannot take a snapshot", snapshots.exceptionNow());
    }
  }

  private void verifySnapshots(long bytesPerSecond) throws IOException {
    for (ShardArchiveWriter writer : writers) {
      writer.verifySnapshot(bytesPerSecond);
    }
  }

  /** Returns a pause with which the passes take at most a tenth of the time. */
  private Duration runVerificationPass() throws IOException {
    long startNanos = System.nanoTime();
    verifySnapshots(settings.snapshotBytesPerSecond());
    return MIN_VERIFICATION_PAUSE.plusNanos(9 * (System.nanoTime() - startNanos));
  }

  private boolean areAllShardsRestorable() throws IOException {
    for (ShardArchiveWriter writer : writers) {
      if (!writer.isRestorable()) {
        return false;
      }
    }
    return true;
  }

  private void catchUpWithLeaders() throws IOException, InterruptedException {
    for (ShardArchiveWriter writer : writers) {
      catchUpWithLeader(writer);
    }
  }

  /** Outlasts an election. */
  private void catchUpWithLeader(ShardArchiveWriter writer)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    refreshStatus();
    while (!copyEntries(writer)) {
      if (System.nanoTime() - startNanos > ELECTION_TIMEOUT.toNanos()) {
        throw new OperationException(
            "The archive may lack approvals, because shard %d has no serving leader: see 'lantern status'"
                .formatted(writer.getShard()));
      }
      Thread.sleep(POLL_PERIOD);
      refreshStatus();
    }
  }

  private void requireUpToDate(ShardArchiveWriter writer) throws IOException {
    long lastStatusNanos = statusNanos;
    Long previousNanos = behindSinceNanosByShard.remove(writer.getShard());
    try {
      if (!copyEntries(writer)) {
        throw new IOException("it has no serving leader");
      }
    } catch (LeaderBehindException e) {
      long behindSinceNanos = Objects.requireNonNullElseGet(previousNanos, System::nanoTime);
      // The current leader has every committed entry, and only a much later status shows that
      // this leader is not deposed.
      if (lastStatusNanos - behindSinceNanos > settings.deposedLeaderTimeout().toNanos()) {
        throw new OperationException(
            "Shard %d: %s. %s"
                .formatted(
                    writer.getShard(), e.getMessage(), ShardArchiveWriter.LOST_ENTRIES_ADVICE));
      }
      behindSinceNanosByShard.put(writer.getShard(), behindSinceNanos);
      throw e;
    }
  }

  /**
   * Tells the leader what a restore would reach. It responds after about {@link #POLL_PERIOD}, or
   * sooner if a request waits for the archive. Returns how much longer to wait before the next
   * read.
   */
  private Duration reportProgress(ShardArchiveWriter writer) throws IOException {
    if (!writer.isRestorable()) {
      return POLL_PERIOD;
    }
    String path = BackupRoutes.getProgressPath(writer.getShard(), writer.getLastIndex());
    try {
      client
          .withNodes(listStores(writer.getShard(), true))
          .withRequestTimeout(POLL_PERIOD.multipliedBy(2))
          .post(path, Map.of(), Map.class);
      return MIN_POLL_PERIOD;
    } catch (AdminException e) {
      // Release 0.3.0 lacks the route, and the next read reports any other cause.
      return POLL_PERIOD;
    }
  }

  /**
   * Returns whether the archive is up to date. Reads from the leader, because a follower that is
   * cut off would look up to date.
   */
  private boolean copyEntries(ShardArchiveWriter writer) throws IOException {
    Progress progress = Progress.MORE_ENTRIES;
    long maxStartIndex = 0;
    while (progress == Progress.MORE_ENTRIES) {
      String path = BackupRoutes.getEntriesPath(writer.getShard(), writer.startRead());
      boolean isServing = status.shards().get(writer.getShard()).state().equals("serving");
      try (InputStream source = openStream(listStores(writer.getShard(), true), path)) {
        progress = writer.appendEntries(source, isServing, maxStartIndex);
      } catch (GapException e) {
        copyFromLogReplicas(writer, e.startIndex);
        maxStartIndex = e.startIndex;
        continue;
      } catch (IOException | RuntimeException e) {
        matchingShards.remove(writer.getShard());
        throw e;
      }
      matchingShards.add(writer.getShard());
    }
    recordComparison(writer.getShard());
    // The leader in an old status may be deposed, and would look up to date too.
    if (progress == Progress.UP_TO_DATE
        && System.nanoTime() - statusNanos < MAX_STATUS_AGE.toNanos()) {
      writer.recordSync();
    }
    return progress == Progress.UP_TO_DATE;
  }

  /** A leader that has skipped its tail lacks those entries, and the log replicas have them. */
  private void copyFromLogReplicas(ShardArchiveWriter writer, long endIndex) {
    for (NodeConfiguration node : client.getConfiguration().getNodes(Role.LOG_REPLICA)) {
      long index = 0;
      while (index < writer.getLastIndex() && writer.getLastIndex() < endIndex) {
        index = writer.getLastIndex();
        String path = BackupRoutes.getEntriesPath(writer.getShard(), index);
        try (InputStream source = openStream(List.of(node), path)) {
          writer.appendEntries(source, false, 0);
        } catch (IOException | AdminException e) {
          LOG.warn(
              "Cannot close a gap: shard={} node={} cause={}",
              writer.getShard(),
              node.name(),
              e.getMessage());
        }
      }
    }
  }

  private synchronized void recordComparison(int shard) throws IOException {
    if (uncomparedShards.equals(Set.of(shard))) {
      lock.bindToCluster(secrets);
    }
    uncomparedShards.remove(shard);
  }

  /** Takes one snapshot at a time. A shard that fails does not hold up the others. */
  private void copyDueSnapshots() throws IOException {
    IOException failure = null;
    for (ShardArchiveWriter writer : writers) {
      try {
        copySnapshotIfDue(writer);
      } catch (IOException | AdminException e) {
        failure = new IOException("shard " + writer.getShard() + ": " + e.getMessage(), e);
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void copySnapshotIfDue(ShardArchiveWriter writer) throws IOException {
    Duration passInterval = client.getConfiguration().getErasure().getPassInterval();
    if (!matchingShards.contains(writer.getShard())
        || !writer.needsSnapshot(
            Collections.min(List.of(settings.snapshotInterval(), passInterval)))) {
      return;
    }
    int shard = writer.getShard();
    List<NodeConfiguration> followers = listStores(shard, false);
    List<NodeConfiguration> stores = followers.isEmpty() ? listStores(shard, true) : followers;
    try (InputStream source = openStream(stores, BackupRoutes.getSnapshotPath(shard))) {
      LogPosition position =
          writer.addSnapshot(
              source,
              new SnapshotOptions(
                  settings.snapshotBytesPerSecond(),
                  passInterval.multipliedBy(2),
                  name -> readSegment(shard, name)));
      LOG.info("Stored a snapshot: shard={} index={}", shard, position.getIndex());
    }
  }

  /** Any store has any segment, so a takeover during a long copy costs nothing. */
  private byte[] readSegment(int shard, String name) throws IOException {
    List<NodeConfiguration> stores = new ArrayList<>(listStores(shard, false));
    stores.addAll(listStores(shard, true));
    IOException failure = new IOException("No store is in sync for shard " + shard);
    for (NodeConfiguration store : stores) {
      try (InputStream source =
          openStream(List.of(store), BackupRoutes.getSegmentPath(shard, name))) {
        return source.readAllBytes();
      } catch (IOException | AdminException e) {
        failure = new IOException(e.getMessage(), e);
      }
    }
    throw failure;
  }

  private List<NodeConfiguration> listStores(int shard, boolean isLeader) {
    ClusterStatus.Shard shardStatus = status.shards().get(shard);
    return client.getConfiguration().getNodes(Role.STORE).stream()
        .filter(store -> shardStatus.inSync().contains(store.name()))
        .filter(store -> store.name().equals(shardStatus.leader()) == isLeader)
        .toList();
  }

  private InputStream openStream(List<NodeConfiguration> stores, String path) throws IOException {
    if (stores.isEmpty()) {
      throw new IOException("No store is in sync for " + path);
    }
    return client.withNodes(stores).openStream("GET", path, null);
  }

  private static Void repeatStep(String description, Step step) throws InterruptedException {
    return repeatStep(description, step, () -> POLL_PERIOD);
  }

  private static Void repeatStep(String description, Step step, DelaySource delayAfterSuccess)
      throws InterruptedException {
    boolean isFailing = false;
    while (true) {
      Duration delay = POLL_PERIOD;
      try {
        step.run();
        delay = delayAfterSuccess.getDelay();
        if (isFailing) {
          LOG.info("Can {} again", description);
        }
        isFailing = false;
      } catch (IOException | AdminException e) {
        if (!isFailing) {
          LOG.warn("Cannot {}; retrying: {}", description, e.getMessage());
        }
        isFailing = true;
      }
      Thread.sleep(delay);
    }
  }
}
