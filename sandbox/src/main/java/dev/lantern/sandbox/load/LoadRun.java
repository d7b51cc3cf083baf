package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A running load generator. Thread-safe. */
public final class LoadRun implements AutoCloseable {
  private final RunContext run;
  private final List<Generator> generators;
  private final long startUs;
  private final FutureTask<LoadReport> recording;

  private LoadRun(
      RunContext run, List<Generator> generators, HistoryRecorder recorder, Path historyFile)
      throws IOException {
    this.run = run;
    this.generators = generators;
    LoadProfile profile = run.profile();
    long nowUs = run.clock().getNowUs();
    startUs = profile.startAtMs == 0 ? nowUs : profile.startAtMs * 1000;
    if (startUs < nowUs) {
      throw new OperationException(
          "--start-at-ms=" + profile.startAtMs + " has passed; it is now " + nowUs / 1000);
    }
    HistoryWriter writer = new HistoryWriter(historyFile);
    CompletableFuture<Void> workersFinished =
        CompletableFuture.allOf(
            generators.stream()
                .map(generator -> generator.startSubmitting(startUs))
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
    RunContext run = new RunContext(target, profile, profile.getPartition(), RunClock.start());
    Merchants merchants = Merchants.read(run);
    int processCount = profile.getProcessCount(merchants.getCount());
    BlockQueue blocks = new BlockQueue();
    List<Generator> generators = new ArrayList<>();
    try {
      for (int index = 0; index < processCount; index++) {
        generators.add(
            processCount == 1
                ? new WorkerGroup(run, merchants, blocks)
                : new ChildGenerator(run.getPart(index, processCount), blocks));
      }
      for (Generator generator : generators) {
        generator.awaitConnection();
      }
      return new LoadRun(
          run, generators, new HistoryRecorder(blocks, run.clock(), progressListener), historyFile);
    } catch (IOException | InterruptedException | RuntimeException e) {
      generators.forEach(Generator::close);
      throw e;
    }
  }

  /** Returns this process and the child processes that generate the load. */
  public LongStream getProcessIds() {
    return LongStream.concat(
            LongStream.of(ProcessHandle.current().pid()),
            generators.stream().mapToLong(Generator::getProcessId))
        .distinct();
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
      generators.forEach(Generator::close);
    }
  }

  private void stopWorkers(long stopUs, long drainTimeoutSeconds) {
    long deadlineUs = stopUs + drainTimeoutSeconds * MICROS_PER_SECOND;
    generators.forEach(generator -> generator.stopSubmitting(stopUs, deadlineUs));
  }
}
