package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.witness.ClusterStatus.Payments;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceDiagnosisTest {
  private WitnessCluster cluster = WitnessCluster.startCluster(4);

  @Test
  void reportsNothingInAHealthyCluster() {
    assertPayments(Payments.SERVED);
    assertThat(cluster.getStatus().takeoverObstacle()).isNull();
  }

  @Test
  void reportsAnOutageWhenNoSiteReachesAnAcquirer() {
    Stream.of("a", "b")
        .flatMap(site -> cluster.getGateways(site).stream())
        .forEach(gateway -> gateway.reachableAcquirers = List.of());

    assertPayments(Payments.NOT_SERVED, "site a reaches no acquirer");
    assertThat(cluster.getStatus().takeoverObstacle()).isEqualTo("site b reaches no acquirer");
  }

  @Test
  void namesAnAcquirerLinkThatOnlyTheActiveSiteLacks() {
    cluster.getGateways("a").forEach(it -> it.reachableAcquirers = List.of("a", "b", "c", "d"));
    cluster.getGateways("b").forEach(it -> it.reachableAcquirers = List.of("a", "b", "c", "e"));

    assertPayments(
        Payments.PARTLY_SERVED,
        "the link from site a to acquirer e is down while site b reaches it, so its captures and"
            + " refunds wait for a repair or a switchover");
  }

  @Test
  void reportsAnOutageWhenNeitherMerchantAddressResponds() {
    for (String witness : cluster.findNodes("witness")) {
      cluster.getWitness(witness).setIngressReachable(Location.A, false);
      cluster.getWitness(witness).setIngressReachable(Location.B, false);
    }

    assertPayments(Payments.NOT_SERVED, "the merchant address of site a does not respond");
    assertThat(cluster.getStatus().takeoverObstacle()).contains("address of site b");
  }

  @Test
  void reportsAnActiveSiteThatWorksButServesFewRequests() {
    ModelGateway gateway = cluster.getGateway("a-gateway-1");
    cluster.getGateway("b-gateway-1").unservedPerReport = 100;
    gateway.servedPerReport = 9;
    gateway.unservedPerReport = 1;
    assertPayments(Payments.SERVED);
    assertThat(cluster.getStatus().payments().unservedPercent()).isEqualTo(10);

    gateway.unservedPerReport = 20;
    assertPayments(Payments.PARTLY_SERVED, "most requests are refused or pending");

    gateway.servedPerReport = 0;
    gateway.unservedPerReport = 0;
    assertPayments(Payments.SERVED);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }

  @Test
  void reportsAFewPaymentsASecondThatAllFailOrHang() {
    ModelGateway gateway = cluster.getGateway("a-gateway-1");
    gateway.servedPerReport = 9;
    for (int second = 0; second < 10; second++) {
      gateway.undecidedAuthorizationCount++;
      cluster.runFor(1_000);
    }
    assertPayments(Payments.PARTLY_SERVED, "most requests are refused");
    assertThat(cluster.getStatus().payments().unservedPercent()).isEqualTo(100);

    gateway.decidedAuthorizationCount += 20;
    assertPayments(Payments.SERVED);
  }

  @Test
  void reportsAnOutageWhenTheLastEdgeStops() {
    cluster = WitnessCluster.startCluster(4, 2);
    cluster.killNodes("edge-1");
    assertPayments(Payments.SERVED);
    assertThat(cluster.getStatus().sites()).allMatch(ClusterStatus.Site::ingressReachable);

    cluster.killNodes("edge-2");
    assertPayments(Payments.NOT_SERVED, "no edge is running");
    assertThat(cluster.getStatus().sites()).noneMatch(ClusterStatus.Site::ingressReachable);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }

  @Test
  void namesTheEdgesWhenTheyReachNeitherSite() {
    cluster = WitnessCluster.startCluster(4, 2);
    List.of("a-", "b-").forEach(site -> cluster.cutBothWays("edge", site));
    assertPayments(Payments.NOT_SERVED, "most edges reach no gateway of site a");
    assertThat(cluster.getStatus().payments().causes()).hasSize(1);
  }

  @Test
  void reportsTheRecoveryHold() {
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SET_HOLD, "");

    assertPayments(Payments.NOT_SERVED, "the recovery hold");
  }

  @Test
  void reportsAWitnessThatCannotWrite() {
    cluster.getWitness("witness-3").setDiskFailing(true);

    assertPayments(Payments.SERVED);
    assertThat(cluster.findFault("witness-3")).isEqualTo("cannot write to its disk");
  }

  @Test
  void followerThatIsCutOffFromTheActiveSiteReportsNoOutage() {
    String follower = cluster.getLeader().equals("witness-2") ? "witness-3" : "witness-2";
    cluster.cutOneWay("a-", follower);
    cluster.runFor(4_000);

    assertThat(cluster.getWitness(follower).findStatus().map(it -> it.payments().state()))
        .isIn(Optional.empty(), Optional.of(Payments.SERVED));
  }

  @Test
  void reportsShardsWithoutALeader() {
    List.of("b-", "a-store-1", "a-store-2").forEach(cluster::killNodes);

    assertPayments(Payments.PARTLY_SERVED, " of 12 payment shards");
    cluster.killNodes("a-store-3");
    assertPayments(Payments.NOT_SERVED, "no leader works in 12 of 12 payment shards", "shard 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b-gateway", "b-store", "b-"})
  void namesTheCauseForWhichASwitchoverIsRefused(String killedPrefix) {
    cluster.killNodes(killedPrefix);

    assertPayments(Payments.SERVED);
    assertThat(cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b"))
        .isEqualTo(
            new CommandResult.Refused(String.valueOf(cluster.getStatus().takeoverObstacle())));
  }

  @Test
  void predictsThatATakeoverFailsWithoutALogReplica() {
    cluster.killNodes("log");

    assertPayments(Payments.SERVED);
    assertThat(cluster.getStatus().takeoverObstacle()).startsWith("no log replica runs");
    cluster.killNodes("a-");
    assertThat(cluster.runUntil(() -> cluster.isServing("b"), 20_000)).isFalse();
  }

  @Test
  void restartedWitnessGivesNoStatusBeforeTheFirstReportsArrive() {
    // Without this list, the other witnesses relay no report to it.
    cluster.world.setMessageRewriter(message ->
        message instanceof NodeReport report
            ? report.toBuilder().clearSilentWitnesses().build()
            : message);
    cluster.killNodes("witness-1");
    cluster.runFor(1000);
    cluster.cutOneWay("a-store", "witness-1");
    cluster.startNodes("witness-1");
    WitnessNode witness = cluster.getWitness("witness-1");

    cluster.runFor(1500);
    assertThat(witness.findStatus().map(ClusterStatus::payments)).isEmpty();
    assertThat(witness.describeObstacle()).contains("waits for the nodes' reports");

    cluster.cuts.clear();
    cluster.waitUntil(() -> witness.findStatus().isPresent(), 300);
    assertThat(witness.findStatus().orElseThrow().payments().causes()).isEmpty();
  }

  @Test
  void restartedWitnessReportsAStoppedNodeAfterTheTimeout() {
    List.of("witness-1", "b-store-1").forEach(cluster::killNodes);
    cluster.startNodes("witness-1");
    cluster.runFor(2100);

    assertThat(cluster.getWitness("witness-1").findStatus().orElseThrow().nodes())
        .filteredOn(node -> node.fault() != null)
        .extracting(ClusterStatus.Node::name)
        .containsExactly("b-store-1");
  }

  private void assertPayments(String state, String... causeFragments) {
    cluster.runFor(4000);
    Payments payments = cluster.getStatus().payments();
    assertThat(payments.state()).as("%s", payments).isEqualTo(state);
    assertThat(payments.causes().isEmpty()).isEqualTo(causeFragments.length == 0);
    assertThat(causeFragments).allMatch(String.join("; ", payments.causes())::contains);
  }
}
