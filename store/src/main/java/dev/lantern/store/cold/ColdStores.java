package dev.lantern.store.cold;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ColdStorageSettings;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Sha256;
import dev.lantern.replication.storage.ColdStorage;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One store's access to its {@link ObjectStore}, for all of its shards. Thread-safe. */
public final class ColdStores implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ColdStores.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the threads that a hung file system can hold. */
  private static final int MAX_CALL_COUNT = 256;

  private static final int LOCATION_HASH_BYTES = 8;

  private interface Call<T> {
    T run() throws IOException;
  }

  private final ObjectStore objects;
  private final @Nullable Path privateDirectory;
  private final Path markerDirectory;
  private final long hotWindowBytesPerShard;
  private final Semaphore permits = new Semaphore(MAX_CALL_COUNT);
  private final AtomicBoolean isFailing = new AtomicBoolean();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("cold-", 0).factory());
  private final Histogram callSeconds =
      Histogram.builder()
          .name("lantern_cold_storage_call_seconds")
          .help("Duration of the successful calls to cold storage")
          .labelNames("operation")
          .classicOnly()
          .build();
  private final Counter failures =
      Counter.builder()
          .name("lantern_cold_storage_failures_total")
          .help("Calls to cold storage that failed, and verified objects that were found lost")
          .labelNames("cause")
          .build();

  /**
   * Creates the access.
   *
   * @param privateDirectory that of {@code objects}, if no other store can use it
   * @param stateDirectory is on the store's own disk, and records the verified objects
   */
  private ColdStores(
      ObjectStore objects,
      @Nullable Path privateDirectory,
      Path stateDirectory,
      long hotWindowBytesPerShard) {
    this.privateDirectory = privateDirectory;
    this.objects = objects;
    // Nothing that was verified in one location counts after a move to another.
    byte[] hash = Sha256.createDigest().digest(objects.getLocation().getBytes(UTF_8));
    this.markerDirectory =
        stateDirectory.resolve(
            "verified-" + HexFormat.of().formatHex(hash, 0, LOCATION_HASH_BYTES));
    this.hotWindowBytesPerShard = hotWindowBytesPerShard;
    failures.initLabelValues("unavailable");
    failures.initLabelValues("lost_object");
  }

  /** Opens what {@code configuration} sets for {@code store}. It contacts no service yet. */
  public static ColdStores open(
      ClusterConfiguration configuration, NodeConfiguration store, Path stateDirectory) {
    ColdStorageSettings settings = configuration.getColdStorage();
    // The sites stay two copies even if they are given one directory.
    String site = "site-" + store.location().getLabel();
    Path defaultDirectory = store.dataDirectory().resolve("cold");
    ColdStorageSettings.Target target =
        settings
            .findTarget(store.location())
            .orElse(new ColdStorageSettings.Target(defaultDirectory, null));
    ObjectStore objects =
        target.s3() instanceof ColdStorageSettings.Bucket bucket
            ? new S3ObjectStore(bucket, site + "/")
            : new DirectoryObjectStore(Objects.requireNonNull(target.directory()).resolve(site));
    long storeCount =
        configuration.getNodes(Role.STORE).stream()
            .filter(node -> node.location() == store.location())
            .count();
    long hostedShardCount =
        Math.ceilDiv(
            (long) configuration.paymentShardCount() * configuration.replicasPerSite(), storeCount);
    return new ColdStores(
        objects,
        settings.findTarget(store.location()).isEmpty() ? defaultDirectory.resolve(site) : null,
        stateDirectory,
        settings.getHotWindowBytes() / hostedShardCount);
  }

  /** Returns cold storage that is never written, because the hot window has no limit. */
  public static ColdStores createUnused(Path stateDirectory) {
    return new ColdStores(
        new DirectoryObjectStore(stateDirectory.resolve("cold")),
        null,
        stateDirectory,
        Long.MAX_VALUE);
  }

  /** Opens the objects of {@code shard}, with callbacks on {@code loop}. Blocks on the disk. */
  public ColdStorage openShard(int shard, Executor loop) throws IOException {
    String prefix = getKeyPrefix(shard);
    return new ShardObjects(prefix, new VerifiedObjects(markerDirectory.resolve(prefix)), loop);
  }

  public ObjectStore getObjects() {
    return objects;
  }

  public static String getKeyPrefix(int shard) {
    return "shard-" + shard + "/";
  }

  /** Forgets the objects of a removed replica, and deletes those that no other store shares. */
  public void deleteShard(int shard) throws IOException {
    DurableFiles.deleteRecursively(markerDirectory.resolve(getKeyPrefix(shard)));
    if (privateDirectory != null) {
      DurableFiles.deleteRecursively(privateDirectory.resolve(getKeyPrefix(shard)));
    }
  }

  public void registerMetrics(PrometheusRegistry registry) {
    registry.register(callSeconds);
    registry.register(failures);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    objects.close();
  }

  private <T> T measureCall(String operation, Call<T> call) throws IOException {
    long startNanos = System.nanoTime();
    T result = call.run();
    callSeconds.labelValues(operation).observe((System.nanoTime() - startNanos) / 1e9);
    if (isFailing.getAndSet(false)) {
      LOG.info("Cold storage responds again: location={}", objects.getLocation());
    }
    return result;
  }

  private void recordFailure(Throwable cause) {
    failures.labelValues("unavailable").inc();
    if (!isFailing.getAndSet(true)) {
      LOG.warn("Cold storage fails: location={} cause={}", objects.getLocation(), cause.toString());
    }
  }

  private final class ShardObjects implements ColdStorage {
    private final String keyPrefix;
    private final VerifiedObjects verified;
    private final Executor loop;

    ShardObjects(String keyPrefix, VerifiedObjects verified, Executor loop) {
      this.keyPrefix = keyPrefix;
      this.verified = verified;
      this.loop = loop;
    }

    @Override
    public long getHotWindowBytes() {
      return hotWindowBytesPerShard;
    }

    @Override
    public void readObject(String name, Predicate<byte[]> verifier, Consumer<ReadResult> onRead) {
      submitCall(() -> readVerifiedObject(name, verifier), ReadFailure.UNAVAILABLE, onRead);
    }

    @Override
    public void findUnlistedObjects(Consumer<List<String>> onListed) {
      Call<List<String>> comparison =
          () -> {
            List<String> names = verified.listNames();
            Set<String> keys = Set.copyOf(objects.listKeys(keyPrefix));
            return names.stream().filter(name -> !keys.contains(keyPrefix + name)).toList();
          };
      submitCall(() -> measureCall("list", comparison), List.of(), onListed);
    }

    @Override
    public void writeObject(String name, byte[] content, Consumer<Boolean> onWritten) {
      Call<Boolean> write =
          () -> {
            objects.writeObject(keyPrefix + name, content);
            return true;
          };
      submitCall(() -> measureCall("write", write), false, onWritten);
    }

    @Override
    public void deleteObject(String name, Consumer<Boolean> onDeleted) {
      Call<Boolean> deletion =
          () -> {
            objects.deleteObject(keyPrefix + name);
            return true;
          };
      submitCall(() -> measureCall("delete", deletion), false, onDeleted);
    }

    @Override
    public OptionalLong findVerifiedRevision(String name) {
      return verified.findRevision(name);
    }

    @Override
    public void recordVerification(String name, long revision, Consumer<Boolean> onRecorded) {
      submitCall(
          () -> {
            verified.addObject(name, revision);
            return true;
          },
          false,
          onRecorded);
    }

    @Override
    public void removeVerification(String name) {
      verified
          .withdrawObject(name)
          .ifPresent(revision ->
              submitCall(
                  () -> {
                    verified.deleteMarker(name, revision);
                    return true;
                  },
                  false,
                  _ -> {}));
    }

    private ReadResult readVerifiedObject(String name, Predicate<byte[]> verifier)
        throws IOException {
      Optional<byte[]> file = measureCall("read", () -> objects.readObject(keyPrefix + name));
      if (file.isPresent() && verifier.test(file.get())) {
        return new Content(file.get());
      }
      if (verified.findRevision(name).isPresent()) {
        failures.labelValues("lost_object").inc();
      }
      return file.isPresent() ? ReadFailure.CORRUPT : ReadFailure.ABSENT;
    }

    private <T> void submitCall(Call<T> call, T failure, Consumer<T> onEnded) {
      CompletableFuture<T> result = new CompletableFuture<>();
      if (threads.isShutdown() || !permits.tryAcquire()) {
        result.completeExceptionally(new IOException(MAX_CALL_COUNT + " calls are in progress"));
      } else {
        threads.execute(() -> {
          try {
            result.complete(call.run());
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          } finally {
            permits.release();
          }
        });
      }
      var _ =
          result
              .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .whenComplete((value, cause) -> {
                if (cause != null) {
                  recordFailure(cause);
                }
                loop.execute(() -> onEnded.accept(cause == null ? value : failure));
              });
    }
  }
}
