package dev.lantern.store;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster's id beside a store's shard files, which outlast a corrupt journal. It is in
 * the name of an empty file, which damaged content cannot change.
 */
record ClusterIdMarker(Path shardsDirectory, Journal journal) {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterIdMarker.class);
  private static final String PREFIX = "cluster-id-";
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  /** Gives a journal without an id that of the shard files, or throws if it has another. */
  void restoreClusterId() throws IOException {
    try (var markers = Files.newDirectoryStream(shardsDirectory, PREFIX + "*")) {
      for (Path marker : markers) {
        String suffix = marker.getFileName().toString().substring(PREFIX.length());
        if (!suffix.matches("[0-9]{1,18}")) {
          continue;
        }
        long markerId = Long.parseLong(suffix);
        if (getClusterId() == 0) {
          journal.storeClusterRecord(ClusterRecord.newBuilder().setClusterId(markerId).build());
        } else if (getClusterId() != markerId) {
          throw new OperationException(
              ("%s belongs to another cluster: it has clusterId=%d, but the journal has"
                      + " clusterId=%d. Move the data directory aside, and keep it")
                  .formatted(shardsDirectory, markerId, getClusterId()));
        }
      }
    }
  }

  /** Blocks until the journal has an id. After a failure, the next start tries again. */
  void writeClusterId() {
    try {
      while (getClusterId() == 0) {
        Thread.sleep(POLL_PERIOD);
      }
      Path marker = shardsDirectory.resolve(PREFIX + getClusterId());
      if (!Files.exists(marker)) {
        DurableFiles.syncPath(Files.createFile(marker));
        DurableFiles.syncPath(shardsDirectory);
      }
    } catch (IOException e) {
      LOG.error("Cannot record the cluster's id in {}: {}", shardsDirectory, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private long getClusterId() {
    return journal.getClusterRecord().getClusterId();
  }
}
