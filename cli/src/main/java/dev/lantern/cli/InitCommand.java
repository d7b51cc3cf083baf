package dev.lantern.cli;

import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.witness.WitnessStateFile;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description =
        "Create the certificates and keys that are missing, and the first epoch if a witness is on"
            + " this machine.")
final class InitCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--witness",
      paramLabel = "NAME",
      description = "Create only the first epoch, on the machine of this witness.")
  private @Nullable String witnessName;

  @Override
  public Integer call() throws IOException {
    ClusterConfiguration configuration = cluster.readConfiguration();
    if (witnessName != null) {
      createFirstEpoch(configuration, getWitness(configuration, witnessName));
      return 0;
    }
    try (Closeable _ = SecretsInitializer.lockDirectory(configuration.secretsDirectory())) {
      initializeCluster(configuration);
    }
    return 0;
  }

  private static void initializeCluster(ClusterConfiguration configuration) throws IOException {
    boolean isNewCluster =
        !Files.exists(new Secrets(configuration.secretsDirectory()).getCaCertificateFile());
    for (Path certificate : SecretsInitializer.createMissingSecrets(configuration)) {
      System.err.println("Issued " + certificate);
    }
    // Later runs only issue certificates: a witness without state may have lost its disk (R6).
    if (isNewCluster) {
      initializeLocalWitness(configuration);
    }
  }

  static NodeConfiguration getWitness(ClusterConfiguration configuration, String name) {
    NodeConfiguration witness = configuration.getNode(name);
    if (witness.role() != Role.WITNESS) {
      throw new OperationException("Node " + name + " is not a witness");
    }
    return witness;
  }

  private static void initializeLocalWitness(ClusterConfiguration configuration)
      throws IOException {
    var witnesses = configuration.getNodes(Role.WITNESS);
    if (witnesses.stream().map(WitnessStateFile::getPath).anyMatch(Files::exists)) {
      return;
    }
    for (NodeConfiguration witness : witnesses) {
      if (isOnThisMachine(witness)) {
        createFirstEpoch(configuration, witness);
        return;
      }
    }
    System.err.println(
        "No witness is on this machine. For a new cluster, run 'lantern init --witness NAME' on"
            + " the machine of one witness before starting it.");
  }

  private static void createFirstEpoch(
      ClusterConfiguration configuration, NodeConfiguration witness) throws IOException {
    WitnessStateFile.createFile(
        witness,
        InitialState.createContent(configuration.toTopology(), configuration.replicasPerSite()));
    System.err.println(
        "Created epoch 1, with site a active, in " + WitnessStateFile.getPath(witness));
  }

  private static boolean isOnThisMachine(NodeConfiguration node) throws IOException {
    InetAddress address = node.peer().advertised().toSocketAddress().getAddress();
    return address != null
        && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null);
  }
}
