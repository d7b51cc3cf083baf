package dev.lantern.acquirer.iso;

import dev.lantern.acquirer.iso.dialect.Dialect;
import dev.lantern.acquirer.iso.dialect.MacSettings;
import dev.lantern.acquirer.iso.dialect.MessageDefinition;
import dev.lantern.acquirer.iso.dialect.MessageKind;
import dev.lantern.acquirer.iso.dialect.NetworkManagement;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.MacKeys;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.MerchantIdentity;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ISO 8583 on one connection. A host may respond on any connection, so the call ids of each link
 * start at a random number, and name no call of another link or process.
 */
public final class IsoLink extends SimpleChannelInboundHandler<ByteBuf> implements AcquirerLink {
  private static final Logger LOG = LoggerFactory.getLogger(IsoLink.class);

  /** Leaves a tenth of the 18 digits' range for the calls of one link. */
  private static final long MAX_FIRST_CALL_ID = 900_000_000_000_000_000L;

  private static final int MAX_PENDING_ECHO_COUNT = 64;

  /** No call has this id. */
  private static final long NO_CALL_ID = 0;

  private enum State {
    SIGNING_ON,
    /** Calls wait for the first MAC key, if the configuration has none. */
    SIGNED_ON,
    SIGNED_OFF
  }

  private final Channel channel;
  private final Listener listener;
  private final Dialect dialect;
  private final CallContext context;
  private final @Nullable MacKeys keys;
  private final MessageDefinition signOn;
  private final MessageDefinition echo;
  private final Map<Integer, List<MessageDefinition>> definitionsByResponseType;
  private final PendingRequests pendingRequests = new PendingRequests();
  private final SequencedMap<String, Long> echoIdsByKey = new LinkedHashMap<>();
  private State state = State.SIGNING_ON;
  private long nextCallId = new SecureRandom().nextLong(1, MAX_FIRST_CALL_ID);
  private long nextEchoId = nextCallId;
  private boolean isUnreadableMessageLogged;
  private String lastResponseCode = "";
  private String lastProblem = "";

  /** Creates a link; {@code keys} is null unless {@code dialect} has a MAC. */
  public IsoLink(
      Channel channel,
      Listener listener,
      Dialect dialect,
      CallContext context,
      @Nullable MacKeys keys) {
    this.channel = channel;
    this.listener = listener;
    this.dialect = dialect;
    this.context = context;
    this.keys = keys;
    this.echo = dialect.getMessage(MessageKind.ECHO);
    this.signOn = dialect.messages().getOrDefault(MessageKind.SIGN_ON, echo);
    this.definitionsByResponseType =
        dialect.messages().values().stream()
            .collect(Collectors.groupingBy(MessageDefinition::getResponseType));
  }

  @Override
  public void installHandlers(ChannelPipeline pipeline) {
    pipeline.addLast(dialect.format().getFraming().createFrameDecoder(), this);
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
    if (!canIdentifyMerchant(call)) {
      throw new IllegalArgumentException(
          "merchant="
              + call.getMerchant()
              + " lacks one of "
              + dialect.requiredMerchantValues().toString().toLowerCase(Locale.ROOT));
    }
    MessageDefinition definition = dialect.getMessage(MessageKind.ofCall(call));
    IsoMessage request = definition.createRequest(call, nextCallId, context);
    ByteBuf frame = dialect.format().encodeFrame(request, keys);
    pendingRequests.addRequest(nextCallId, definition, call, request);
    channel.write(frame, channel.voidPromise());
    return nextCallId++;
  }

  @Override
  public long writeEcho() {
    IsoMessage request =
        echo.createRequest(AcquirerCall.getDefaultInstance(), ++nextEchoId, context);
    echoIdsByKey.put(echo.getMatchKey(request), nextEchoId);
    if (echoIdsByKey.size() > MAX_PENDING_ECHO_COUNT) {
      echoIdsByKey.pollFirstEntry();
    }
    writeNetworkMessage(request);
    return nextEchoId;
  }

  @Override
  public void abandonCall(long callId) {
    pendingRequests.removeRequest(callId);
  }

  @Override
  public boolean isExpiring() {
    return state == State.SIGNED_OFF;
  }

  @Override
  public String describeLastResponse() {
    return lastProblem.isEmpty() && !lastResponseCode.isEmpty()
        ? "code " + lastResponseCode
        : lastProblem;
  }

  @Override
  public void channelActive(ChannelHandlerContext handlerContext) {
    writeNetworkMessage(
        signOn.createRequest(AcquirerCall.getDefaultInstance(), nextEchoId, context));
    handlerContext.flush();
    handlerContext.fireChannelActive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf frame) {
    try {
      handleMessage(dialect.format().decodeMessage(frame), frame);
    } catch (IllegalArgumentException e) {
      if (state == State.SIGNING_ON) {
        throw e;
      }
      lastProblem = String.valueOf(e.getMessage());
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

  /**
   * A reversal by id is sent even if the profile lacks a required value. It can void no other
   * transaction, and the host's refusal raises an exception, which an unsent call never does.
   */
  private boolean canIdentifyMerchant(AcquirerCall call) {
    MerchantIdentity merchant = context.getMerchant(call);
    if (call.getMerchant() == 0 || dialect.acceptsMerchant(merchant)) {
      return true;
    }
    // A gateway that has just started may not know the merchant yet.
    return call.getReverse().getTransactionId() != 0
        && !merchant.acceptor().equals(CardAcceptor.getDefaultInstance());
  }

  private void handleMessage(IsoMessage message, ByteBuf bytes) {
    boolean isHostRequest = dialect.networkManagement().isRequest(message);
    boolean isNetworkResponse =
        message.getType() == echo.getResponseType()
            || message.getType() == signOn.getResponseType();
    if ((isHostRequest || isNetworkResponse ? findNetworkKeys() : keys)
        instanceof MacKeys macKeys) {
      dialect.format().verifyMac(message, bytes, macKeys);
    }
    if (isHostRequest) {
      answerHostRequest(message);
    } else if (isNetworkResponse) {
      handleNetworkResponse(message);
    } else {
      handleCallResponse(message);
    }
  }

  private void handleCallResponse(IsoMessage response) {
    List<MessageDefinition> candidates = definitionsByResponseType.get(response.getType());
    if (candidates == null) {
      throw new IllegalArgumentException("ISO type=" + response.getType() + " answers no request");
    }
    PendingRequests.Request request = pendingRequests.findRequest(response, candidates);
    MessageDefinition definition =
        request == null ? findOperation(response, candidates) : request.definition();
    lastProblem = request == null ? "the fields under match are not those of an open call" : "";
    if (definition == null) {
      return;
    }
    lastResponseCode = definition.readResponseCode(response);
    long callId = request == null ? NO_CALL_ID : request.callId();
    long reference =
        definition.getKind().isOperation() ? definition.readReference(response) : NO_REFERENCE;
    AcquirerResult.Builder result = definition.readResult(response);
    // Unlike other stray approvals, that of a capture cannot be voided.
    if (definition.getKind() == MessageKind.CAPTURE
        && (result.getStatus() == Status.DECLINED || result.getStatus() == Status.REJECTED)) {
      listener.handleCopyRefusal(callId, reference, result);
    } else {
      if (request != null && request.reference() == reference) {
        pendingRequests.removeRequest(callId);
      }
      listener.handleResponse(callId, reference, result);
    }
  }

  /**
   * Returns how to read a response that no call of this link awaits. It counts as a late result
   * only if it cannot be about anything but an operation.
   */
  private static @Nullable MessageDefinition findOperation(
      IsoMessage response, List<MessageDefinition> candidates) {
    List<MessageDefinition> definitions =
        candidates.stream().filter(definition -> definition.mayBeAnsweredBy(response)).toList();
    if (definitions.isEmpty() || !definitions.stream().allMatch(it -> it.getKind().isOperation())) {
      return null;
    }
    return definitions.stream()
        .filter(definition -> definition.getKind() == MessageKind.CAPTURE)
        .findFirst()
        .orElse(definitions.getFirst());
  }

  private void handleNetworkResponse(IsoMessage response) {
    MessageDefinition definition = state == State.SIGNING_ON ? signOn : echo;
    if (definition.readResult(response).getStatus() != Status.OK) {
      throw new IllegalStateException(
          "The acquirer refused %s with responseCode=%s"
              .formatted(definition.getKind().getName(), definition.readResponseCode(response)));
    }
    if (state == State.SIGNING_ON) {
      tryChangeKey(response);
      state = State.SIGNED_ON;
      reportReadiness();
    } else {
      Long echoId = echoIdsByKey.remove(echo.getMatchKey(response));
      listener.handleEchoResponse(echoId == null ? NO_ECHO_ID : echoId);
    }
  }

  private void answerHostRequest(IsoMessage request) {
    NetworkManagement.Function function = dialect.networkManagement().findFunction(request);
    boolean isAccepted =
        function != null
            && (function != NetworkManagement.Function.KEY_CHANGE || acceptKeyChange(request));
    writeNetworkMessage(dialect.networkManagement().createResponse(request, isAccepted));
    channel.flush();
    if (function == NetworkManagement.Function.SIGN_OFF) {
      state = State.SIGNED_OFF;
      listener.handleSignOff();
    } else if (function == NetworkManagement.Function.SIGN_ON && state == State.SIGNED_OFF) {
      state = State.SIGNED_ON;
    }
    reportReadiness();
  }

  private boolean acceptKeyChange(IsoMessage request) {
    try {
      return tryChangeKey(request);
    } catch (IllegalArgumentException e) {
      LOG.warn("Refusing a key change: acquirer={} cause={}", context.acquirer(), e.getMessage());
      return false;
    }
  }

  private boolean tryChangeKey(IsoMessage message) {
    return keys != null
        && dialect.mac() instanceof MacSettings mac
        && mac.tryChangeKey(message, keys);
  }

  private void reportReadiness() {
    if (state == State.SIGNED_ON && (keys == null || keys.hasKey())) {
      listener.handleReady();
    }
  }

  private @Nullable MacKeys findNetworkKeys() {
    return dialect.mac() instanceof MacSettings mac && mac.coversNetworkMessages() ? keys : null;
  }

  private void writeNetworkMessage(IsoMessage message) {
    channel.write(dialect.format().encodeFrame(message, findNetworkKeys()), channel.voidPromise());
  }
}
