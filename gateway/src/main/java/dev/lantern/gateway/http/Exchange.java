package dev.lantern.gateway.http;

import dev.lantern.common.http2.BodyBuffer;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The progress of one request and its response, and the memory charged for them. */
final class Exchange {
  /** The codec's objects for one request or response, and a response's headers. */
  private static final int OVERHEAD_BYTES = 1_024;

  enum Phase {
    RECEIVING,
    PROCESSING,
    SENDING,
    FINISHED
  }

  private record PartialRequest(MerchantRequest.Head head, BodyBuffer body) {}

  private final boolean isHeadRequest;
  private final boolean isApiRequest;
  private final BufferBudget budget;

  /** Dropped once it is complete: the collector would trace it throughout the acquirer's time. */
  private @Nullable PartialRequest request;

  private Phase phase = Phase.RECEIVING;
  private long phaseStartNanos;
  private int chargedBytes;

  Exchange(MerchantRequest.Head head, BufferBudget budget, long nowNanos) {
    this.isHeadRequest = head.method().equals("HEAD");
    this.isApiRequest = head.target().startsWith("/v1/");
    this.request = new PartialRequest(head, new BodyBuffer());
    this.budget = budget;
    this.phaseStartNanos = nowNanos;
    chargeBytes(OVERHEAD_BYTES + head.getSizeBytes());
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns whether the response must be sent without its body. */
  boolean isHeadRequest() {
    return isHeadRequest;
  }

  /** Returns whether only a request with a valid API key can get {@code response}. */
  boolean isAuthenticatedBy(MerchantResponse response) {
    return isApiRequest && (response.getStatus() < 300 || response.getStatus() == 402);
  }

  /** Copies {@code content} into the body, or returns the limit that this would exceed. */
  @Nullable HttpRefusal appendBody(ByteBuf content, boolean isLast) {
    BodyBuffer body = getRequest().body();
    if (body.getLength() + content.readableBytes() > HttpLimits.MAX_BODY_BYTES) {
      return HttpRefusal.BODY_TOO_LARGE;
    }
    body.appendData(content);
    chargeBytes(OVERHEAD_BYTES + getRequest().head().getSizeBytes() + body.getCapacity());
    // A complete request is about to release its memory, so slow clients cannot block it.
    return !isLast && budget.isExceeded() ? HttpRefusal.BUFFERS_FULL : null;
  }

  /** Ends the receiving phase. Admission control bounds the requests that are being processed. */
  MerchantRequest startProcessing() {
    PartialRequest received = getRequest();
    enterPhase(Phase.PROCESSING, 0);
    return new MerchantRequest(
        received.head(), received.body().takeBody(), budget, () -> phase == Phase.FINISHED);
  }

  /**
   * Returns the response to write: {@code response}, or a retryable refusal if it is large and the
   * buffers are full. A short request can ask for megabytes, and its client need not read them.
   */
  MerchantResponse startSending(MerchantResponse response, MerchantHandler handler, long nowNanos) {
    MerchantResponse boundedResponse =
        budget.hasRoomFor(response.getBody().length)
            ? response
            : HttpRefusal.BUFFERS_FULL.createResponse(handler);
    enterPhase(Phase.SENDING, OVERHEAD_BYTES + boundedResponse.getBody().length);
    phaseStartNanos = nowNanos;
    return boundedResponse;
  }

  /** Drops the request, and waits for a reset to be sent in place of a response. */
  void abort() {
    enterPhase(Phase.SENDING, OVERHEAD_BYTES);
  }

  void finish() {
    enterPhase(Phase.FINISHED, 0);
  }

  /** Returns whether the client has exceeded the timeout of the current phase. */
  boolean isOverdue(HttpLimits limits, long nowNanos) {
    return switch (phase) {
      case RECEIVING -> nowNanos - phaseStartNanos > limits.receiveTimeout().toNanos();
      case SENDING -> nowNanos - phaseStartNanos > limits.sendTimeout().toNanos();
      case PROCESSING, FINISHED -> false;
    };
  }

  private PartialRequest getRequest() {
    return Objects.requireNonNull(request, "The receiving phase has ended");
  }

  private void enterPhase(Phase newPhase, int bufferedBytes) {
    budget.addProcessingRequests(
        (newPhase == Phase.PROCESSING ? 1 : 0) - (phase == Phase.PROCESSING ? 1 : 0));
    phase = newPhase;
    request = null;
    chargeBytes(bufferedBytes);
  }

  private void chargeBytes(int bufferedBytes) {
    budget.addBytes(bufferedBytes - chargedBytes);
    chargedBytes = bufferedBytes;
  }
}
