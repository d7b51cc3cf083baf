package dev.lantern.sandbox.cluster;

import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.runtime.Role;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples the witnesses' status in the background. Thread-safe. */
public final class HealthRecorder implements AutoCloseable {
  private static final long PERIOD_MS = 250;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  private final NavigableMap<Long, ClusterHealth> samples = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("health-recorder").daemon().factory());
  private final AdminClient witnesses;

  public HealthRecorder(ClusterDirectory directory) {
    witnesses =
        new AdminClient(ConfigurationFile.read(directory.getConfigurationFile()), Role.WITNESS);
    AdminClient client = witnesses.withRequestTimeout(STATUS_TIMEOUT);
    var _ =
        thread.scheduleWithFixedDelay(
            () ->
                ClusterHealth.fetchHealth(client)
                    .ifPresent(health -> samples.put(System.currentTimeMillis(), health)),
            0,
            PERIOD_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns the samples by Unix time in milliseconds. There are none without a witness leader. */
  public NavigableMap<Long, ClusterHealth> getSamples() {
    return new TreeMap<>(samples);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    witnesses.close();
  }
}
