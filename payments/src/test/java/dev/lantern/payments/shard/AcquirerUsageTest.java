package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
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

  private List<String> awaitUsage() {
    cluster.world.runUntil(() -> cluster.usageByShard.containsKey(1), TimeUnit.SECONDS.toNanos(5));
    return Objects.requireNonNull(cluster.usageByShard.get(1)).getAcquirersList();
  }
}
