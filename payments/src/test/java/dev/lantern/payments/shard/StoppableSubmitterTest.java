package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.StoppableSubmitter;
import dev.lantern.payments.client.SubmissionResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class StoppableSubmitterTest {
  @Test
  void finishesOpenOperationsAndStartsNoneWhileExiting() {
    SimulatedShards cluster = new SimulatedShards(1);
    AtomicBoolean isExiting = new AtomicBoolean();
    OperationSubmitter submitter =
        new StoppableSubmitter(cluster.getProcess("a-gateway"), cluster.client, isExiting::get);
    List<SubmissionResult> results = new ArrayList<>();

    for (String key : List.of("before", "after")) {
      submitter.submitOperation(
          createSale(key, 1), AuthorizeCall.getDefaultInstance(), results::add);
      isExiting.set(true);
    }
    cluster.runForSeconds(1);

    assertThat(results)
        .hasExactlyElementsOfTypes(
            SubmissionResult.Unavailable.class, SubmissionResult.Completed.class);
    assertThat(cluster.acquirers.calls).hasSize(1);
    assertThat(submitter.getUnfinishedCount()).isZero();
  }
}
