package dev.lantern.gateway.http;

import dev.lantern.common.http2.BodyBuffer;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The progress of one request and its response, and the memory charged for them. */
final class Exchange {
  private static final int OVERHEAD_BYTES = 512;

  enum Phase {
    RECEIVING,
    PROCESSING,
    SENDING,
    FINISHED
  }

  private final MerchantRequest.Head head;
  private final BufferBudget budget;
  private final BodyBuffer body = new BodyBuffer();
  private Phase phase = Phase.RECEIVING;
  private long phaseStartNanos;
  private int chargedBytes;

  Exchange(MerchantRequest.Head head, BufferBudget budget, long nowNanos) {
    this.head = head;
    this.budget = budget;
    this.phaseStartNanos = nowNanos;
    chargeBytes(OVERHEAD_BYTES + head.getSizeBytes());
  }

  Phase getPhase() {
    return phase;
  }

  MerchantRequest.Head getHead() {
    return head;
  }

  /** Copies {@code content} into the body, or returns the limit that this would exceed. */
  @Nullable Refusal appendBody(ByteBuf content, boolean isLast) {
    if (body.getLength() + content.readableBytes() > HttpLimits.MAX_BODY_BYTES) {
      return Refusal.BODY_TOO_LARGE;
    }
    body.appendData(content);
    chargeBytes(OVERHEAD_BYTES + head.getSizeBytes() + body.getCapacity());
    // A complete request is about to release its memory, so slow clients cannot block it.
    return !isLast && budget.isExceeded() ? Refusal.BUFFERS_FULL : null;
  }

  /** Ends the receiving phase. Admission control bounds the requests that are being processed. */
  MerchantRequest startProcessing() {
    byte[] completeBody = body.takeBody();
    enterPhase(Phase.PROCESSING, 0);
    return new MerchantRequest(head, completeBody);
  }

  /**
   * Returns the response to write: {@code response}, or a retryable refusal if it is large and the
   * buffers are full. A short request can ask for megabytes, and its client need not read them.
   */
  MerchantResponse startSending(MerchantResponse response, MerchantHandler handler, long nowNanos) {
    MerchantResponse boundedResponse =
        budget.hasRoomFor(response.getBody().length)
            ? response
            : Refusal.BUFFERS_FULL.createResponse(handler);
    enterPhase(Phase.SENDING, OVERHEAD_BYTES + boundedResponse.getBody().length);
    phaseStartNanos = nowNanos;
    return boundedResponse;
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

  private void enterPhase(Phase newPhase, int bufferedBytes) {
    phase = newPhase;
    body.clear();
    chargeBytes(bufferedBytes);
  }

  private void chargeBytes(int bufferedBytes) {
    budget.addBytes(bufferedBytes - chargedBytes);
    chargedBytes = bufferedBytes;
  }
}
