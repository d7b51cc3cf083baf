package dev.lantern.cli;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.witness.WitnessStateFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild-witnesses",
    description =
        "Replace the witnesses' lost state. Run it on one witness's machine, with all three stopped"
            + " and erased. Sets the recovery hold.")
final class RebuildWitnessesCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--witness",
      required = true,
      paramLabel = "NAME",
      description = "The witness on this machine.")
  private String witnessName = "";

  @Option(
      names = "--epoch",
      required = true,
      paramLabel = "N",
      description = "A number above every epoch that the cluster has had.")
  private int epoch;

  @Option(
      names = "--active-site",
      required = true,
      paramLabel = "SITE",
      description = "The site that was active last, or the one that survives.")
  private Location activeSite = Location.A;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded in the audit log.")
  private String reason = "the witnesses lost their state";

  @Option(
      names = "--forget-keys",
      description =
          "Accept the gateways' keys although the stored data was written with others. Only for a"
              + " key whose every copy is lost.")
  private boolean forgetsKeys;

  @Override
  public Integer call() throws IOException {
    if (epoch < 2) {
      throw new OperationException("--epoch must be at least 2, got " + epoch);
    }
    ClusterConfiguration configuration = cluster.readConfiguration();
    NodeConfiguration witness = InitCommand.getWitness(configuration, witnessName);
    requireStoppedWitnesses(configuration);
    WitnessStateFile.createFile(
        witness,
        InitialState.createRecoveryContent(
            configuration.toTopology(), configuration.replicasPerSite(), createAuditRecord()));
    System.out.println(
        "Start the stores, then the witnesses. Review the reconciliation, then run 'release-hold'.");
    return 0;
  }

  /** The rebuilt state would replace that of a working group, without revoking its leases. */
  private static void requireStoppedWitnesses(ClusterConfiguration configuration) {
    try (AdminClient client = AdminClient.createRelay(configuration)) {
      List<String> runningWitnesses =
          client.withNodes(configuration.getNodes(Role.WITNESS)).listRunningNodes();
      if (!runningWitnesses.isEmpty()) {
        throw new OperationException(
            runningWitnesses
                + " still run, or are frozen. If 'lantern status' works, no rebuild is needed. Otherwise stop all three witnesses first");
      }
    }
  }

  private AuditRecord createAuditRecord() {
    return AuditRecord.newBuilder()
        .setCommand(
            OperatorCommand.newBuilder()
                .setAction(OperatorAction.OPERATOR_ACTION_REBUILD_WITNESSES)
                .setTarget(activeSite.getLabel())
                .setOperator(System.getProperty("user.name") + "@" + witnessName)
                .setForgetsKeys(forgetsKeys)
                .setReason(reason))
        .setEpoch(epoch)
        .setTimeMillis(System.currentTimeMillis())
        .build();
  }
}
