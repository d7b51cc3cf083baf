package dev.lantern.simulation.check;

import com.google.protobuf.Message;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.resolution.proto.ForwardAcquirerCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * E1: a gateway needs no lease of its own to write a call that a lease holder has sent to it within
 * the last second. Each request permits one write, and none that moves money.
 */
public final class ForwardingChecker {
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int TYPE_ID =
      MessageTypes.getTypeId(ForwardAcquirerCall.getDefaultInstance());

  private record Request(String forwarder, AcquirerCall call, long sentNanos) {}

  private final PaymentChecker paymentChecker;
  private final List<Request> requests = new ArrayList<>();

  public ForwardingChecker(PaymentChecker paymentChecker) {
    this.paymentChecker = paymentChecker;
  }

  /** Sees every message once, including those that the network then drops or duplicates. */
  public void observeMessage(
      String destination, Message message, LongSupplier senderLeaseEpoch, long nowNanos) {
    if (message instanceof RpcRequest request && request.getTypeId() == TYPE_ID) {
      AcquirerCall call =
          MessageTypes.parseMessage(ForwardAcquirerCall.getDefaultInstance(), request.getPayload())
              .getCall();
      if (call.hasAuthorize() || call.hasCapture() || call.hasRefund()) {
        throw new InvariantViolation("no operation is forwarded", call.getKindCase().name());
      }
      paymentChecker.checkSend(call, senderLeaseEpoch.getAsLong());
      requests.add(new Request(destination, call, nowNanos));
    }
  }

  /** Returns whether a request permits {@code gateway} to write {@code call} now, and ends it. */
  public boolean consumeRequest(String gateway, AcquirerCall call, long nowNanos) {
    requests.removeIf(request -> nowNanos - request.sentNanos() > MAX_DELAY_NANOS);
    return requests.stream()
        .filter(request -> request.forwarder().equals(gateway) && request.call().equals(call))
        .findFirst()
        .map(requests::remove)
        .orElse(false);
  }
}
