package dev.lantern.simulation;

import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetiredAcquirerTest {
  private static final SubmissionResult NOT_REFUNDABLE =
      new SubmissionResult.Rejected(Rejection.ACQUIRER_RETIRED);

  private final SettlementFixture fixture =
      new SettlementFixture(
          1,
          Duration.ofHours(12),
          cutoffTime -> {
            AcquirerProfile profile =
                AcquirerContract.B.createProfile(cutoffTime, AcquirerContract.B.recovery);
            return List.of(profile, createOtherProfile(profile, 1));
          });

  @Test
  void rejectsARefundAtARetiredAcquirerAlsoAfterARestore() {
    Operation sale = createSaleAtOtherAcquirer();
    retireOtherAcquirer();
    assertThat(submitRefund(sale, "first")).isEqualTo(NOT_REFUNDABLE);

    new SimulatedArchive(fixture.cluster).restoreCluster();
    finishRestore();

    assertThat(submitRefund(sale, "second")).isEqualTo(NOT_REFUNDABLE);
  }

  @ExpectedToFail("retired-acquirer: no gap is searched at an acquirer that no node has")
  @Test
  void rejectsNoRetryOfALostRefundWhoseAcquirerWasRetiredInTheGap() {
    Operation sale = createSaleAtOtherAcquirer();
    fixture.closeBatch();
    SimulatedArchive archive = new SimulatedArchive(fixture.cluster);
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(submitRefund(sale, "lost")).isInstanceOf(SubmissionResult.Completed.class);
    retireOtherAcquirer();

    archive.restoreCluster(List.of(fixture.acquirer.getProfile()));
    finishRestore();

    assertThat(submitRefund(sale, "lost")).isNotEqualTo(NOT_REFUNDABLE);
  }

  private Operation createSaleAtOtherAcquirer() {
    IntStream.range(0, 20).forEach(_ -> fixture.submitPayment());
    fixture.runFor(Duration.ofSeconds(3));
    return findApprovals(fixture, OperationKind.SALE).stream()
        .filter(approval -> approval.getAcquirer().equals("y"))
        .findFirst()
        .orElseThrow();
  }

  private void retireOtherAcquirer() {
    AcquirerProfile kept = fixture.acquirer.getProfile();
    fixture.cluster.enableSettings();
    fixture.cluster.getMachines().forEach(Machine::kill);
    fixture.cluster.getMachines().forEach(Machine::start);
    applyProfiles(List.of(kept, createOtherProfile(kept, 0)));
    fixture.closeBatch();
    applyProfiles(List.of(kept));
  }

  private void finishRestore() {
    fixture.waitUntil(
        "the cluster serves", fixture.cluster::isFullyRedundant, Duration.ofMinutes(1));
    assertThat(LostHistoryTest.searchGap(fixture)).isEmpty();
    LostHistoryTest.releaseHold(fixture);
  }

  private static AcquirerProfile createOtherProfile(AcquirerProfile profile, int weight) {
    AcquirerProfile.Connection link = profile.connection();
    return new AcquirerProfile(
        "y",
        weight,
        profile.maxLatencyMs(),
        profile.maxRequestAgeMs(),
        new AcquirerProfile.Connection(
            link.protocol(), link.endpoints(), "y", link.caCertificate()),
        profile.recovery(),
        profile.settlement());
  }

  private void applyProfiles(List<AcquirerProfile> profiles) {
    new ConfigurationEditor(fixture.cluster).applyProfiles(profiles);
    fixture.runFor(Duration.ofSeconds(15));
  }

  private SubmissionResult submitRefund(Operation sale, String key) {
    fixture.results.clear();
    fixture.submitOperation(createRefundRequest(sale, 10), ByteString.copyFromUtf8(key));
    fixture.waitUntil(
        "the refund is answered", () -> !fixture.results.isEmpty(), Duration.ofSeconds(30));
    return fixture.results.getFirst();
  }
}
