package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.http.RequestLimit;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** A signed-on link whose calls block, one at a time, for {@link AcquirerCheck}. */
final class TrialConnection implements AcquirerLink.Listener, AutoCloseable {
  private static final long SIGN_ON_TIMEOUT_MS = 10_000;

  private final AcquirerProfile profile;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final Channel channel = new EpollSocketChannel();
  private final AcquirerLink link;
  private final CompletableFuture<Boolean> signOn = new CompletableFuture<>();
  private volatile CompletableFuture<AcquirerResult> response = new CompletableFuture<>();
  private volatile String cardNumber = "";
  private volatile String lastDetail = "";
  private long openCallId;

  TrialConnection(HostSettings settings, Location site, CardAcceptor acceptor)
      throws InterruptedException {
    profile = settings.getProfile();
    Endpoint endpoint = profile.connection().getEndpoint(site);
    CallContext context =
        new CallContext(profile.name(), _ -> acceptor, _ -> cardNumber, System::currentTimeMillis);
    link = settings.createLink(channel, this, new RequestLimit(), context);
    channel
        .pipeline()
        .addLast(
            settings
                .getTlsContext()
                .newHandler(channel.alloc(), profile.connection().serverName(), endpoint.port()));
    link.installHandlers(channel.pipeline());
    channel.pipeline().addLast(new FailureHandler());
    loops.register(channel).sync();
    channel
        .connect(endpoint.toSocketAddress())
        .addListener(future -> {
          if (!future.isSuccess()) {
            recordFailure(future.cause().toString());
          }
        });
    if (!awaitValue(signOn, SIGN_ON_TIMEOUT_MS, false)) {
      close();
      throw new OperationException("The sign-on at " + endpoint + " failed: " + lastDetail);
    }
  }

  /** Returns what stands for the card of the last sale in a reversal. */
  ByteString getCardToken() {
    return ByteString.copyFromUtf8("card");
  }

  /** Returns the host's code, or the cause, behind the last result. */
  String getLastDetail() {
    return lastDetail;
  }

  AcquirerResult sendCall(AcquirerCall call) throws InterruptedException {
    if (call.hasAuthorize()) {
      cardNumber = call.getAuthorize().getCardNumber();
    }
    CompletableFuture<AcquirerResult> result = new CompletableFuture<>();
    channel.eventLoop().execute(() -> writeCall(call, result));
    return awaitValue(result, profile.getCallTimeoutMs(), AcquirerResult.getDefaultInstance());
  }

  @Override
  public void handleReady() {
    signOn.complete(true);
  }

  @Override
  public void handleSignOff() {
    lastDetail = "the host signed off";
  }

  @Override
  public void handleEchoResponse(long echoId) {
    // No echo is sent.
  }

  @Override
  public void handleResponse(long callId, long reference, AcquirerResult.Builder result) {
    if (callId == openCallId) {
      lastDetail = link.describeLastResponse();
      response.complete(result.build());
    }
  }

  @Override
  public void handleUnprocessedCall(long callId) {
    recordFailure("the host ended the connection");
  }

  @Override
  public void handleCopyRefusal(long callId, long reference, AcquirerResult.Builder result) {
    handleResponse(callId, reference, result);
  }

  @Override
  public boolean mayCompleteCall(long callId) {
    return true;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  private void writeCall(AcquirerCall call, CompletableFuture<AcquirerResult> result) {
    response = result;
    if (!channel.isActive()) {
      recordFailure("the connection is closed");
      return;
    }
    lastDetail = "";
    try {
      openCallId = link.writeCall(call);
      channel.flush();
    } catch (IllegalArgumentException e) {
      lastDetail = "not sent: " + e.getMessage();
      result.complete(
          AcquirerResult.newBuilder().setStatus(AcquirerResult.Status.REJECTED).build());
    }
  }

  private <T> T awaitValue(CompletableFuture<T> future, long timeoutMs, T failureValue)
      throws InterruptedException {
    try {
      return future.get(timeoutMs, MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      String last = channel.eventLoop().submit(link::describeLastResponse).sync().getNow();
      lastDetail =
          "no usable response within "
              + timeoutMs
              + " ms"
              + (last.isEmpty() ? "" : "; last message: " + last);
      return failureValue;
    }
  }

  private void recordFailure(String cause) {
    if (lastDetail.isEmpty()) {
      lastDetail = cause;
    }
    signOn.complete(false);
    response.complete(AcquirerResult.getDefaultInstance());
  }

  private final class FailureHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelInactive(ChannelHandlerContext context) {
      recordFailure("the host closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      recordFailure(String.valueOf(cause.getMessage()));
      context.close();
    }
  }
}
