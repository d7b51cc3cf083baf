package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.security.CardKeyRing;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.cluster.SettingsRules;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.AcquirerIdentity;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.WitnessState;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class SettingsPolicyTest {
  private static final String GATEWAY = "a-gateway-1";
  private static final String SECOND_KEY = "card-keys/2.key";
  private static final Consumer<NodeSettings.Builder> OTHER_HMAC_KEY =
      settings -> settings.putGatewayValues("hmac.key", "other");
  private static final Consumer<NodeSettings.Builder> WEIGHT_ZERO =
      settings -> settings.clearRoutedAcquirers().addRoutedAcquirers("f");
  private static final Consumer<NodeSettings.Builder> REMOVAL =
      WEIGHT_ZERO.andThen(settings -> settings.removeAcquirers(0));
  private static final Consumer<NodeSettings.Builder> RENAMING =
      WEIGHT_ZERO.andThen(settings -> settings.getAcquirersBuilder(0).setName("e2"));
  private static final Consumer<NodeSettings.Builder> OTHER_KIND =
      settings -> settings.getAcquirersBuilder(0).setCaptureKind("terminal");
  private static final Consumer<NodeSettings.Builder> ACTIVATION =
      settings -> settings.setActiveNames(2, SECOND_KEY);

  private final WitnessCluster cluster = new WitnessCluster(1, 3, 4);

  SettingsPolicyTest() {
    NodeSettings.Builder common = LocalSettings.describeNode(cluster.topology, List.of());
    for (String name : List.of("e", "f")) {
      common.addAcquirers(createAcquirer(name)).addRoutedAcquirers(name);
    }
    cluster.findNodes("").forEach(node -> cluster.settingsByNode.put(node, common.build()));
    NodeSettings gateway =
        LocalSettings.describeGateway(
            common, false, "hmac", new CardKeyRing.Summary(1, Map.of(1, "first")));
    listGateways().forEach(node -> cluster.settingsByNode.put(node, gateway));
  }

  static Stream<Arguments> listMistakes() {
    return Stream.of(
        createMistake("another hmac.key (other) than the cluster (hmac)", OTHER_HMAC_KEY),
        createMistake("another sandbox", it -> it.putGatewayValues("sandbox", "true")),
        createMistake("another card-keys/1.key", it -> it.putGatewayValues("card-keys/1.key", "x")),
        createMistake("lacks card-keys/1.key", it -> it.removeGatewayValues("card-keys/1.key")),
        createMistake(
            "encrypts with card-keys/2.key",
            ACTIVATION.andThen(it -> it.putGatewayValues(SECOND_KEY, "second"))),
        createMistake(
            "worker_count=7 for node a-store-1", it -> it.putWorkerCounts("a-store-1", 7)),
        createMistake("lacks acquirer e", REMOVAL),
        createMistake("renamed acquirer e to e2", RENAMING),
        createMistake("capture_kind=terminal in place of host", OTHER_KIND));
  }

  @ParameterizedTest
  @MethodSource("listMistakes")
  void stopsOnlyTheGatewayThatDiffersUntilItIsRepaired(
      String expectedFault, Consumer<NodeSettings.Builder> mistake) {
    startCluster();
    NodeSettings original = cluster.settingsByNode.get(GATEWAY);

    restartNodes(GATEWAY, mistake);

    assertThat(cluster.findFault(GATEWAY)).contains(expectedFault);
    ModelGateway gateway = cluster.getGateway(GATEWAY);
    assertThat(gateway.modes).doesNotContain(GatewayMode.SERVING, GatewayMode.INCOMING);
    assertThat(gateway.client.getLease().getValidEpoch()).isEqualTo(Lease.NO_EPOCH);
    assertThat(cluster.getView().getLiveGatewaysList()).containsExactly("a-gateway-2");
    restartNodes(GATEWAY, settings -> settings.clear().mergeFrom(original));
    assertNoFault();
  }

  @Test
  void publishesARetentionOnlyWhileEveryStoreHasIt() {
    startCluster();

    restartNodes("a-store", settings -> settings.setRetentionSeconds(600));
    assertThat(cluster.getView().getRetentionSeconds()).isZero();
    restartNodes("b-store", settings -> settings.setRetentionSeconds(600));
    assertThat(cluster.getView().getRetentionSeconds()).isEqualTo(600);
    restartNodes("b-store-1", settings -> settings.setRetentionSeconds(60));
    assertThat(cluster.getView().getRetentionSeconds()).isZero();
    assertNoFault();
  }

  @Test
  void keepsItsKeyWhenEveryGatewayGetsAnother() {
    startCluster();

    restartNodes("", OTHER_HMAC_KEY);
    cluster.runFor(10_000);

    assertThat(listGateways()).allMatch(node -> cluster.findFault(node).contains("hmac.key"));
    assertThat(cluster.holdsLease("a") || cluster.holdsLease("b")).isFalse();
  }

  @Test
  void followsTheMajorityOfANewClusterWhoseFirstGatewayDiffers() {
    changeSettings(GATEWAY, OTHER_HMAC_KEY);
    cluster.startNodes("witness");
    cluster.startNodes(GATEWAY);
    cluster.runFor(8_000);

    cluster.findNodes("").stream()
        .filter(node -> !cluster.isRunning(node))
        .forEach(cluster::startNodes);
    cluster.runFor(2_000);

    assertThat(listFailedGateways()).containsExactly(GATEWAY);
  }

  @Test
  void followsTheActiveSiteOfANewClusterWhoseSitesDiffer() {
    changeSettings("b-gateway", OTHER_HMAC_KEY);

    startCluster();
    cluster.runFor(5_000);

    assertThat(listFailedGateways()).containsExactly("b-gateway-1", "b-gateway-2");
  }

  @Test
  void rotatesACardKeyWithoutStoppingAGatewayAndRefusesOneThatMissedIt() {
    startCluster();
    cluster.killNodes("b-gateway-2");
    List<String> gateways = listGateways().subList(0, 3);
    gateways.forEach(node -> cluster.getGateway(node).modes.clear());

    for (Consumer<NodeSettings.Builder> step :
        List.of(settings -> settings.putGatewayValues(SECOND_KEY, "second"), ACTIVATION)) {
      for (String gateway : gateways) {
        changeSettings(gateway, step);
        cluster.runFor(1_000);
      }
    }
    restartNodes("b-gateway-2", _ -> {});

    assertThat(gateways).allMatch(node -> cluster.getGateway(node).modes.isEmpty());
    assertThat(cluster.findFault("b-gateway-2")).contains("lacks " + SECOND_KEY);
  }

  @Test
  void addsAnAcquirerAndChangesAnAddressNodeByNode() {
    startCluster();

    restartOneByOne(settings -> {
      settings.addAcquirers(createAcquirer("g")).addRoutedAcquirers("g");
      settings.getAcquirersBuilder(0).setAddress("moved");
    });

    restartNodes("a-store-1", settings -> settings.removeAcquirers(2));
    assertThat(cluster.findFault("a-store-1")).contains("lacks acquirer g");
    assertThat(cluster.getView().getShardsList())
        .noneMatch(shard -> shard.getLeader().getNode().equals("a-store-1"));
  }

  @Test
  void takesOverWhileOnlyTheLostSiteHasANewAcquirer() {
    startCluster();
    for (String node : cluster.findNodes("a-")) {
      restartNodes(node, it -> it.addAcquirers(createAcquirer("g")).addRoutedAcquirers("g"));
    }
    cluster.acquirerUsage = AcquirerUsage.newBuilder().addAcquirers("g").build();
    cluster.runFor(1_000);
    assertNoFault();

    cluster.killNodes("a-");
    cluster.runFor(10_000);

    assertThat(cluster.findFault("b-gateway-1")).isEmpty();
    assertThat(cluster.isServing("b")).isTrue();
    cluster.startNodes("a-");
    cluster.runFor(3_000);
    assertNoFault();
  }

  @Test
  void removesAnAcquirerOnlyWhenTheLedgerNoLongerNeedsIt() {
    cluster.acquirerUsage = AcquirerUsage.newBuilder().addAcquirers("e").build();
    startCluster();
    restartOneByOne(WEIGHT_ZERO);
    restartNodes("b-store-1", REMOVAL);
    assertThat(cluster.findFault("b-store-1")).contains("lacks acquirer e", "weight to 0");

    cluster.acquirerUsage = AcquirerUsage.getDefaultInstance();
    cluster.runFor(1_000);

    assertThat(SettingsRules.isRetired(cluster.getView(), "e")).isTrue();
    restartOneByOne(settings -> settings.clearAcquirers().addAcquirers(createAcquirer("f")));
    restartNodes(GATEWAY, it -> it.addAcquirers(createAcquirer("e").toBuilder().setName("e2")));
    assertThat(cluster.findFault(GATEWAY)).contains("renamed acquirer e to e2");
  }

  @Test
  void keepsAnAcquirerWhoseRefundCommitsAfterItsRemovalFromANode() {
    startCluster();
    restartOneByOne(WEIGHT_ZERO);
    cluster.hasUncommittedRefund = true;

    restartNodes("b-store-1", REMOVAL);
    assertThat(SettingsRules.isRetiring(cluster.getView(), "e")).isTrue();
    cluster.hasUncommittedRefund = false;
    cluster.acquirerUsage = AcquirerUsage.newBuilder().addAcquirers("e").build();
    cluster.runFor(1_000);

    assertThat(SettingsRules.isRetired(cluster.getView(), "e")).isFalse();
    assertThat(SettingsRules.isRetiring(cluster.getView(), "e")).isFalse();
    assertThat(cluster.findFault("b-store-1")).contains("lacks acquirer e");
  }

  @Test
  void retiresAnUnneededAcquirerThatEveryNodeDropsAtOnce() {
    startCluster();

    restartNodes("", REMOVAL);
    cluster.runFor(10_000);

    assertNoFault();
    assertThat(cluster.isServing("a")).isTrue();
    assertThat(SettingsRules.isRetired(cluster.getView(), "e")).isTrue();
  }

  @Test
  void stopsEveryGatewayIfEveryNodeDropsANeededAcquirerAtOnce() {
    cluster.acquirerUsage = AcquirerUsage.newBuilder().addAcquirers("e").build();
    startCluster();

    restartNodes("", REMOVAL);
    cluster.runFor(10_000);

    assertThat(listGateways())
        .allMatch(node -> cluster.findFault(node).contains("lacks acquirer e"));
    assertThat(cluster.holdsLease("a") || cluster.holdsLease("b")).isFalse();
    assertThat(SettingsRules.isRetired(cluster.getView(), "e")).isFalse();
  }

  @Test
  void changesTheKindOfAnIdleAcquirer() {
    startCluster();
    restartOneByOne(WEIGHT_ZERO);

    restartNodes("b-store-1", OTHER_KIND);
    assertThat(SettingsRules.isRetired(cluster.getView(), "e")).isTrue();
    restartOneByOne(OTHER_KIND.andThen(settings -> settings.addRoutedAcquirers("e")));

    assertThat(SettingsRules.isRetired(cluster.getView(), "e")).isFalse();
  }

  @Test
  void refusesEveryNodeIfOnlyTheLedgerKnowsAnAcquirer() {
    changeSettings("", RENAMING);
    cluster.acquirerUsage = AcquirerUsage.newBuilder().addAcquirers("e").build();
    cluster.startNodes("");
    cluster.runFor(8_000);
    assertThat(cluster.findFault(GATEWAY)).contains("lacks acquirer e");
    assertThat(cluster.holdsLease("a") || cluster.holdsLease("b")).isFalse();

    restartNodes("", settings -> settings.getAcquirersBuilder(0).setName("e"));
    cluster.runFor(8_000);

    assertNoFault();
    assertThat(cluster.isServing("a")).isTrue();
  }

  @Test
  void acceptsTheRepairedFileAfterEveryNodeRenamedAnAcquirer() {
    startCluster();
    // Without a restart the leaders stay, as do those that are appointed before their first view.
    changeSettings("", RENAMING.andThen(settings -> settings.addRoutedAcquirers("e2")));
    cluster.runFor(3_000);
    assertThat(cluster.findFault(GATEWAY)).contains("renamed acquirer e to e2");

    restartNodes("", settings -> settings.getAcquirersBuilder(0).setName("e"));
    cluster.runFor(8_000);

    assertNoFault();
    assertThat(cluster.isServing("a")).isTrue();
  }

  @Test
  void changesWorkerCountsWhenAllNodesRestart() {
    startCluster();

    restartNodes("", settings -> settings.putWorkerCounts("a-store-1", 7));

    assertNoFault();
  }

  @ParameterizedTest
  @CsvSource({"false, hmac", "true, other"})
  void prefersTheStoredKeyToTheMajoritys(boolean forgetsKeys, String expectedValue) {
    // Like rebuilt witnesses, new ones have no values.
    WitnessState.Builder state = InitialState.createState(cluster.topology, 2).toBuilder();
    state.getViewBuilder().getSettingsBuilder().setReplacesStoredValues(forgetsKeys);
    cluster.getWitnessDisk("witness-1").setContent(InitialState.encodeState(state.build()));
    changeSettings("a-store", settings -> settings.putStoredGatewayValues("hmac.key", "hmac"));
    List.of("a-gateway-2", "b-gateway").forEach(prefix -> changeSettings(prefix, OTHER_HMAC_KEY));

    cluster.startNodes("");
    cluster.runFor(15_000);

    assertThat(cluster.getView().getSettings().getGatewayValuesMap())
        .containsEntry("hmac.key", expectedValue);
    assertThat(cluster.findFault(GATEWAY).isEmpty()).isEqualTo(!forgetsKeys);
  }

  private void startCluster() {
    cluster.startNodes("");
    cluster.waitUntilServing("a", 15_000);
    cluster.runFor(2_000);
  }

  private void restartOneByOne(Consumer<NodeSettings.Builder> change) {
    for (String node : cluster.findNodes("")) {
      if (!node.startsWith("witness")) {
        restartNodes(node, change);
        assertNoFault();
      }
    }
  }

  private void restartNodes(String prefix, Consumer<NodeSettings.Builder> change) {
    cluster.killNodes(prefix);
    changeSettings(prefix, change);
    cluster.startNodes(prefix);
    cluster.runFor(3_000);
  }

  private void changeSettings(String prefix, Consumer<NodeSettings.Builder> change) {
    for (String node : cluster.findNodes(prefix)) {
      NodeSettings.Builder settings = cluster.settingsByNode.get(node).toBuilder();
      change.accept(settings);
      cluster.settingsByNode.put(node, settings.build());
    }
  }

  private void assertNoFault() {
    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.fault() == null);
  }

  private List<String> listFailedGateways() {
    return listGateways().stream().filter(node -> !cluster.findFault(node).isEmpty()).toList();
  }

  private List<String> listGateways() {
    return cluster.findNodes("").stream().filter(node -> node.contains("gateway")).toList();
  }

  private static AcquirerIdentity createAcquirer(String name) {
    return AcquirerIdentity.newBuilder()
        .setName(name)
        .setCaptureKind("host")
        .setAddress("address of " + name)
        .build();
  }

  private static Arguments createMistake(String fault, Consumer<NodeSettings.Builder> mistake) {
    return Arguments.of(fault, mistake);
  }
}
