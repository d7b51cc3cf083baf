package dev.lantern.acquirer.iso;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import java.security.SecureRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ISO 8583 on one connection. Responses are matched by the call id in the echo data, because a STAN
 * is shared by an original and all of its reversals. A host may respond on any connection, so the
 * ids of each link start at a random number, and name no call of another link or process.
 */
public final class IsoLink extends SimpleChannelInboundHandler<ByteBuf> implements AcquirerLink {
  private static final Logger LOG = LoggerFactory.getLogger(IsoLink.class);

  /** Leaves a tenth of the 18 digits' range for the calls of one link. */
  private static final long MAX_FIRST_CALL_ID = 900_000_000_000_000_000L;

  private final Channel channel;
  private final Listener listener;
  private final Function<ByteString, String> cardDecryptor;
  private final LongSupplier wallClock;
  private long nextCallId = new SecureRandom().nextLong(1, MAX_FIRST_CALL_ID);
  private long nextEchoId = nextCallId;
  private boolean isUnreadableMessageLogged;

  /** Creates a link that obtains the card numbers of reversals from {@code cardDecryptor}. */
  public IsoLink(
      Channel channel,
      Listener listener,
      Function<ByteString, String> cardDecryptor,
      LongSupplier wallClock) {
    this.wallClock = wallClock;
    this.channel = channel;
    this.listener = listener;
    this.cardDecryptor = cardDecryptor;
  }

  @Override
  public void installHandlers(ChannelPipeline pipeline) {
    pipeline.addLast(IsoMessage.createFrameDecoder(), this);
  }

  @Override
  public boolean hasCapacity() {
    return true;
  }

  @Override
  public long getMaxOpenCallCount() {
    return Integer.MAX_VALUE;
  }

  @Override
  public boolean isNearCapacity() {
    return false;
  }

  @Override
  public long writeCall(AcquirerCall call) {
    long callId = nextCallId++;
    writeMessage(
        IsoCodec.encodeCall(call, cardDecryptor, wallClock).setNumber(IsoField.ECHO_DATA, callId));
    return callId;
  }

  @Override
  public long writeEcho() {
    writeMessage(
        createNetworkRequest(IsoCodes.NETWORK_ECHO).setNumber(IsoField.ECHO_DATA, nextEchoId));
    return nextEchoId++;
  }

  @Override
  public void abandonCall(long callId) {
    // A response names its own reference, so the link holds nothing for a call.
  }

  @Override
  public boolean isExpiring() {
    return false;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeMessage(createNetworkRequest(IsoCodes.NETWORK_SIGN_ON));
    context.flush();
    context.fireChannelActive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    try {
      handleMessage(IsoMessage.decode(frame));
    } catch (IllegalArgumentException e) {
      // Each frame has a length, so the next one is readable. The call of this one times out.
      if (!isUnreadableMessageLogged) {
        isUnreadableMessageLogged = true;
        LOG.warn(
            "Ignoring unreadable ISO 8583 messages: address={} first_cause={}",
            channel.remoteAddress(),
            e.getMessage());
      }
    }
  }

  private void handleMessage(IsoMessage message) {
    if (message.getType() == IsoCodes.NETWORK_MANAGEMENT) {
      answerNetworkRequest(message);
    } else if (message.getType() == IsoCodes.getResponseType(IsoCodes.NETWORK_MANAGEMENT)) {
      handleNetworkResponse(message);
    } else {
      handleCallResponse(message);
    }
  }

  private void answerNetworkRequest(IsoMessage request) {
    writeMessage(
        new IsoMessage(IsoCodes.getResponseType(request.getType()))
            .setField(IsoField.NETWORK_CODE, request.getField(IsoField.NETWORK_CODE))
            .setField(IsoField.RESPONSE_CODE, IsoCodes.SUCCESS));
    channel.flush();
  }

  private void handleCallResponse(IsoMessage response) {
    long reference =
        IsoCodec.isOperationResponse(response)
            ? AcquirerReferences.parseReference(response.getField(IsoField.RETRIEVAL_REFERENCE))
            : NO_REFERENCE;
    long callId = response.getNumber(IsoField.ECHO_DATA);
    AcquirerResult.Builder result = IsoCodec.decodeResult(response);
    // Unlike other stray approvals, that of a capture cannot be voided.
    if (response.getType() == IsoCodes.getResponseType(IsoCodes.CAPTURE)
        && (result.getStatus() == Status.DECLINED || result.getStatus() == Status.REJECTED)) {
      listener.handleCopyRefusal(callId, reference, result);
    } else {
      listener.handleResponse(callId, reference, result);
    }
  }

  private void handleNetworkResponse(IsoMessage response) {
    String networkCode = response.getField(IsoField.NETWORK_CODE);
    String responseCode = response.getField(IsoField.RESPONSE_CODE);
    if (!responseCode.equals(IsoCodes.SUCCESS)) {
      throw new IllegalStateException(
          "The acquirer refused networkCode=" + networkCode + " with responseCode=" + responseCode);
    }
    if (networkCode.equals(IsoCodes.NETWORK_SIGN_ON)) {
      listener.handleReady();
    } else {
      listener.handleEchoResponse(
          response.findField(IsoField.ECHO_DATA) == null
              ? NO_ECHO_ID
              : response.getNumber(IsoField.ECHO_DATA));
    }
  }

  private static IsoMessage createNetworkRequest(String networkCode) {
    return new IsoMessage(IsoCodes.NETWORK_MANAGEMENT).setField(IsoField.NETWORK_CODE, networkCode);
  }

  private void writeMessage(IsoMessage message) {
    channel.write(Unpooled.wrappedBuffer(message.encode()), channel.voidPromise());
  }
}
