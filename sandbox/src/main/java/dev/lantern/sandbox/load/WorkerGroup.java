package dev.lantern.sandbox.load;

import dev.lantern.common.transport.PacedIoHandler;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The workers of this process, and their threads. */
final class WorkerGroup implements Generator {
  private static final long CONNECT_TIMEOUT_SECONDS = 15;

  /** A handshake costs about ten requests, and in a takeover most requests need one. */
  private static final int HANDSHAKE_THREADS_PER_WORKER = 2;

  private final LoadTarget target;
  private final HealthChecks healthChecks;
  private final EventLoopGroup loops;
  private final EventLoopGroup handshakeLoops;
  private final List<LoadWorker> workers = new ArrayList<>();

  WorkerGroup(RunContext run, Merchants merchants, BlockQueue history) {
    target = run.target();
    healthChecks = new HealthChecks(target, run.profile().healthCheckPeriodMs);
    int workerCount = run.profile().getWorkerCount(run.partition().count());
    loops =
        new MultiThreadIoEventLoopGroup(
            workerCount,
            new DefaultThreadFactory("load", true),
            PacedIoHandler.newFactory(run.profile().getTickPeriod(), /* minUtilization= */ 0));
    handshakeLoops =
        new MultiThreadIoEventLoopGroup(
            HANDSHAKE_THREADS_PER_WORKER * workerCount,
            new DefaultThreadFactory("handshake", true),
            EpollIoHandler.newFactory());
    Routes.Connectors connectors = createConnectors(run, workerCount);
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    for (int index = 0; index < workerCount; index++) {
      RunContext part = run.getPart(index, workerCount);
      workers.add(
          new LoadWorker(
              part,
              merchants.selectPartition(part.partition()),
              connectors,
              loops.next(),
              random.split(),
              history::enqueueBlock));
    }
  }

  private Routes.Connectors createConnectors(RunContext run, int workerCount) {
    SslContext http2 =
        Connector.createTlsContext(target.caCertificate(), ApplicationProtocolNames.HTTP_2);
    SslContext http1 =
        Connector.createTlsContext(target.caCertificate(), ApplicationProtocolNames.HTTP_1_1);
    List<URI> probedUrls = run.profile().probeRate > 0 ? target.gatewayUrls() : List.of();
    return new Routes.Connectors(
        new Connector(target.urls(), target.sourceAddresses(), http2, healthChecks),
        probedUrls.stream()
            .map(url -> new Connector(List.of(url), List.of(), http2, healthChecks))
            .toList(),
        new Handshakes(
            new Connector(target.urls(), target.sourceAddresses(), http1, healthChecks),
            handshakeLoops,
            run.clock()),
        LoadProfile.getMaxConnectionCountPerProcess() / workerCount);
  }

  @Override
  public void awaitConnection() throws IOException, InterruptedException {
    for (LoadWorker worker : workers) {
      try {
        worker.connect().get(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      } catch (ExecutionException | TimeoutException e) {
        throw new IOException(
            "Cannot connect to " + target.formatUrls() + ": " + worker.getLastCloseReason(), e);
      }
    }
  }

  @Override
  public CompletableFuture<Void> startSubmitting(long startUs) {
    return CompletableFuture.allOf(
        workers.stream()
            .map(worker -> worker.startSubmitting(startUs))
            .toArray(CompletableFuture[]::new));
  }

  @Override
  public void stopSubmitting(long stopUs, long deadlineUs) {
    workers.forEach(worker -> worker.stopSubmitting(stopUs, deadlineUs));
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  @Override
  public void close() {
    healthChecks.close();
    // A handshake that ends passes its result to a worker's loop.
    handshakeLoops
        .shutdownGracefully(0, 0, TimeUnit.SECONDS)
        .addListener(_ -> loops.shutdownGracefully(0, 0, TimeUnit.SECONDS));
  }
}
