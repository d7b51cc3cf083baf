package dev.lantern.payments.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.webhook.EndpointQueues.Status;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EndpointQueuesTest {
  private static final int SLOW_ENDPOINT_COUNT = 16;
  private static final int BURST_SIZE = 50;

  private final List<Consumer<Result>> openRequests = new ArrayList<>();
  private final EndpointQueues queues =
      new EndpointQueues(
          new SimulatedWorld(1).startProcess("gateway"),
          (_, _, onResult) -> {
            openRequests.add(onResult);
            return () -> {};
          },
          () -> true,
          (_, _) -> true);

  @ParameterizedTest
  @CsvSource({"1, 0", "20, 0", "1, 1"})
  void slowEndpointsWithLargeEventsLeaveRoomForAnotherEndpoint(
      int slowMerchantCount, int healthyMerchant) {
    // Acknowledgements widen the windows, and each round ends with the queues as full as they get.
    for (int round = 0; round < 8; round++) {
      acknowledgeOpenRequests();
      for (int count = 0; count < 300; count++) {
        for (int merchant = 1; merchant <= slowMerchantCount; merchant++) {
          Event event = createEvent(merchant, 10_000);
          for (int id = 1; id <= SLOW_ENDPOINT_COUNT; id++) {
            queues.submitEvent(WebhookEndpoint.newBuilder().setId(id).build(), event, _ -> {});
          }
        }
      }
    }
    assertThat(openRequests).hasSizeGreaterThan(1_500);
    openRequests.clear();

    List<Status> statuses = new ArrayList<>();
    for (int count = 0; count < BURST_SIZE; count++) {
      queues.submitEvent(
          WebhookEndpoint.getDefaultInstance(), createEvent(healthyMerchant, 200), statuses::add);
    }
    assertThat(openRequests).hasSize(4);
    for (int round = 0; round < 4; round++) {
      acknowledgeOpenRequests();
    }
    assertThat(statuses).hasSize(BURST_SIZE).containsOnly(Status.ACKNOWLEDGED);
  }

  private void acknowledgeOpenRequests() {
    List<Consumer<Result>> requests = List.copyOf(openRequests);
    openRequests.clear();
    requests.forEach(onResult -> onResult.accept(Result.ACKNOWLEDGED));
  }

  private static Event createEvent(int merchant, int detailBytes) {
    Operation.Builder operation =
        Operation.newBuilder()
            .setMerchant(merchant)
            .setDetails(ByteString.copyFrom(new byte[detailBytes]));
    return new Event(
        OperationView.newBuilder().setOperation(operation).build(), EventType.PAYMENT_SUCCEEDED);
  }
}
