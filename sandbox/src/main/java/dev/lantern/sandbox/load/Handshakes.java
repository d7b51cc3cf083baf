package dev.lantern.sandbox.load;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.net.URI;
import java.util.concurrent.TimeUnit;

/**
 * Establishes connections on threads of their own and then moves them to a worker's loop. Real
 * merchants have separate machines, so one's handshake must not delay another's request.
 */
record Handshakes(Connector connector, EventLoopGroup loops, RunClock clock) {
  /** Receives exactly one call, on the worker's loop. */
  interface Listener {
    /**
     * Takes over {@code channel}, which is registered with the worker's loop.
     *
     * @param queueTimeUs how long the connection waited for a handshake thread
     */
    void handleConnection(Channel channel, URI url, long queueTimeUs);

    void handleConnectFailure(String reason);
  }

  /** Tries the next destination if one refuses, as a client does with a host name's addresses. */
  void connect(EventLoop workerLoop, Listener listener) {
    long requestedAtUs = clock.getNowUs();
    EventLoop loop = loops.next();
    loop.execute(() ->
        new Attempt(loop, workerLoop, listener, clock.getNowUs() - requestedAtUs)
            .connect(connector, connector.getDestinationCount()));
  }

  private record Attempt(
      EventLoop loop, EventLoop workerLoop, Listener listener, long queueTimeUs) {
    void connect(Connector connector, int remainingCount) {
      Connector.Destination destination = connector.selectDestination();
      ChannelFuture connected =
          connector.connect(
              destination, loop, channel -> channel.pipeline().addLast(new ErrorHandler()));
      connected.addListener(result -> {
        if (result.isSuccess()) {
          awaitHandshake(connected.channel(), destination.url);
        } else if (remainingCount > 1) {
          loop.execute(() -> connect(connector, remainingCount - 1));
        } else {
          reportFailure(result.cause());
        }
      });
    }

    private void awaitHandshake(Channel channel, URI url) {
      var timeout =
          loop.schedule(
              () -> Connector.closeSocket(channel), Request.TIMEOUT_US, TimeUnit.MICROSECONDS);
      channel
          .pipeline()
          .get(SslHandler.class)
          .handshakeFuture()
          .addListener(handshake -> {
            timeout.cancel(false);
            if (handshake.isSuccess()) {
              // The TLS handler is still on the stack, and has yet to write its last message.
              loop.execute(() -> moveChannel(channel, url));
            } else {
              reportFailure(handshake.cause());
            }
          });
    }

    private void moveChannel(Channel channel, URI url) {
      if (!channel.isActive()) {
        workerLoop.execute(() -> listener.handleConnectFailure("Closed after the handshake"));
        return;
      }
      channel
          .deregister()
          .addListener(_ ->
              workerLoop
                  .register(channel)
                  .addListener(registration -> {
                    if (!registration.isSuccess()) {
                      reportFailure(registration.cause());
                    } else if (channel.isActive()) {
                      listener.handleConnection(channel, url, queueTimeUs);
                    } else {
                      listener.handleConnectFailure("Closed after the handshake");
                    }
                  }));
    }

    private void reportFailure(Throwable error) {
      workerLoop.execute(() -> listener.handleConnectFailure(Connector.describeError(error)));
    }
  }

  /** The failed handshake reports the error. */
  private static final class ErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      Connector.closeSocket(context.channel());
    }
  }
}
