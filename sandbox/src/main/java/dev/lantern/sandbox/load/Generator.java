package dev.lantern.sandbox.load;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The workers of one process, which generate a part of a run's traffic. Thread-safe. */
interface Generator extends AutoCloseable {
  /** Returns when every worker has reached the target. */
  void awaitConnection() throws IOException, InterruptedException;

  /** The result completes when every exchange is in the {@link BlockQueue}. */
  CompletableFuture<Void> startSubmitting(long startUs);

  /** Submits nothing from {@code stopUs} on, and ends at {@code deadlineUs} at the latest. */
  void stopSubmitting(long stopUs, long deadlineUs);

  long getProcessId();

  @Override
  void close();
}
