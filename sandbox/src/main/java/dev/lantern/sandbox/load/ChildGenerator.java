package dev.lantern.sandbox.load;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.history.proto.HistoryBlock;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/**
 * A {@link WorkerGroup} in a child process, which has its own open-file limit.
 *
 * <p>The child reads JSON Lines: a {@link RunContext}, the start time, then any number of {@link
 * Stop}s. It writes length-delimited {@link HistoryBlock}s, of which an empty one comes first, once
 * it has connected, and last. {@link ChildProcess} is its side.
 */
final class ChildGenerator implements Generator {
  /** Reads and writes a {@link LoadProfile} by its fields. */
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultVisibility(visibility ->
              visibility
                  .withFieldVisibility(Visibility.ANY)
                  .withGetterVisibility(Visibility.NONE)
                  .withIsGetterVisibility(Visibility.NONE))
          .build();

  /** The arguments of {@link #stopSubmitting}. */
  record Stop(long stopUs, long deadlineUs) {}

  private final Process process;
  private final PrintWriter commands;
  private final InputStream output;
  private final BlockQueue history;

  ChildGenerator(RunContext run, BlockQueue history) throws IOException {
    this.history = history;
    process =
        new ProcessBuilder(Launcher.createCommand(List.of("load", ChildProcess.COMMAND_NAME)))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    // A write to a child that has ended is ignored; the end of its output reports the failure.
    commands = new PrintWriter(process.outputWriter(), true);
    output = process.getInputStream();
    sendCommand(run);
  }

  @Override
  public void awaitConnection() throws IOException {
    readBlock();
  }

  @Override
  public CompletableFuture<Void> startSubmitting(long startUs) {
    sendCommand(startUs);
    CompletableFuture<Void> finished = new CompletableFuture<>();
    Thread.ofPlatform().name("load-child").daemon().start(() -> forwardBlocks(finished));
    return finished;
  }

  @Override
  public void stopSubmitting(long stopUs, long deadlineUs) {
    sendCommand(new Stop(stopUs, deadlineUs));
  }

  @Override
  public long getProcessId() {
    return process.pid();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private void sendCommand(Object command) {
    commands.println(MAPPER.writeValueAsString(command));
  }

  private void forwardBlocks(CompletableFuture<Void> finished) {
    try {
      for (HistoryBlock block = readBlock(); block.getExchangesCount() > 0; block = readBlock()) {
        history.enqueueBlock(block.getExchangesList());
      }
      finished.complete(null);
    } catch (IOException | RuntimeException e) {
      finished.completeExceptionally(e);
    }
  }

  private HistoryBlock readBlock() throws IOException {
    HistoryBlock block = HistoryBlock.parseDelimitedFrom(output);
    if (block == null) {
      throw new IOException("The generator's process with pid=" + process.pid() + " has failed");
    }
    return block;
  }
}
