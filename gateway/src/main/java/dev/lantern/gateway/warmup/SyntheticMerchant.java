package dev.lantern.gateway.warmup;

import dev.lantern.common.http2.Http2Client;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;

/** Sends made-up payments over one connection, in the encodings that merchants use. */
final class SyntheticMerchant {
  private static final int MAX_RESPONSE_BYTES = 64 * 1024;

  /** A connection starts with a burst that exceeds the loop's time slice, as after a takeover. */
  private static final int BURST_STREAM_COUNT = 200;

  private static final int STREAM_COUNT = 16;
  private static final String FORM_BODY =
      """
      &currency=usd&confirm=true&payment_method_data[type]=card\
      &payment_method_data%5Bcard%5D%5Bnumber%5D=4111111111111111\
      &payment_method_data[card][exp_month]=12&payment_method_data[card][exp_year]=2060\
      &payment_method_data[card][cvc]=123\
      """;
  private static final String JSON_BODY =
      """
      ,"currency":"eur","confirm":true,"payment_method_data":{"type":"card","card":\
      {"number":"5105105105105100","exp_month":1,"exp_year":2060,"cvc":"123"}}}\
      """;

  private final Channel channel;
  private final String apiKey;
  private final IntConsumer statusObserver;
  private int unsentCount;
  private int unansweredCount;

  /** Creates a client that closes {@code channel} after {@code requestCount} responses. */
  SyntheticMerchant(Channel channel, String apiKey, int requestCount, IntConsumer statusObserver) {
    this.channel = channel;
    this.apiKey = apiKey;
    this.statusObserver = statusObserver;
    this.unsentCount = requestCount;
    this.unansweredCount = requestCount;
  }

  void startHttp1() {
    channel
        .pipeline()
        .addLast(
            new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), new Http1Client());
  }

  void startHttp2() {
    new Http2Merchant().installHandlers(channel.pipeline());
  }

  /** Returns whether another request should follow the response with {@code status}. */
  private boolean recordResponse(int status) {
    statusObserver.accept(status);
    if (--unansweredCount == 0) {
      channel.close();
    }
    return unsentCount > 0;
  }

  private FullHttpRequest createRequest() {
    unsentCount--;
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int amount = random.nextInt(100, 100_000);
    boolean isJson = random.nextInt(5) == 0;
    String extras = random.nextBoolean() ? "" : "&description=Order+1&metadata[order]=" + amount;
    String body =
        isJson ? "{\"amount\":" + amount + JSON_BODY : "amount=" + amount + FORM_BODY + extras;
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            "https://localhost/v1/payment_intents",
            Unpooled.wrappedBuffer(body.getBytes(StandardCharsets.UTF_8)));
    request
        .headers()
        .add(HttpHeaderNames.AUTHORIZATION, "Bearer " + apiKey)
        .add(MerchantResponse.IDEMPOTENCY_KEY, new UUID(random.nextLong(), random.nextLong()))
        .add(
            HttpHeaderNames.CONTENT_TYPE,
            isJson
                ? HttpHeaderValues.APPLICATION_JSON
                : HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED);
    HttpUtil.setContentLength(request, body.length());
    return request;
  }

  private final class Http1Client extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendRequest();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (recordResponse(response.status().code())) {
        sendRequest();
      }
    }

    private void sendRequest() {
      channel.writeAndFlush(createRequest().setUri("/v1/payment_intents"));
    }
  }

  /** The codec flushes after each read, which sends the requests that the read caused. */
  private final class Http2Merchant extends Http2Client {
    @Override
    protected void handleHandshake() {
      for (int count = 0; count < BURST_STREAM_COUNT && unsentCount > 0; count++) {
        sendRequest();
      }
    }

    @Override
    protected void handleResponse(int streamId, Http2Headers headers, byte[] body) {
      if (recordResponse(Integer.parseInt(headers.status().toString()))
          && unansweredCount - unsentCount < STREAM_COUNT) {
        sendRequest();
      }
    }

    private void sendRequest() {
      FullHttpRequest request = createRequest();
      writeRequest(HttpConversionUtil.toHttp2Headers(request, false), request.content().array());
    }
  }
}
