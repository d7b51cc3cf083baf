package dev.lantern.store.backup;

import static dev.lantern.store.backup.TestClusters.STORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SegmentRevision;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.segment.TestSegment;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.store.proto.BackupRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives once from a store that commits and trims entries during each snapshot. */
class ArchiverTest {
  private static final int ENTRIES_PER_SNAPSHOT = 10;

  @TempDir private Path directory;
  private ClusterConfiguration configuration;
  private final List<ModelShard> shards = Arrays.asList(new ModelShard(), new ModelShard());
  private Duration snapshotInterval = Duration.ofDays(1);
  private volatile Duration retention = Duration.ofSeconds(10);
  private volatile List<TestSegment> segments = List.of();
  private volatile boolean isFromLeader;
  private volatile boolean areWitnessesReachable = true;

  @BeforeEach
  void createCluster() throws IOException {
    configuration = TestClusters.createCluster(directory);
  }

  @Test
  void copiesEntriesWhileItTakesSnapshots() throws Exception {
    archiveOnce();

    assertThat(new ShardArchive(directory.resolve("archive"), 1).verifyContents().last())
        .isEqualTo(createPosition(ENTRIES_PER_SNAPSHOT));
  }

  @Test
  void readsFromALogReplicaTheEntriesThatTheLeaderHasSkipped() throws Exception {
    archiveOnce();
    ModelShard leader = shards.get(1);
    leader.startIndex = 25;
    leader.commitIndex = 30;
    ModelShard tail = new ModelShard();
    tail.commitIndex = 27;

    String name = "log-replica-4";
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    try (AdminServer logReplica =
        new AdminServer(secrets.getNodeIdentity(name), secrets.readAdminTokenHash())) {
      logReplica.addStreamRoute("GET", "/v1/backup/shards/1/entries", "x/y", tail::sendEntries);
      logReplica.start(configuration.getNode(name).admin().listen());
      archiveOnce();
    }

    ShardArchive.Contents contents =
        new ShardArchive(directory.resolve("archive"), 1).verifyContents();
    assertThat(contents.snapshot().getIndex()).isZero();
    assertThat(contents.last()).isEqualTo(createPosition(30));
  }

  @Test
  void repairsAnAbsentAndATruncatedSegmentInOneRun() throws Exception {
    segments = List.of(TestSegment.createSegment(1), TestSegment.createSegment(2));
    archiveOnce();
    try (Stream<Path> paths = Files.list(directory.resolve("archive/shard-1/segments"))) {
      List<Path> files = paths.toList();
      Files.delete(files.getFirst());
      Files.write(files.getLast(), new byte[1]);
    }

    archiveOnce();

    assertThat(new ShardArchive(directory.resolve("archive"), 1).verifyContents().last())
        .isEqualTo(createPosition(3 * ENTRIES_PER_SNAPSHOT));
  }

  @Test
  void failsIfEveryAttemptLeavesAGap() {
    retention = Duration.ZERO;

    assertThatThrownBy(this::archiveOnce).hasMessageContaining("cannot be restored");
  }

  @Test
  void neitherContinuesNorRestoresTheArchiveOfAnotherCluster() throws Exception {
    archiveOnce();
    configuration = TestClusters.createCluster(Files.createDirectory(directory.resolve("other")));

    assertThatThrownBy(this::archiveOnce).hasMessageContaining("belongs to another cluster");
    assertThatThrownBy(() ->
            StoreRestorer.restoreStore(
                configuration,
                configuration.getNode(STORE),
                directory.resolve("archive"),
                (_, _) -> {}))
        .hasMessageContaining("belongs to another cluster");
    assertThat(configuration.getNode(STORE).dataDirectory()).doesNotExist();
  }

  @Test
  void bindsAnArchiveWithoutAnAuthorityOnlyToTheClusterThatContinuesIt() throws Exception {
    archiveOnce();
    Path archive = directory.resolve("archive");
    try (var markers = Files.newDirectoryStream(archive, "cluster-authority-*")) {
      for (Path marker : markers) {
        Files.delete(marker);
      }
    }
    ClusterConfiguration owner = configuration;
    configuration = TestClusters.createCluster(Files.createDirectory(directory.resolve("other")));
    ModelShard ownShard = shards.set(1, new ModelShard());
    assertThatThrownBy(this::archiveOnce).hasMessageContaining("the archive already has index");

    configuration = owner;
    shards.set(1, ownShard);
    archiveOnce();

    assertThat(DataDirectoryLock.requireCluster(archive, new Secrets(owner.secretsDirectory())))
        .isTrue();
  }

  @Test
  void followsARotatedTokenWithoutARestart() throws Exception {
    try (Archiver archiver = createArchiver()) {
      Files.writeString(configuration.secretsDirectory().resolve("admin.token"), "n".repeat(64));
      SecretsInitializer.createMissingSecrets(configuration);

      archiveOnce(archiver);

      assertThat(archiver.findAge()).isPresent();
    }
  }

  @Test
  void followsAStoreToANewAddressWithoutARestart() throws Exception {
    try (Archiver archiver = createArchiver()) {
      // The same authority, and a new certificate for another random address.
      Files.delete(
          new Secrets(configuration.secretsDirectory()).getNodeIdentity(STORE).certificateFile());
      configuration = TestClusters.createCluster(directory);

      archiveOnce(archiver);

      assertThat(archiver.findAge()).isPresent();
    }
  }

  @Test
  void doesNotFollowItsConfigurationFileToAnotherCluster() throws Exception {
    try (Archiver archiver = createArchiver()) {
      configuration = TestClusters.createCluster(Files.createDirectory(directory.resolve("other")));

      assertThatThrownBy(() -> archiveOnce(archiver)).isInstanceOf(AdminException.class);
      assertThat(archiver.findAge()).isEmpty();
    }
  }

  @Test
  void takesNoSnapshotOfAClusterThatDoesNotContinueTheArchive() throws Exception {
    archiveOnce();
    ModelShard otherShard = new ModelShard();
    shards.set(1, otherShard);
    shards.set(0, otherShard);
    snapshotInterval = Duration.ZERO;

    try (Archiver archiver = createArchiver();
        var _ = startStore();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var task = startArchiving(archiver, executor);
      // Three rounds of both shards, a second apart.
      boolean hasRead = otherShard.reads.tryAcquire(6, 1, TimeUnit.MINUTES);
      task.cancel(true);
      assertThat(hasRead).isTrue();
    }

    assertThat(otherShard.hasSnapshotRequest).isFalse();
  }

  @Test
  void followsAReplacedAuthorityWithoutARestart() throws Exception {
    Path authorityFile = new Secrets(configuration.secretsDirectory()).getCaCertificateFile();
    String oldAuthority = Files.readString(authorityFile);
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    ClusterConfiguration replacement = TestClusters.createCluster(otherDirectory);
    String newAuthority =
        Files.readString(new Secrets(replacement.secretsDirectory()).getCaCertificateFile());
    try (Archiver archiver = createArchiver()) {
      Files.writeString(authorityFile, newAuthority + oldAuthority);
      archiveOnce(archiver);
      // Only the new authority, with another token and another address.
      configuration = replacement;

      archiveOnce(archiver);
    }

    archiveOnce();
  }

  @Test
  void stopsWhenTheCurrentLeaderStaysBehindTheArchive() throws Exception {
    archiveOnce();
    shards.set(1, new ModelShard());
    isFromLeader = true;

    try (Archiver archiver = createArchiver();
        var _ = startStore();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var task = startArchiving(archiver, executor);
      try {
        assertThatThrownBy(() -> task.get(30, TimeUnit.SECONDS))
            .hasStackTraceContaining("back up to a new directory");
      } finally {
        task.cancel(true);
      }
    }
  }

  @Test
  void retriesALeaderThatIsBehindTheArchiveWhileNoWitnessConfirmsIt() throws Exception {
    archiveOnce();
    ModelShard deposedShard = new ModelShard();
    shards.set(1, deposedShard);
    isFromLeader = true;

    try (Archiver archiver = createArchiver();
        var _ = startStore();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      areWitnessesReachable = false;
      var task = startArchiving(archiver, executor);
      boolean hasRead = deposedShard.reads.tryAcquire(3, 30, TimeUnit.SECONDS);
      assertThat(task.cancel(true)).isTrue();
      assertThat(hasRead).isTrue();
    }
  }

  private static Future<Boolean> startArchiving(Archiver archiver, ExecutorService executor) {
    return executor.submit(() -> {
      archiver.archiveContinuously(List.of());
      return true;
    });
  }

  private Archiver createArchiver() throws IOException {
    return new Archiver(
        directory.resolve("archive"),
        () -> configuration,
        this::createStatus,
        new Archiver.Settings(snapshotInterval, 1 << 30, Duration.ZERO));
  }

  private void archiveOnce() throws Exception {
    try (Archiver archiver = createArchiver()) {
      archiveOnce(archiver);
    }
  }

  private void archiveOnce(Archiver archiver) throws Exception {
    try (var _ = startStore()) {
      archiver.archiveOnce();
    }
  }

  private AdminServer startStore() throws IOException {
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    AdminServer store =
        new AdminServer(secrets.getNodeIdentity(STORE), secrets.readAdminTokenHash());
    for (int shard = 0; shard < shards.size(); shard++) {
      String path = "/v1/backup/shards/" + shard;
      store.addStreamRoute("GET", path + "/entries", "x/y", shards.get(shard)::sendEntries);
      store.addStreamRoute("GET", path + "/snapshot", "x/y", shards.get(shard)::sendSnapshot);
      for (TestSegment segment : segments) {
        store.addStreamRoute(
            "GET",
            BackupRoutes.getSegmentPath(shard, SegmentFormat.getFileName(segment.segment())),
            "x/y",
            (_, body) -> segment.file().writeTo(body));
      }
    }
    store.start(configuration.getNode(STORE).admin().listen());
    return store;
  }

  private ClusterStatus createStatus() {
    if (!areWitnessesReachable) {
      throw new AdminException(503, "No witness responds");
    }
    List<ClusterStatus.Shard> shards =
        Stream.of(0, 1)
            .map(shard ->
                new ClusterStatus.Shard(
                    shard, "serving", 1, STORE, List.of(STORE), List.of(STORE), 0, 0))
            .toList();
    return Json.MAPPER.convertValue(
        Map.of("nodes", List.of(), "shards", shards), ClusterStatus.class);
  }

  private static LogPosition createPosition(long index) {
    return LogPosition.newBuilder().setIndex(index).setTerm(Math.min(index, 1)).build();
  }

  private final class ModelShard {
    private final Semaphore reads = new Semaphore(0);
    private volatile boolean hasSnapshotRequest;
    private long startIndex;
    private long commitIndex;
    private CompletableFuture<Boolean> entriesRead = new CompletableFuture<>();

    synchronized void sendEntries(AdminRequest request, OutputStream body) throws IOException {
      long index =
          Math.clamp(Long.parseLong(request.getQueryParameter("after")), startIndex, commitIndex);
      EntryRange.Builder range =
          EntryRange.newBuilder().setPrevious(createPosition(index)).setCommitIndex(commitIndex);
      while (index + range.getEntriesCount() < commitIndex) {
        range.addEntries(Entry.newBuilder().setTerm(1).build().toByteString());
      }
      BackupRecord.Builder record = BackupRecord.newBuilder().setEntries(range);
      (isFromLeader ? record.setIsFromLeader(true) : record).build().writeDelimitedTo(body);
      entriesRead.complete(true);
      reads.release();
    }

    /** Trims the new entries once they have been read, or after {@code retention}. */
    void sendSnapshot(AdminRequest unusedRequest, OutputStream body) throws IOException {
      hasSnapshotRequest = true;
      CompletableFuture<Boolean> isRead = new CompletableFuture<>();
      BackupRecord.Builder record = BackupRecord.newBuilder();
      synchronized (this) {
        record.setSnapshotPosition(createPosition(commitIndex));
        commitIndex += ENTRIES_PER_SNAPSHOT;
        entriesRead = isRead;
        startIndex = retention.isZero() ? commitIndex : startIndex;
      }
      isRead.completeOnTimeout(false, retention.toMillis(), TimeUnit.MILLISECONDS).join();
      synchronized (this) {
        startIndex = commitIndex;
      }
      record.build().writeDelimitedTo(body);
      for (TestSegment segment : segments) {
        SegmentRevision revision =
            SegmentRevision.newBuilder().setSegment(segment.segment()).build();
        record
            .setSnapshotChunk(ArchivedSegments.encodeList(List.of(revision)))
            .build()
            .writeDelimitedTo(body);
      }
      record.setSnapshotChunk(ByteString.EMPTY).build().writeDelimitedTo(body);
    }
  }
}
