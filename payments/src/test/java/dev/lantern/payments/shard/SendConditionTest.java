package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SendConditionTest {
  private final SimulatedShards cluster = new SimulatedShards(1);

  @ParameterizedTest
  @CsvSource({"true, APPROVED, 1", "false, NOT_SENT, 0"})
  void aGrantedPaymentWaitsForItsCondition(boolean isMet, Outcome expected, int expectedCallCount) {
    CompletableFuture<Consumer<Boolean>> waitingSend = new CompletableFuture<>();
    CompletableFuture<SubmissionResult> answer = new CompletableFuture<>();
    cluster.client.submitOperation(
        createSale("key", 1_000),
        AuthorizeCall.getDefaultInstance(),
        waitingSend::complete,
        0,
        () -> {},
        answer::complete);

    Consumer<Boolean> onDecided = cluster.awaitResult(waitingSend);
    assertThat(cluster.acquirers.calls).isEmpty();
    onDecided.accept(isMet);

    assertThat(
            ((SubmissionResult.Completed) cluster.awaitResult(answer))
                .view()
                .getOperation()
                .getOutcome())
        .isEqualTo(expected);
    assertThat(cluster.acquirers.calls).hasSize(expectedCallCount);
    assertThat(cluster.acquirers.reservationCount).isZero();
  }
}
