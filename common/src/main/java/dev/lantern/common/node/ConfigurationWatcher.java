package dev.lantern.common.node;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.transport.PeerDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Picks up new nodes and changed addresses. Every other setting needs a restart. */
final class ConfigurationWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigurationWatcher.class);

  private final Path file;
  private final PeerDirectory peers;
  private volatile ClusterConfiguration configuration;
  private long modifiedMillis;

  ConfigurationWatcher(Path file, ClusterConfiguration configuration, PeerDirectory peers) {
    this.file = file;
    this.configuration = configuration;
    this.peers = peers;
  }

  ClusterConfiguration getConfiguration() {
    return configuration;
  }

  /** Rereads the file if it changed, and resolves the peers' host names again. Blocks. */
  void refreshPeers() {
    long currentModifiedMillis = file.toFile().lastModified();
    if (currentModifiedMillis != modifiedMillis) {
      modifiedMillis = currentModifiedMillis;
      try {
        adoptNodes(ConfigurationFile.read(file));
      } catch (OperationException | IllegalArgumentException e) {
        LOG.error("Keeping the previous configuration: {}", e.getMessage());
      }
    }
    peers.updateNodes(configuration.nodes());
  }

  private void adoptNodes(ClusterConfiguration updated) {
    ClusterConfiguration current = configuration;
    for (var node : updated.nodes()) {
      var knownNode = peers.getTopology().findNode(node.name());
      if (knownNode.isPresent() && !knownNode.get().equals(node.toTopologyNode())) {
        throw new OperationException(
            "role, location and worker_count of node " + node.name() + " cannot change");
      }
    }
    List<String> newWitnesses = new ArrayList<>(updated.toTopology().getWitnessNames());
    newWitnesses.removeAll(current.toTopology().getWitnessNames());
    if (newWitnesses.size() > 1) {
      throw new OperationException(
          "the witnesses " + newWitnesses + " are new; replace one witness at a time");
    }
    if (!updated.nodes().equals(current.nodes())) {
      configuration = current.withNodes(updated.nodes());
      LOG.info("Reloaded the node list: nodeCount={}", updated.nodes().size());
    }
  }
}
