package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.merchants.proto.MerchantOptions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.testkit.SimulatedWorld;
import io.netty.util.AsciiString;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Payments without an Idempotency-Key, which an edge can attempt several times. */
final class KeylessRequestTest {
  private static final UUID CALL_ID = new UUID(1, 1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);

  KeylessRequestTest() {
    gateway.idempotencyKey = null;
    gateway.callId = CALL_ID;
  }

  @Test
  void isRefusedByDefaultAndFencesTheEarlierAttemptsOfItsCall() {
    sendPayment();

    assertThat(gateway.getStatuses()).containsExactly(400);
    assertThat(gateway.submissions).isEmpty();
    assertThat(gateway.fencedKeys).containsExactly(CALL_ID.toString());
  }

  @Test
  void attemptsOfOneCallShareAKeyThatTheResponseCarries() {
    gateway.setOptions(MerchantOptions.newBuilder().setAcceptsKeylessRequests(true));

    sendPayment();
    sendPayment();
    gateway.callId = null;
    sendPayment();

    assertThat(gateway.submissions)
        .map(payment -> payment.getIdempotencyKey().toStringUtf8())
        .startsWith(CALL_ID.toString(), CALL_ID.toString())
        .last()
        .isNotEqualTo(CALL_ID.toString());
    assertThat(gateway.responses.getFirst().getHeaderNamesAndValues())
        .containsSequence(MerchantResponse.IDEMPOTENCY_KEY, AsciiString.of(CALL_ID.toString()));
  }

  @Test
  void aLaterAttemptIsReplayedAfterTheOptionIsTurnedOff() {
    gateway.setOptions(MerchantOptions.newBuilder().setAcceptsKeylessRequests(true));
    sendPayment();
    Operation approval =
        gateway.submissions.getLast().toBuilder().setOutcome(Outcome.APPROVED).build();
    gateway.findResponse =
        FindOperationResponse.newBuilder().setView(Operations.createView(approval)).build();

    gateway.setOptions(MerchantOptions.newBuilder().setAcceptsKeylessRequests(false));
    sendPayment();

    assertThat(gateway.getStatuses()).containsExactly(200, 200);
    assertThat(gateway.submissions).hasSize(1);
  }

  private void sendPayment() {
    gateway.sendPayment();
    world.runFor(TimeUnit.SECONDS.toNanos(2));
  }
}
