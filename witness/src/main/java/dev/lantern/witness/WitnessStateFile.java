package dev.lantern.witness;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.replication.consensus.RecordFormat;
import dev.lantern.replication.consensus.WitnessDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A witness's file, written on its own thread so that a slow disk never delays a lease. */
public final class WitnessStateFile implements WitnessDisk {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessStateFile.class);
  private static final String FILE_NAME = "witness.state";
  private static final String PERMISSIONS = "rw-------";

  private final Path file;
  private final Executor controlLoop;
  private final Executor writerThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("state-writer").factory());

  WitnessStateFile(NodeConfiguration witness, Executor controlLoop) {
    this.file = getPath(witness);
    this.controlLoop = controlLoop;
  }

  /** Returns the path of the file on the machine of {@code witness}. */
  public static Path getPath(NodeConfiguration witness) {
    return witness.dataDirectory().resolve(FILE_NAME);
  }

  /** Creates the file of {@code witness}, which must have none, with an initial state. */
  public static void createFile(NodeConfiguration witness, ByteString content) throws IOException {
    Path file = getPath(witness);
    if (Files.exists(file)) {
      throw new OperationException("The cluster is already initialized: " + file + " exists");
    }
    DurableFiles.replaceFile(file, content.toByteArray(), PERMISSIONS);
  }

  @Override
  public Optional<ByteString> readContent() {
    if (!Files.exists(file)) {
      LOG.warn("Recovering from the other witnesses: file={} does not exist", file);
      return Optional.empty();
    }
    try (InputStream input = Files.newInputStream(file)) {
      return readOpenFile(input);
    } catch (IOException e) {
      throw new OperationException("Cannot read " + file, e);
    }
  }

  private Optional<ByteString> readOpenFile(InputStream input) {
    try {
      ByteString content = ByteString.readFrom(input);
      if (RecordFormat.decodeRecord(content).isEmpty()) {
        LOG.warn("Recovering from the other witnesses: file={} is corrupt", file);
      }
      return Optional.of(content);
    } catch (IOException e) {
      // The file is open, so neither permissions nor the process's limits are the cause.
      LOG.warn(
          "Recovering from the other witnesses: file={} is unreadable: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /**
   * Retries a failed write, each time with a new temporary file. Exiting would turn a full disk
   * into a restart, after which the witness could not vote without both of its peers.
   */
  @Override
  public void writeContent(ByteString content, Runnable onDurable) {
    writerThread.execute(() -> {
      try {
        DurableFiles.replaceFile(file, content.toByteArray(), PERMISSIONS);
        controlLoop.execute(onDurable);
      } catch (IOException e) {
        LOG.error("Cannot write file={}; retrying in 1 s: {}", file, e.toString());
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
            .execute(() -> writeContent(content, onDurable));
      }
    });
  }
}
