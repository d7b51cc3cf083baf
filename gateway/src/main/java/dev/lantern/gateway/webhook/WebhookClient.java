package dev.lantern.gateway.webhook;

import dev.lantern.common.FatalErrors;
import dev.lantern.payments.webhook.WebhookSender.Result;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Posts to merchants' servers from a thread of its own, so that their TLS handshakes never delay a
 * payment. It follows no redirect and uses no proxy. The JDK's client is not used because it cannot
 * be told which of a name's addresses it may connect to.
 */
public final class WebhookClient implements AutoCloseable {
  /** Below the five seconds after which common servers close an idle connection. */
  private static final int IDLE_TIMEOUT_SECONDS = 2;

  private static final int MAX_IDLE_COUNT = 1_024;

  private record Origin(boolean isSecure, String host, int port) {
    static Origin ofUrl(WebhookUrl url) {
      int defaultPort = url.isSecure() ? 443 : 80;
      return new Origin(url.isSecure(), url.host(), url.port() < 0 ? defaultPort : url.port());
    }
  }

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("webhook", true), EpollIoHandler.newFactory())
          .next();

  /** Lookups block, and one slow name must not hold up another. */
  private final ExecutorService resolverThreads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("webhook-dns", true));

  private final Map<Origin, Deque<Channel>> idleChannels = new HashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> openLookups = new HashMap<>();
  private final AddressPolicy policy;
  private final SslContext tlsContext;
  private final Duration timeout;
  private int idleCount;

  /** {@code tlsContext} must verify host names. {@code timeout} covers a whole exchange. */
  public WebhookClient(AddressPolicy policy, SslContext tlsContext, Duration timeout) {
    this.policy = policy;
    this.tlsContext = tlsContext;
    this.timeout = timeout;
  }

  /** Runs {@code task} on this client's thread. Its exception halts the process. */
  void executeTask(Runnable task) {
    loop.execute(() -> FatalErrors.runOrHalt(task));
  }

  /**
   * Posts {@code body} once. Callable from any thread. The result never fails, and canceling it on
   * this client's thread closes the connection.
   */
  CompletableFuture<Result> postJson(URI url, String signature, byte[] body) {
    WebhookUrl parsedUrl;
    FullHttpRequest request;
    try {
      parsedUrl = WebhookUrl.parseUrl(url.toString());
      request = createRequest(parsedUrl, signature, body);
    } catch (IllegalArgumentException e) {
      // The URL is a merchant's stored input. Thrown, this would halt each gateway in turn.
      return CompletableFuture.completedFuture(Result.UNREACHABLE);
    }
    CompletableFuture<Result> result = new CompletableFuture<>();
    Exchange exchange = new Exchange(Origin.ofUrl(parsedUrl), request, result);
    loop.execute(exchange::start);
    return result;
  }

  @Override
  public void close() {
    resolverThreads.shutdownNow();
    var unused = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private static FullHttpRequest createRequest(WebhookUrl url, String signature, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, url.target(), Unpooled.wrappedBuffer(body));
    request
        .headers()
        .set(HttpHeaderNames.HOST, url.getHostHeader())
        .set(HttpHeaderNames.USER_AGENT, "Lantern")
        .set(HttpHeaderNames.CONTENT_TYPE, "application/json; charset=utf-8")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set("Stripe-Signature", signature);
    if (url.authorization() != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, url.authorization());
    }
    return request;
  }

  /** Shares a lookup in progress, so that a slow name holds only one thread. */
  private CompletableFuture<List<InetAddress>> resolveHost(String host) {
    CompletableFuture<List<InetAddress>> lookup = openLookups.get(host);
    if (lookup == null) {
      lookup = CompletableFuture.supplyAsync(() -> findAllowedAddresses(host), resolverThreads);
      openLookups.put(host, lookup);
      var unused = lookup.whenCompleteAsync((_, _) -> openLookups.remove(host), loop);
    }
    return lookup;
  }

  private List<InetAddress> findAllowedAddresses(String host) {
    try {
      return Arrays.stream(InetAddress.getAllByName(host)).filter(policy::isAllowed).toList();
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  private boolean addIdleChannel(Origin origin, Channel channel) {
    if (idleCount == MAX_IDLE_COUNT) {
      return false;
    }
    idleCount++;
    return idleChannels.computeIfAbsent(origin, _ -> new ArrayDeque<>()).add(channel);
  }

  private void removeIdleChannel(Origin origin, Channel channel) {
    Deque<Channel> channels = idleChannels.get(origin);
    if (channels != null && channels.removeLastOccurrence(channel)) {
      idleCount--;
      if (channels.isEmpty()) {
        idleChannels.remove(origin);
      }
    }
  }

  private final class Exchange {
    private final Origin origin;
    private final FullHttpRequest request;
    private final CompletableFuture<Result> result;
    private @Nullable Channel channel;

    private Exchange(Origin origin, FullHttpRequest request, CompletableFuture<Result> result) {
      this.origin = origin;
      this.request = request;
      this.result = result;
    }

    private void start() {
      if (result.isCancelled()) {
        return;
      }
      Future<?> timer = loop.schedule(this::endExchange, timeout.toNanos(), TimeUnit.NANOSECONDS);
      var unusedCancel =
          result.whenComplete((_, _) -> {
            timer.cancel(false);
            if (result.isCancelled()) {
              endExchange();
            }
          });
      Deque<Channel> channels = idleChannels.get(origin);
      if (channels == null) {
        var unused = resolveHost(origin.host()).thenAcceptAsync(this::connect, loop);
      } else {
        Channel idleChannel = channels.getLast();
        removeIdleChannel(origin, idleChannel);
        sendRequest(idleChannel);
      }
    }

    /** Tries each address in turn while they refuse. A random start gets past a silent one. */
    private void connect(List<InetAddress> addresses) {
      if (addresses.isEmpty() || result.isDone()) {
        result.complete(Result.UNREACHABLE);
        return;
      }
      InetAddress address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
      ChannelFuture connection =
          new Bootstrap()
              .group(loop)
              .channel(EpollSocketChannel.class)
              .handler(new Initializer(origin))
              .connect(address, origin.port());
      channel = connection.channel();
      connection.addListener(_ -> {
        if (connection.isSuccess()) {
          sendRequest(connection.channel());
        } else {
          connect(addresses.stream().filter(other -> !other.equals(address)).toList());
        }
      });
    }

    private void sendRequest(Channel openChannel) {
      channel = openChannel;
      WebhookConnection connection = openChannel.pipeline().get(WebhookConnection.class);
      if (connection == null) {
        result.complete(Result.UNREACHABLE);
      } else {
        connection.sendRequest(openChannel, request, result);
      }
    }

    private void endExchange() {
      if (channel != null
          && channel.pipeline().get(WebhookConnection.class)
              instanceof WebhookConnection connection) {
        connection.completeRequest();
      }
      result.complete(Result.UNREACHABLE);
      if (channel != null) {
        var unused = channel.close();
      }
    }
  }

  private final class Initializer extends ChannelInitializer<Channel> {
    private final Origin origin;

    private Initializer(Origin origin) {
      this.origin = origin;
    }

    @Override
    protected void initChannel(Channel channel) {
      if (origin.isSecure()) {
        channel
            .pipeline()
            .addLast(tlsContext.newHandler(channel.alloc(), origin.host(), origin.port()));
      }
      channel
          .pipeline()
          .addLast(
              new HttpClientCodec(),
              new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
              new WebhookConnection(idleChannel -> addIdleChannel(origin, idleChannel)));
      channel.closeFuture().addListener(_ -> removeIdleChannel(origin, channel));
    }
  }
}
