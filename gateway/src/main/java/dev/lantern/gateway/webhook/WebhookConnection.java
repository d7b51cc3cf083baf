package dev.lantern.gateway.webhook;

import dev.lantern.payments.webhook.WebhookSender.Result;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection to a merchant's server. The status decides; the body is discarded. */
final class WebhookConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_RESPONSE_BYTES = 64 * 1024;

  /** The rest of a response is read only to reuse the connection. */
  private static final long BODY_TIMEOUT_MILLIS = 1_000;

  private final Predicate<Channel> offerForReuse;
  private @Nullable CompletableFuture<Result> result;
  private @Nullable HttpResponse response;
  private int responseBytes;

  /** {@code offerForReuse} returns false to have an idle connection closed. */
  WebhookConnection(Predicate<Channel> offerForReuse) {
    this.offerForReuse = offerForReuse;
  }

  void sendRequest(Channel channel, FullHttpRequest request, CompletableFuture<Result> newResult) {
    result = newResult;
    response = null;
    responseBytes = 0;
    channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpResponse head) {
      response = hasFinalStatus(head) ? head : null;
      if (response != null && result instanceof CompletableFuture<Result> openResult) {
        Future<?> timer =
            context
                .executor()
                .schedule(() -> context.close(), BODY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        var unused = openResult.thenRun(() -> timer.cancel(false));
      }
    }
    if (message instanceof HttpContent content) {
      responseBytes += content.content().readableBytes();
    }
    if (result == null
        || message.decoderResult().isFailure()
        || responseBytes > MAX_RESPONSE_BYTES) {
      var unused = context.close();
    } else if (message instanceof LastHttpContent && response != null) {
      boolean isReusable = HttpUtil.isKeepAlive(response);
      completeRequest();
      if (!isReusable || !offerForReuse.test(context.channel())) {
        var unused = context.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    completeRequest();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && result == null) {
      var unused = context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var unused = context.close();
  }

  /** The decoder keeps the status of a response with oversized headers, or else invents 999. */
  private static boolean hasFinalStatus(HttpResponse head) {
    HttpStatusClass statusClass = head.status().codeClass();
    return statusClass != HttpStatusClass.INFORMATIONAL
        && (statusClass != HttpStatusClass.UNKNOWN || head.decoderResult().isSuccess());
  }

  /** Ends the open request, if there is one, with the status that has arrived. */
  void completeRequest() {
    if (result == null) {
      return;
    }
    if (response == null) {
      result.complete(Result.UNREACHABLE);
    } else {
      boolean isSuccess = response.status().codeClass() == HttpStatusClass.SUCCESS;
      result.complete(isSuccess ? Result.ACKNOWLEDGED : Result.REJECTED);
    }
    result = null;
  }
}
