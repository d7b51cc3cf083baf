package dev.lantern.acquirer.link;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import io.netty.channel.ChannelPipeline;

/**
 * One protocol on one connection. A link only translates: timeouts, reconnection and the send guard
 * belong to its caller, which also flushes the channel. A link never repeats a call.
 */
public interface AcquirerLink {
  /** Stands for the reference in a response that is not about a new operation. */
  long NO_REFERENCE = -1;

  /** Stands for the id in an echo's response that has none. */
  long NO_ECHO_ID = -1;

  /** Receives the events of a link, on the channel's event loop. */
  interface Listener {
    /** Reports that the acquirer has accepted the session, so that calls may be written. */
    void handleReady();

    /** Reports that the acquirer has ended the session. Open calls can still be answered. */
    void handleSignOff();

    /** Reports the response to the echo with {@code echoId}, which may be {@link #NO_ECHO_ID}. */
    void handleEchoResponse(long echoId);

    /**
     * Reports a response, whether or not its call is still open.
     *
     * @param reference that of an authorization, capture or refund; otherwise {@link #NO_REFERENCE}
     */
    void handleResponse(long callId, long reference, AcquirerResult.Builder result);

    /**
     * Reports the end of a call that, by the protocol's guarantee, the acquirer did not process.
     */
    void handleUnprocessedCall(long callId);

    /**
     * Reports the decline or rejection of a capture, of which the acquirer may yet approve a copy
     * that the network made. It counts only as the call's last response, and never as a late one.
     */
    void handleCopyRefusal(long callId, long reference, AcquirerResult.Builder result);

    /** Returns whether the rest of a call that the link had to hold back may still be written. */
    boolean mayCompleteCall(long callId);
  }

  /** Returns the reference that the response to {@code call} names, or {@link #NO_REFERENCE}. */
  static long getReference(AcquirerCall call) {
    return switch (call.getKindCase()) {
      case AUTHORIZE -> call.getAuthorize().getOperation().getReference();
      case CAPTURE -> call.getCapture().getOperation().getReference();
      case REFUND -> call.getRefund().getOperation().getReference();
      default -> NO_REFERENCE;
    };
  }

  /** Appends the protocol's handlers to {@code pipeline}, which ends with TLS. */
  void installHandlers(ChannelPipeline pipeline);

  /** Returns false while the acquirer permits no further call on this connection. */
  boolean hasCapacity();

  /** Returns the number of calls that the acquirer permits to be open on this connection. */
  long getMaxOpenCallCount();

  /** Returns true while half of the calls that the acquirer permits on this connection are open. */
  boolean isNearCapacity();

  /**
   * Writes {@code call} and returns an id that is unique on this link.
   *
   * @throws IllegalArgumentException if the protocol cannot express the call; nothing was written
   */
  long writeCall(AcquirerCall call);

  /**
   * Writes a message that the acquirer answers at once and that has no other effect. Returns its
   * id, which is above that of every earlier echo on this link.
   */
  long writeEcho();

  /** Frees what the link holds for a call whose response is no longer expected. */
  void abandonCall(long callId);

  /** Returns true if the link will soon take no more calls, and so needs a replacement. */
  boolean isExpiring();

  /** Returns the host's code in the last response, or why that was unusable, for an operator. */
  String describeLastResponse();
}
