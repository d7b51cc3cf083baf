package dev.lantern.cli;

import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.witness.ClusterStatus;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Audited changes to sites, stores and the recovery hold.",
    subcommands = RebuildWitnessesCommand.class)
final class ClusterCommand {
  private static final Duration MOVE_TIMEOUT = Duration.ofDays(1);
  private static final String STORE_HELP = "The name of the store in the configuration file.";

  /** The options of every audited command. */
  static final class AuditOptions {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Recorded in the audit log.")
    private String reason = "";

    private void executeCommand(OperatorAction action, @Nullable String target, String result)
        throws InterruptedException {
      try (WitnessAdmin witnesses = new WitnessAdmin(cluster)) {
        witnesses.executeCommand(action, target, reason);
      }
      System.out.println(result);
    }

    private void moveReplicas(OperatorAction action, String store) throws InterruptedException {
      try (WitnessAdmin witnesses = new WitnessAdmin(cluster)) {
        ClusterStatus status =
            witnesses.waitUntil(
                witnesses.executeCommand(action, store, reason),
                polled -> !polled.movingReplicas(),
                polled ->
                    "Moving replicas: "
                        + describeStore(polled, store)
                        + (polled.moveObstacle() == null ? "" : "; " + polled.moveObstacle()),
                MOVE_TIMEOUT);
        System.out.println(describeStore(status, store));
      }
    }
  }

  @Command(
      name = "retire-site",
      description = "Declare a site lost for good, and allow approvals to exist at one location.")
  void retireSite(
      @Mixin AuditOptions options,
      @Parameters(paramLabel = "SITE", description = "a or b.") Location site)
      throws InterruptedException {
    options.executeCommand(
        OperatorAction.OPERATOR_ACTION_RETIRE_SITE,
        site.getLabel(),
        "Site " + site.getLabel() + " is retired. Losing the other site now loses approvals.");
  }

  @Command(
      name = "reinstate-site",
      description = "Require two locations again, once a retired site has caught up.")
  void reinstateSite(
      @Mixin AuditOptions options,
      @Parameters(paramLabel = "SITE", description = "a or b.") Location site)
      throws InterruptedException {
    options.executeCommand(
        OperatorAction.OPERATOR_ACTION_REINSTATE_SITE,
        site.getLabel(),
        "Site " + site.getLabel() + " is in service");
  }

  @Command(
      name = "adopt-survivors",
      description =
          "Let shards that cannot prove their logs complete continue from the best surviving log."
              + " Approvals may be lost. Sets the recovery hold.")
  void adoptSurvivors(@Mixin AuditOptions options) throws InterruptedException {
    options.executeCommand(
        OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS,
        null,
        "Adopting the surviving logs. Review the reconciliation, then run 'release-hold'.");
  }

  @Command(name = "set-hold", description = "Refuse payments and settlement until 'release-hold'.")
  void setHold(@Mixin AuditOptions options) throws InterruptedException {
    options.executeCommand(
        OperatorAction.OPERATOR_ACTION_SET_HOLD, null, "The recovery hold is set");
  }

  @Command(name = "release-hold", description = "Resume payments and settlement after a review.")
  void releaseHold(@Mixin AuditOptions options) throws InterruptedException {
    options.executeCommand(
        OperatorAction.OPERATOR_ACTION_RELEASE_HOLD, null, "The recovery hold is released");
  }

  @Command(name = "add-store", description = "Move a share of the replicas to a running store.")
  void addStore(
      @Mixin AuditOptions options,
      @Parameters(paramLabel = "NAME", description = STORE_HELP) String store)
      throws InterruptedException {
    options.moveReplicas(OperatorAction.OPERATOR_ACTION_ADD_STORE, store);
  }

  @Command(name = "retire-store", description = "Move all replicas off a store, running or lost.")
  void retireStore(
      @Mixin AuditOptions options,
      @Parameters(paramLabel = "NAME", description = STORE_HELP) String store)
      throws InterruptedException {
    options.moveReplicas(OperatorAction.OPERATOR_ACTION_RETIRE_STORE, store);
  }

  private static String describeStore(ClusterStatus status, String store) {
    int replicaCount =
        status.nodes().stream()
            .filter(node -> node.name().equals(store))
            .mapToInt(ClusterStatus.Node::replicaCount)
            .sum();
    return store + " hosts " + replicaCount + " replicas";
  }
}
