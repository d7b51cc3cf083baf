package dev.lantern.common.warmup;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries that every node needs on otherwise idle cores, while the main thread
 * reads the configuration (journal/start-up.md). Static initializers that refer to each other can
 * deadlock across threads, so each library has one thread, and no other may use it meanwhile.
 */
public final class LibraryPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(LibraryPreloader.class);

  private final List<Thread> threads =
      Stream.<Runnable>of(
              LibraryPreloader::initializeNetty,
              LibraryPreloader::initializeJdkSecurity,
              () -> JvmMetrics.builder().register(new PrometheusRegistry()))
          .map(task -> Thread.ofPlatform().daemon().name("library-preloader").start(task))
          .toList();

  /** Blocks until the libraries may be used. One that failed fails again where it is used. */
  public void awaitLibraries() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void initializeNetty() {
    LOG.debug("Loaded Netty: epoll={} boringSsl={}", Epoll.isAvailable(), OpenSsl.isAvailable());
  }

  private static void initializeJdkSecurity() {
    try {
      CertificateFactory.getInstance("X.509");
      KeyFactory.getInstance("EC");
      SSLContext.getInstance("TLS");
    } catch (GeneralSecurityException e) {
      LOG.debug("Cannot preload the security providers", e);
    }
  }
}
