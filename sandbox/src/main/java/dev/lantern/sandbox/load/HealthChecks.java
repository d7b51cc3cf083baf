package dev.lantern.sandbox.load;

import dev.lantern.sandbox.cluster.GatewayProbe;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends {@code GET /ready} to each merchant URL, as a load balancer would. Thread-safe. */
final class HealthChecks implements AutoCloseable {
  /** The same as that of the sandbox's load balancers. */
  private static final Duration TIMEOUT = Duration.ofMillis(750);

  private final Set<URI> unreadyUrls = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService threads;
  private final @Nullable GatewayProbe probe;

  /** With {@code periodMs} 0 there are no checks, and every URL counts as ready. */
  HealthChecks(LoadTarget target, long periodMs) {
    threads =
        Executors.newScheduledThreadPool(
            target.urls().size(), Thread.ofVirtual().name("health-check").factory());
    if (periodMs == 0) {
      probe = null;
      return;
    }
    GatewayProbe sharedProbe = new GatewayProbe(target.caCertificate(), TIMEOUT);
    probe = sharedProbe;
    for (URI url : target.urls()) {
      var _ =
          threads.scheduleWithFixedDelay(
              () -> recordResult(url, sharedProbe.isReady(url)),
              0,
              periodMs,
              TimeUnit.MILLISECONDS);
    }
  }

  /** Returns whether the last check of {@code url} passed. */
  boolean isReady(URI url) {
    return !unreadyUrls.contains(url);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    if (probe != null) {
      probe.close();
    }
  }

  private void recordResult(URI url, boolean isReady) {
    if (isReady) {
      unreadyUrls.remove(url);
    } else {
      unreadyUrls.add(url);
    }
  }
}
