package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.ChildGenerator.MAPPER;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.HistoryBlock;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The program that a {@link ChildGenerator} starts. It ends when its parent does. */
public final class ChildProcess {
  /** The subcommand of {@code lantern load} that calls {@link #serveParent}. */
  public static final String COMMAND_NAME = "child";

  private final BufferedReader commands =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
  private final OutputStream output =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);

  /** Generates the traffic that the standard input describes. */
  public void serveParent() throws IOException, InterruptedException {
    RunContext run = readCommand(RunContext.class);
    BlockQueue blocks = new BlockQueue();
    CompletableFuture<Void> exited = new CompletableFuture<>();
    try (WorkerGroup workers = new WorkerGroup(run, Merchants.read(run), blocks)) {
      workers.awaitConnection();
      writeBlock(List.of());
      CompletableFuture<Void> finished = workers.startSubmitting(readCommand(Long.class));
      // Ctrl-C reaches every process. The parent then ends the run, and needs the last exchanges.
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> {
                workers.stopSubmitting(0, 0);
                exited.join();
              }));
      Thread.ofPlatform().name("load-commands").daemon().start(() -> applyStops(workers));
      blocks.drainBlocks(
          finished,
          block -> {
            if (!block.isEmpty()) {
              writeBlock(block);
            }
          });
      finished.join();
      writeBlock(List.of());
    } finally {
      exited.complete(null);
    }
  }

  private void applyStops(WorkerGroup workers) {
    try {
      while (true) {
        ChildGenerator.Stop stop = readCommand(ChildGenerator.Stop.class);
        workers.stopSubmitting(stop.stopUs(), stop.deadlineUs());
      }
    } catch (IOException parentEnded) {
      workers.stopSubmitting(0, 0);
    }
  }

  private <T> T readCommand(Class<T> type) throws IOException {
    String line = commands.readLine();
    if (line == null) {
      throw new IOException("The parent process has ended");
    }
    return MAPPER.readValue(line, type);
  }

  private void writeBlock(List<Exchange> exchanges) throws IOException {
    HistoryBlock.newBuilder().addAllExchanges(exchanges).build().writeDelimitedTo(output);
    output.flush();
  }
}
