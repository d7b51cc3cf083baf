package dev.lantern.sandbox.network;

import dev.lantern.sandbox.network.NetworkConfiguration.Route;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One proxied connection: the client's socket, the server's, and a {@link Pipe} each way. */
final class Relay {
  /** How long a server has to read what a client sent before it closed. */
  private static final long LINGER_MILLIS = 2_000;

  /** The same for a server that has never responded. Nodes abort thousands of probes a second. */
  private static final long PROBE_LINGER_MILLIS = 100;

  private final LinkConditions conditions;
  private final Host clientHost;
  private final Route route;
  private final Channel client;
  private final EventLoop loop;
  private final Pipe requestPipe;
  private final Pipe responsePipe;
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private @Nullable Channel server;
  private int finishedPipeCount;
  private volatile long lastResponseNanos = Long.MIN_VALUE;

  Relay(LinkConditions conditions, Channel client, Host clientHost, Route route) {
    this.conditions = conditions;
    this.clientHost = clientHost;
    this.route = route;
    this.client = client;
    this.loop = client.eventLoop();
    long delayNanos = conditions.getDelayNanos(clientHost, route.host());
    this.requestPipe = new Pipe(loop, delayNanos, this::countFinishedPipe);
    this.responsePipe = new Pipe(loop, delayNanos, this::countFinishedPipe);
  }

  /** Returns a future that completes when both sockets are closed. */
  CompletableFuture<Void> getClosure() {
    return closure;
  }

  /** Returns whether bytes from the server have passed after {@code nanos}, on any thread. */
  boolean hasRespondedSince(long nanos) {
    return lastResponseNanos > nanos;
  }

  /** Starts forwarding. Called on the client's event loop. */
  void start() {
    configureSocket(client);
    client.pipeline().addLast(new SocketHandler(requestPipe, responsePipe));
    requestPipe.setSender(client);
    responsePipe.setReceiver(client);
    if (client.isActive()) {
      applyCuts();
    } else {
      closeSockets();
    }
  }

  /** Adopts the current cuts, from any thread. The future completes when they are in force. */
  CompletableFuture<Void> refreshCuts() {
    return CompletableFuture.runAsync(this::applyCuts, loop);
  }

  /** Closes both sockets at once, from any thread, unless {@code respectsCuts} hides the close. */
  void abort(boolean respectsCuts) {
    loop.execute(() -> {
      if (respectsCuts && responsePipe.isBlocked()) {
        requestPipe.endStream();
        responsePipe.endStream();
      } else {
        closeSockets();
      }
    });
  }

  private void applyCuts() {
    requestPipe.setBlock(conditions.findBlock(clientHost, route.host()));
    responsePipe.setBlock(conditions.findBlock(route.host(), clientHost));
    if (server == null && !requestPipe.isBlocked() && !closure.isDone()) {
      connectToServer();
    }
  }

  private void connectToServer() {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .handler(new SocketHandler(responsePipe, requestPipe));
    ChannelFuture connection = bootstrap.connect(route.target().toSocketAddress());
    Channel channel = connection.channel();
    if (!(channel instanceof EpollSocketChannel)) {
      // No socket could be created, as at the open-file limit. Closing the client frees one.
      closeSockets();
      return;
    }
    server = channel;
    configureSocket(channel);
    // A refused connection reaches the client as an immediate end of the stream.
    channel.closeFuture().addListener(closed -> responsePipe.endStream());
    connection.addListener(connected -> {
      responsePipe.setSender(channel);
      requestPipe.setReceiver(channel);
      responsePipe.deliverDueSegments();
    });
  }

  private static void configureSocket(Channel channel) {
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 4 << 10, 256 << 10))
        .setWriteBufferWaterMark(new WriteBufferWaterMark(512 << 10, 1 << 20));
  }

  /**
   * Closes the relay of a closed client, whose server may be frozen and never close its end. What a
   * cut or backpressure holds back is delivered first.
   */
  private void scheduleRelease() {
    boolean wasReleasable = isReleasable();
    loop.schedule(
        () -> {
          if (wasReleasable && isReleasable()) {
            closeSockets();
          } else if (!closure.isDone()) {
            scheduleRelease();
          }
        },
        wasReleasable && lastResponseNanos != Long.MIN_VALUE ? LINGER_MILLIS : PROBE_LINGER_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private boolean isReleasable() {
    boolean isConnecting = server != null && server.isOpen() && !server.isActive();
    return requestPipe.isFinished() || (isConnecting && !requestPipe.isBlocked());
  }

  private void countFinishedPipe() {
    if (++finishedPipeCount == 2) {
      closeSockets();
    }
  }

  private void closeSockets() {
    requestPipe.abort();
    responsePipe.abort();
    client.close();
    if (server != null) {
      server.close();
    }
    closure.complete(null);
  }

  /** Feeds what a socket reads into one pipe, and resumes the other when the socket is writable. */
  private final class SocketHandler extends ChannelInboundHandlerAdapter {
    private final Pipe readPipe;
    private final Pipe writePipe;

    private SocketHandler(Pipe readPipe, Pipe writePipe) {
      this.readPipe = readPipe;
      this.writePipe = writePipe;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (context.channel().equals(server) && !readPipe.isBlocked()) {
        lastResponseNanos = System.nanoTime();
      }
      readPipe.enqueueContent((ByteBuf) message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      readPipe.deliverDueSegments();
      // Halves the acknowledgements of a one-way stream, each of which costs almost as much as a
      // segment. Linux clears the setting whenever the stream pauses.
      if (context.channel() instanceof EpollSocketChannel socket && socket.isActive()) {
        socket.config().setTcpQuickAck(false);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      loop.execute(writePipe::deliverDueSegments);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      readPipe.endStream();
      writePipe.deliverDueSegments();
      if (server == null && !readPipe.hasQueuedContent()) {
        // The server never saw this connection, and nothing is held for it.
        closeSockets();
      } else if (context.channel().equals(client) && !closure.isDone()) {
        scheduleRelease();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
