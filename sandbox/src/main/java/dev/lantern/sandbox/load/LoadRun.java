package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.transport.PacedIoHandler;
import dev.lantern.sandbox.history.HistoryWriter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A running load generator. Thread-safe. */
public final class LoadRun implements AutoCloseable {
  private static final long CONNECT_TIMEOUT_SECONDS = 15;

  private final RunContext run;
  private final EventLoopGroup loops;
  private final List<LoadWorker> workers;
  private final long startUs;
  private final FutureTask<LoadReport> recording;

  private LoadRun(
      RunContext run,
      EventLoopGroup loops,
      Path historyFile,
      Consumer<LoadProgress> progressListener)
      throws IOException, InterruptedException {
    this.run = run;
    this.loops = loops;
    LoadProfile profile = run.profile();
    HistoryRecorder recorder = new HistoryRecorder(run.clock(), progressListener);
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    workers =
        Stream.generate(
                () -> new LoadWorker(run, loops.next(), random.split(), recorder::enqueueBlock))
            .limit(profile.getWorkerCount())
            .toList();
    for (LoadWorker worker : workers) {
      connectWorker(worker, run.target());
    }
    HistoryWriter writer = new HistoryWriter(historyFile);
    startUs = run.clock().getNowUs();
    CompletableFuture<Void> workersFinished =
        CompletableFuture.allOf(
            workers.stream()
                .map(worker -> worker.startSubmitting(startUs))
                .toArray(CompletableFuture[]::new));
    stopWorkers(
        startUs + (profile.warmUpSeconds + profile.durationSeconds) * MICROS_PER_SECOND,
        profile.drainTimeoutSeconds);
    recording =
        new FutureTask<>(() -> {
          LoadReport report = new LoadReport(startUs, (int) profile.warmUpSeconds);
          try (writer) {
            recorder.recordBlocks(writer, report, workersFinished);
          }
          workersFinished.join();
          return report;
        });
    Thread.ofPlatform().name("load-history").daemon().start(recording);
  }

  /**
   * Connects to the target and starts submitting payments.
   *
   * @param historyFile receives every request and response; an existing file is replaced
   * @param progressListener called once a second, on the generator's thread
   */
  public static LoadRun start(
      LoadTarget target,
      LoadProfile profile,
      Path historyFile,
      Consumer<LoadProgress> progressListener)
      throws IOException, InterruptedException {
    profile.validate();
    RunContext run =
        new RunContext(
            target,
            profile,
            Merchants.readFile(target.merchantsFile(), profile.flashSaleShare),
            TlsContexts.createClientContext(
                target.caCertificate(), ApplicationProtocolNames.HTTP_2),
            new RunClock());
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            profile.getWorkerCount(),
            new DefaultThreadFactory("load", true),
            PacedIoHandler.newFactory(profile.getTickPeriod(), /* minUtilization= */ 0));
    try {
      return new LoadRun(run, loops, historyFile, progressListener);
    } catch (IOException | InterruptedException | RuntimeException e) {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw e;
    }
  }

  private static void connectWorker(LoadWorker worker, LoadTarget target)
      throws IOException, InterruptedException {
    try {
      worker.connect().get(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(
          "Cannot connect to " + target.url() + ": " + worker.getLastCloseReason(), e);
    }
  }

  /** Returns the Unix time at which the warm-up ends. */
  public long getMeasurementStartMs() {
    return startUs / 1000 + run.profile().warmUpSeconds * 1000;
  }

  /** Submits no more payments. Unresolved ones are still followed to their end. */
  public void stopSubmitting() {
    stopWorkers(run.clock().getNowUs(), run.profile().drainTimeoutSeconds);
  }

  /** Waits until every payment has a final response, or the drain timeout has passed. */
  public LoadReport awaitCompletion() throws IOException, InterruptedException {
    try {
      return recording.get();
    } catch (ExecutionException e) {
      throw new IOException("The load run failed: " + e.getCause(), e.getCause());
    }
  }

  /** Ends the run at once, if it is still going, and leaves a complete history file. */
  @Override
  public synchronized void close() throws IOException {
    try {
      if (!recording.isDone()) {
        stopWorkers(run.clock().getNowUs(), 0);
        awaitCompletion();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private void stopWorkers(long stopUs, long drainTimeoutSeconds) {
    long deadlineUs = stopUs + drainTimeoutSeconds * MICROS_PER_SECOND;
    workers.forEach(worker -> worker.stopSubmitting(stopUs, deadlineUs));
  }
}
