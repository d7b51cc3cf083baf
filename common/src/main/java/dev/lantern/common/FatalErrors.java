package dev.lantern.common;

import java.io.PrintWriter;
import java.io.StringWriter;

/** Stops the process when its state can no longer be trusted. A restart recovers from disk. */
public final class FatalErrors {
  /** The exit status of a halted process: EX_SOFTWARE of sysexits.h. */
  public static final int EXIT_STATUS = 70;

  private static final long PRINT_TIMEOUT_MILLIS = 1_000;

  private FatalErrors() {}

  /** Prints {@code error} and halts, without running shutdown hooks. */
  public static void haltProcess(Throwable error) {
    try {
      // The logger is asynchronous, and would lose the message.
      StringWriter trace = new StringWriter();
      error.printStackTrace(new PrintWriter(trace));
      String message = "FATAL in thread " + Thread.currentThread().getName() + ": " + trace;
      printWithTimeout(message);
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  /** A write to stderr blocks for as long as the log's reader is stalled. */
  private static void printWithTimeout(String message) {
    Thread.ofPlatform()
        .name("halt-timeout")
        .start(() -> {
          try {
            Thread.sleep(PRINT_TIMEOUT_MILLIS);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
          Runtime.getRuntime().halt(EXIT_STATUS);
        });
    System.err.print(message);
  }

  /** Runs {@code task}, and halts the process if it throws. */
  public static void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      haltProcess(e);
    }
  }
}
