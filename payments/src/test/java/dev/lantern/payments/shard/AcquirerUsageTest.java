package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.replication.proto.AcquirerIdentity;
import dev.lantern.replication.proto.ClusterAcquirer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class AcquirerUsageTest {
  private final SimulatedShards cluster = new SimulatedShards(1);

  @Test
  void findsOneCapturablePaymentBehindManyOfAnotherAcquirer() {
    assertThat(awaitUsage()).isEmpty();
    for (int index = 0; index < 1_000; index++) {
      var unused =
          cluster.startOperation(createPayment(OperationKind.AUTHORIZATION, "a" + index, 100));
    }
    cluster.runForSeconds(2);
    cluster.shards.getFirst().getSettlement().drainingAcquirers.add("a");
    Operation payment =
        cluster
            .completeOperation(createPayment(OperationKind.AUTHORIZATION, "b", 100))
            .getOperation();

    cluster.changeLeaders("b-store", false);

    assertThat(awaitUsage()).as("the new leader's first report").containsExactly("a", "b");
    cluster.completeOperation(createFollowUp(OperationKind.CANCEL, "cancel", payment, 0));
    cluster.runForSeconds(1);
    assertThat(awaitUsage()).containsExactly("a");
  }

  @Test
  void fencesARetiringAcquirerOnlyWithTheRefundsThatItAdmitted() {
    Operation sale =
        cluster.completeOperation(SimulatedShards.createSale("sale", 100)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    var unused = cluster.startOperation(createFollowUp(OperationKind.REFUND, "first", sale, 10));
    cluster.runUntilSent(2);

    cluster.settings.addAcquirers(createEntry("a").setIsRetiring(true));

    assertThat(cluster.submitOperation(createFollowUp(OperationKind.REFUND, "second", sale, 10)))
        .isInstanceOf(SubmissionResult.Unavailable.class);
    cluster.runForSeconds(1);
    assertThat(awaitUsage()).contains("a");
    assertThat(Objects.requireNonNull(cluster.usageByShard.get(1)).getFencedAcquirersList())
        .containsExactly("a");
  }

  @Test
  void routesNoPaymentToAnAcquirerThatSomeNodesLack() {
    cluster.settings.addAcquirers(createEntry("b"));

    Operation sale =
        cluster.completeOperation(SimulatedShards.createSale("sale", 100)).getOperation();

    assertThat(sale.getAcquirer()).isEqualTo("b");
  }

  private static ClusterAcquirer.Builder createEntry(String name) {
    return ClusterAcquirer.newBuilder().setIdentity(AcquirerIdentity.newBuilder().setName(name));
  }

  private List<String> awaitUsage() {
    cluster.world.runUntil(() -> cluster.usageByShard.containsKey(1), TimeUnit.SECONDS.toNanos(5));
    return Objects.requireNonNull(cluster.usageByShard.get(1)).getAcquirersList();
  }
}
