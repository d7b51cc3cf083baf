package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.acquirer.http.RequestLimit;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.common.FatalErrors;
import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerPort.LateResultHandler;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One TLS connection to an acquirer, and the calls that await a response on it. */
final class AcquirerConnection implements AcquirerLink.Listener {
  /** How long after its timeout a call's response is still delivered, as a late result. */
  static final long LATE_RESPONSE_WINDOW_NANOS = SECONDS.toNanos(60);

  private static final long LONG_TIMEOUT_NANOS = MILLISECONDS.toNanos(AcquirerPort.LONG_TIMEOUT_MS);

  /** Keeps the estimate of the round trip current on a connection that is never silent. */
  private static final int ECHO_PERIOD_TICKS = 2;

  /** Unsent bytes above the high mark make further calls NOT_SENT. */
  private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS =
      new WriteBufferWaterMark(16 << 20, 32 << 20);

  private record OpenCall(
      long id, long reference, long sentAtNanos, boolean hasLongTimeout, QueuedCall queued) {
    boolean isAuthorization() {
      return queued.call().hasAuthorize();
    }
  }

  private final AcquirerProfile profile;
  private final ConnectorContext context;
  private final Scheduler scheduler;
  private final LateResultHandler lateResultHandler;
  private final Runnable onCapacityChange;
  private final Consumer<QueuedCall> onUnprocessedCall;
  private final Channel channel = new EpollSocketChannel();
  private final AcquirerLink link;
  private final EchoMonitor echoMonitor;
  private final AuthorizationTimeout authorizationTimeout;
  private final StallDetector stallDetector = new StallDetector();

  /** In the order of sending, so that the calls that time out first come first. */
  private final SequenceMap<OpenCall> openCalls = new SequenceMap<>();

  /** By call id: the refusals of open captures, which are delivered at the call's timeout. */
  private final Map<Long, AcquirerResult> heldRefusals = new HashMap<>();

  /** The calls that have timed out, and whose responses are still accepted as late results. */
  private final Set<Long> expiredCallIds = new HashSet<>();

  /** By call id: the send times of the expired authorizations that have had no response. */
  private final Map<Long, Long> expiredSendNanos = new HashMap<>();

  private boolean isSignedOn;
  private int silentTickCount;
  private int signedOnTickCount;
  private int ticksSinceEcho;
  private long acceptedCallCount;
  private String closeCause = "";

  /** {@code onCapacityChange} runs at the sign-on, at each response and at the close. */
  AcquirerConnection(
      HostSettings settings,
      ConnectorContext context,
      LateResultHandler lateResultHandler,
      RequestLimit requestLimit,
      AuthorizationTimeout authorizationTimeout,
      long initialRoundTripNanos,
      Runnable onCapacityChange,
      Consumer<QueuedCall> onUnprocessedCall) {
    this.onUnprocessedCall = onUnprocessedCall;
    this.onCapacityChange = onCapacityChange;
    this.echoMonitor = new EchoMonitor(initialRoundTripNanos);
    this.authorizationTimeout = authorizationTimeout;
    this.profile = settings.getProfile();
    this.context = context;
    this.scheduler = context.scheduler();
    this.lateResultHandler = lateResultHandler;
    this.link =
        settings.createLink(channel, this, requestLimit, context.createCallContext(profile.name()));
  }

  /** Starts to connect. A failure closes the connection. */
  void connect(SslContext tlsContext, InetSocketAddress remoteAddress) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    // After an orderly close the kernel would keep retransmitting the calls that were given up.
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
    channel.config().setWriteBufferWaterMark(WRITE_BUFFER_LIMITS);
    String serverName = profile.connection().serverName();
    channel
        .pipeline()
        .addLast(
            new ActivityHandler(),
            tlsContext.newHandler(channel.alloc(), serverName, remoteAddress.getPort()));
    link.installHandlers(channel.pipeline());
    channel.pipeline().addLast(new FailureHandler());
    channel.closeFuture().addListener(unusedFuture -> failOpenCalls());
    context.eventLoop().register(channel);
    channel
        .connect(remoteAddress, new InetSocketAddress(context.localHost(), 0))
        .addListener(future -> {
          if (!future.isSuccess()) {
            closeAfterFailure(future.cause());
          }
        });
  }

  boolean isReady() {
    return isSignedOn && channel.isActive();
  }

  boolean isClosed() {
    return !channel.isOpen();
  }

  /** Describes why the connection is unusable, for the log. */
  String describeFailure() {
    if (!closeCause.isEmpty()) {
      return closeCause;
    }
    return isClosed() ? "closed" : "no response";
  }

  boolean isExpiring() {
    return link.isExpiring();
  }

  int getSignedOnTickCount() {
    return signedOnTickCount;
  }

  /** Returns whether the acquirer has ended the connection without having taken a call on it. */
  boolean hasEndedUnused() {
    return isSignedOn && acceptedCallCount == 0 && (isExpiring() || isClosed());
  }

  boolean isStalled() {
    return stallDetector.isStalled();
  }

  long getRoundTripNanos() {
    return echoMonitor.getRoundTripNanos();
  }

  long getMaxOpenCallCount() {
    return link.getMaxOpenCallCount();
  }

  boolean isNearCapacity() {
    return link.isNearCapacity();
  }

  boolean hasCapacity() {
    return isReady() && channel.isWritable() && link.hasCapacity();
  }

  boolean canWrite(AcquirerCall call) {
    return hasCapacity()
        && !(call.getPaced() && echoMonitor.isOverdue(scheduler.getMonotonicNanos()));
  }

  /**
   * Returns the ticks since the last inbound byte. Counting ticks in place of time keeps a pause of
   * this process from being blamed on the acquirer.
   */
  int getSilentTickCount() {
    return silentTickCount;
  }

  /** Writes {@code queued} without flushing; throws as {@link AcquirerLink#writeCall} does. */
  void writeCall(QueuedCall queued) {
    AcquirerCall call = queued.call();
    long callId = link.writeCall(call);
    acceptedCallCount++;
    openCalls.add(
        callId,
        new OpenCall(
            callId,
            AcquirerLink.getReference(call),
            scheduler.getMonotonicNanos(),
            hasLongTimeout(call),
            queued));
    if (call.getPaced() && !echoMonitor.isAwaitingResponse()) {
      writeEcho();
    }
  }

  void flush() {
    channel.flush();
  }

  /**
   * Times out overdue calls, and sends an echo periodically, after a silent tick or an overdue
   * echo.
   */
  void handleTick() {
    expireCalls();
    signedOnTickCount += isSignedOn ? 1 : 0;
    ticksSinceEcho++;
    boolean needsEcho =
        silentTickCount++ > 0
            || ticksSinceEcho >= ECHO_PERIOD_TICKS
            || echoMonitor.isOverdue(scheduler.getMonotonicNanos());
    if (needsEcho && isReady() && channel.isWritable()) {
      writeEcho();
    }
    channel.flush();
  }

  /** Gives up the late responses, if their streams keep further calls from being written. */
  void releaseExpiredCalls() {
    if (isReady() && !link.hasCapacity() && !link.isExpiring()) {
      expiredCallIds.forEach(link::abandonCall);
      expiredCallIds.clear();
      channel.flush();
    }
  }

  /** Closes the socket at once; an orderly TLS or HTTP/2 shutdown would wait for a silent peer. */
  void close() {
    ChannelHandlerContext firstContext = channel.pipeline().firstContext();
    if (firstContext != null) {
      firstContext.close();
    }
  }

  @Override
  public void handleReady() {
    isSignedOn = true;
    closeCause = "";
    onCapacityChange.run();
  }

  @Override
  public void handleSignOff() {
    isSignedOn = false;
    closeCause = "signed off by the host";
  }

  @Override
  public void handleEchoResponse(long echoId) {
    echoMonitor.recordResponse(echoId, scheduler.getMonotonicNanos());
  }

  @Override
  public void handleResponse(long callId, long reference, AcquirerResult.Builder result) {
    onCapacityChange.run();
    stallDetector.recordResponse();
    OpenCall call = openCalls.get(callId);
    if (call != null && !isAboutAnotherOperation(call, reference)) {
      openCalls.remove(callId);
      if (!heldRefusals.isEmpty()) {
        heldRefusals.remove(callId);
      }
      if (call.isAuthorization()) {
        recordAuthorizationResponse(call.sentAtNanos());
      }
      deliverResponse(call, addDuration(call.sentAtNanos(), result));
    } else if (reference != AcquirerLink.NO_REFERENCE
        && (result.getStatus() == Status.APPROVED || result.getStatus() == Status.DECLINED)) {
      if (expiredSendNanos.remove(callId) instanceof Long sentAtNanos) {
        recordAuthorizationResponse(sentAtNanos);
        addDuration(sentAtNanos, result);
      }
      scheduler.execute(
          () -> lateResultHandler.handleLateResult(profile.name(), reference, result.build()));
    }
  }

  @Override
  public void handleUnprocessedCall(long callId) {
    if (openCalls.remove(callId) instanceof OpenCall call) {
      acceptedCallCount--;
      onUnprocessedCall.accept(call.queued());
    }
  }

  @Override
  public boolean mayCompleteCall(long callId) {
    return openCalls.get(callId) instanceof OpenCall call
        && call.queued().sendGuard().getAsBoolean();
  }

  @Override
  public void handleCopyRefusal(long callId, long reference, AcquirerResult.Builder result) {
    stallDetector.recordResponse();
    if (openCalls.get(callId) instanceof OpenCall call
        && !isAboutAnotherOperation(call, reference)) {
      heldRefusals.put(callId, addDuration(call.sentAtNanos(), result));
    }
  }

  private void recordAuthorizationResponse(long sentAtNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    authorizationTimeout.recordResponse(nowNanos - sentAtNanos, nowNanos);
  }

  private AcquirerResult addDuration(long sentAtNanos, AcquirerResult.Builder result) {
    long durationNanos = scheduler.getMonotonicNanos() - sentAtNanos;
    return result.setDurationMicros((int) NANOSECONDS.toMicros(durationNanos)).build();
  }

  private static boolean isAboutAnotherOperation(OpenCall call, long reference) {
    return reference != AcquirerLink.NO_REFERENCE
        && call.reference() != AcquirerLink.NO_REFERENCE
        && reference != call.reference();
  }

  private void writeEcho() {
    ticksSinceEcho = 0;
    echoMonitor.recordEcho(link.writeEcho(), scheduler.getMonotonicNanos());
  }

  private void expireCalls() {
    long nowNanos = scheduler.getMonotonicNanos();
    long timeoutNanos = MILLISECONDS.toNanos(profile.getCallTimeoutMs());
    long authorizationNanos = authorizationTimeout.getTimeoutNanos(nowNanos);
    List<OpenCall> overdueCalls =
        openCalls.values().stream()
            .takeWhile(call -> nowNanos - call.sentAtNanos() >= timeoutNanos)
            .filter(call ->
                !call.hasLongTimeout() || nowNanos - call.sentAtNanos() >= LONG_TIMEOUT_NANOS)
            .filter(call ->
                !call.isAuthorization() || nowNanos - call.sentAtNanos() >= authorizationNanos)
            .toList();
    for (OpenCall call : overdueCalls) {
      long callId = call.id();
      if (heldRefusals.remove(callId) instanceof AcquirerResult refusal) {
        link.abandonCall(callId);
        finishCall(call, refusal);
        continue;
      }
      stallDetector.recordTimeout(call.sentAtNanos(), nowNanos);
      expiredCallIds.add(callId);
      if (call.isAuthorization()) {
        expiredSendNanos.put(callId, call.sentAtNanos());
      }
      scheduler.schedule(
          LATE_RESPONSE_WINDOW_NANOS,
          () -> {
            expiredCallIds.remove(callId);
            expiredSendNanos.remove(callId);
            link.abandonCall(callId);
          });
      failCall(call);
    }
  }

  private void failOpenCalls() {
    List.copyOf(openCalls.values()).forEach(this::failCall);
    onCapacityChange.run();
  }

  private void failCall(OpenCall call) {
    finishCall(call, AcquirerResult.newBuilder().setStatus(Status.UNKNOWN).build());
  }

  private void finishCall(OpenCall call, AcquirerResult result) {
    openCalls.remove(call.id());
    scheduler.execute(() -> call.queued().onResult().accept(result));
  }

  /**
   * Runs the callback within the read, so that the outcome leaves in this iteration's one write to
   * its shard. Netty would take an exception for a fault of the connection.
   */
  private static void deliverResponse(OpenCall call, AcquirerResult result) {
    try {
      call.queued().onResult().accept(result);
    } catch (RuntimeException | Error e) {
      FatalErrors.haltProcess(e);
    }
  }

  private void closeAfterFailure(Throwable cause) {
    if (closeCause.isEmpty()) {
      closeCause = cause.toString();
    }
    close();
  }

  private static boolean hasLongTimeout(AcquirerCall call) {
    return switch (call.getKindCase()) {
      case AUTHORIZE, CAPTURE, REFUND, INQUIRE, REVERSE, KIND_NOT_SET -> call.getHasLongTimeout();
      case LIST_TRANSACTIONS,
          UPLOAD_BATCH_PART,
          CLOSE_BATCH,
          INQUIRE_BATCH,
          LIST_SETTLED,
          LIST_DISPUTES ->
          true;
    };
  }

  private final class ActivityHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object bytes) {
      silentTickCount = 0;
      handlerContext.fireChannelRead(bytes);
    }
  }

  private final class FailureHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
      closeAfterFailure(cause);
    }
  }
}
