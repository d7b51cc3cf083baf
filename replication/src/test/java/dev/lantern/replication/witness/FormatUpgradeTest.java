package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.consensus.RecordFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.WitnessRecord;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FormatUpgradeTest {
  private final WitnessCluster cluster = new WitnessCluster(1, 3, 4);

  @ParameterizedTest
  @ValueSource(strings = {"a-gateway-1", "b-store-3", "log-replica-2", "witness-3"})
  void waitsForTheLastNodeOfTheOldRelease(String node) {
    startOldCluster(node);
    assertThat(cluster.getView().getFormatVersion()).isEqualTo(FormatVersions.FORMAT_3);

    cluster.killNodes(node);
    cluster.runFor(3_000);
    assertThat(cluster.getView().getFormatVersion()).isEqualTo(FormatVersions.FORMAT_3);

    cluster.oldReleaseNodes.clear();
    cluster.startNodes(node);
    cluster.waitUntil(this::hasCurrentFormat, 3_000);
  }

  @Test
  void servesNothingFromAViewOfFormat2UntilEveryNodeIsUpgraded() {
    storeView(view -> view.setFormatVersion(FormatVersions.FORMAT_2));
    cluster.oldReleaseNodes.add("b-store-3");
    cluster.startNodes("");
    cluster.runFor(10_000);
    assertThat(cluster.getGateway("a-gateway-1").client.isReady()).isFalse();

    cluster.killNodes("b-store-3");
    cluster.oldReleaseNodes.clear();
    cluster.startNodes("b-store-3");

    cluster.waitUntil(() -> hasCurrentFormat() && cluster.getStatus().serving(), 15_000);
  }

  @Test
  void givesAHoldOfFormat2ARecoveryId() {
    storeView(view -> view.setFormatVersion(FormatVersions.FORMAT_2).setRecoveryHold(true));

    cluster.startNodes("");
    cluster.waitUntil(this::hasCurrentFormat, 4_000);

    assertThat(cluster.getView().getRecoveryHold()).isTrue();
    assertThat(cluster.getView().getRecoveryId()).isPositive();
  }

  @Test
  void doesNotWaitForARetiredSite() {
    startOldCluster("b-");
    cluster.killNodes("b-");
    cluster.runFor(3_000);

    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_RETIRE_SITE, "b");

    cluster.waitUntil(this::hasCurrentFormat, 1_000);
  }

  @Test
  void doesNotCountANodeThatWasRemovedFromTheConfiguration() {
    startOldCluster("b-gateway-2");
    cluster.killNodes("b-gateway-2");
    List<Topology.Node> nodes = cluster.topology.getNodes();

    cluster.topology.updateNodes(
        nodes.stream().filter(node -> !node.name().equals("b-gateway-2")).toList());

    cluster.waitUntil(this::hasCurrentFormat, 2_000);
    assertThat(cluster.getStatus().nodes())
        .hasSize(nodes.size() - 1)
        .allMatch(node -> node.fault() == null);
    cluster.topology.updateNodes(nodes);
    assertThat(cluster.findFault("b-gateway-2")).isEqualTo("sends no reports");
  }

  @Test
  void keepsTheVersionAndGrantsNothingToANodeOfTheOldRelease() {
    cluster.startNodes("");
    cluster.waitUntilServing("a", 4_000);
    cluster.killNodes("a-gateway-1");

    cluster.oldReleaseNodes.add("a-gateway-1");
    cluster.startNodes("a-gateway-1");
    cluster.runFor(3_000);

    assertThat(cluster.getView().getFormatVersion()).isEqualTo(ClusterFormat.CURRENT);
    assertThat(cluster.getGateway("a-gateway-1").client.isReady()).isFalse();
    assertThat(cluster.findFault("a-gateway-1")).contains("older release");
  }

  private boolean hasCurrentFormat() {
    return cluster.getView().getFormatVersion() == ClusterFormat.CURRENT;
  }

  private void storeView(Consumer<ClusterView.Builder> change) {
    WitnessRecord.Builder record =
        RecordFormat.decodeRecord(InitialState.createContent(cluster.topology, 2))
            .orElseThrow()
            .toBuilder();
    change.accept(record.getAcceptedBuilder().getStateBuilder().getViewBuilder());
    cluster.getWitnessDisk("witness-1").setContent(RecordFormat.encodeRecord(record.build()));
  }

  private void startOldCluster(String oldNodePrefix) {
    storeView(view -> view.setFormatVersion(FormatVersions.FORMAT_3));
    cluster.oldReleaseNodes.addAll(cluster.findNodes(oldNodePrefix));
    cluster.startNodes("");
    cluster.waitUntilServing("a", 4_000);
    cluster.runFor(3_000);
  }
}
