package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Failure;
import dev.lantern.sandbox.load.Merchants.Merchant;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2Headers;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP/1.1 keep-alive pools of one worker's merchants, which behave as those of Stripe's SDKs:
 * a request takes its merchant's most recently used idle connection or else opens one. Used on one
 * event loop.
 */
final class MerchantPools implements Http1Connection.Owner {
  /** The messages of EADDRNOTAVAIL and EMFILE: the generator has no free port or descriptor. */
  private static final List<String> LOCAL_LIMIT_ERRORS =
      List.of("Cannot assign requested address", "Too many open files");

  private record IdleState(Deque<Http1Connection> pool, long startUs) {}

  private final Handshakes handshakes;
  private final EventLoop loop;
  private final Request.Listener listener;
  private final int maxConnectionCount;

  /** Most recently used first. */
  private final IdentityHashMap<Merchant, Deque<Http1Connection>> idleConnections =
      new IdentityHashMap<>();

  /** Oldest first. The value is null until the request's connection is established. */
  private final SequencedMap<Request, @Nullable Http1Connection> openRequests =
      new LinkedHashMap<>();

  /** When each idle connection had its last response, oldest first. */
  private final SequencedMap<Http1Connection, IdleState> idleStates = new LinkedHashMap<>();

  private int establishedCount;
  private int connectingCount;

  MerchantPools(
      Handshakes handshakes, EventLoop loop, Request.Listener listener, int maxConnectionCount) {
    this.handshakes = handshakes;
    this.loop = loop;
    this.listener = listener;
    this.maxConnectionCount = maxConnectionCount;
  }

  int getConnectionCount() {
    return establishedCount;
  }

  int getConnectingCount() {
    return connectingCount;
  }

  void send(Request request) {
    if (getPool(request).poll() instanceof Http1Connection connection) {
      idleStates.remove(connection);
      openRequests.put(request, connection);
      connection.send(request);
    } else if (establishedCount + connectingCount < maxConnectionCount) {
      connectingCount++;
      openRequests.put(request, null);
      handshakes.connect(loop, new PendingConnection(request));
    } else {
      listener.handleFailure(
          request, Failure.NOT_SENT, "Not sent: at the open-file limit; raise --processes");
    }
  }

  /** Fails the requests that were sent before {@code cutoffUs}, and closes their connections. */
  void cancelRequests(long cutoffUs, String reason) {
    while (!openRequests.isEmpty() && openRequests.firstEntry().getKey().sentAtUs < cutoffUs) {
      Map.Entry<Request, @Nullable Http1Connection> oldest = openRequests.pollFirstEntry();
      listener.handleFailure(oldest.getKey(), Failure.TIMEOUT, reason);
      if (oldest.getValue() instanceof Http1Connection connection) {
        connection.close(reason);
      }
    }
  }

  /** Closes the connections that have been idle since before {@code cutoffUs}. */
  void closeIdleConnections(long cutoffUs) {
    while (!idleStates.isEmpty() && idleStates.firstEntry().getValue().startUs() < cutoffUs) {
      idleStates.firstEntry().getKey().close("Idle timeout");
    }
  }

  @Override
  public void handleResponse(
      Http1Connection connection, Request request, Http2Headers headers, byte[] body) {
    openRequests.remove(request);
    if (connection.isOpen()) {
      Deque<Http1Connection> pool = getPool(request);
      pool.push(connection);
      idleStates.put(connection, new IdleState(pool, handshakes.clock().getNowUs()));
    }
    listener.handleResponse(request, headers, body);
  }

  @Override
  public void handleClose(Http1Connection connection, @Nullable Request request, String reason) {
    establishedCount--;
    if (idleStates.remove(connection) instanceof IdleState state) {
      state.pool().removeLastOccurrence(connection);
    }
    if (request != null) {
      failRequest(request, Failure.RESET, reason);
    }
  }

  private void failRequest(Request request, Failure failure, String reason) {
    if (openRequests.sequencedKeySet().remove(request)) {
      listener.handleFailure(request, failure, reason);
    }
  }

  private Deque<Http1Connection> getPool(Request request) {
    return idleConnections.computeIfAbsent(request.operation.merchant, _ -> new ArrayDeque<>(2));
  }

  /** The request waits for this connection even if another becomes idle meanwhile. */
  private final class PendingConnection implements Handshakes.Listener {
    private final Request request;

    private PendingConnection(Request request) {
      this.request = request;
    }

    @Override
    public void handleConnection(Channel channel, URI url, long queueTimeUs) {
      connectingCount--;
      establishedCount++;
      Http1Connection connection = Http1Connection.install(channel, url, MerchantPools.this);
      if (openRequests.containsKey(request)) {
        request.connectTimeUs = Math.max(1, handshakes.clock().getNowUs() - request.sentAtUs);
        request.handshakeQueueTimeUs = queueTimeUs;
        openRequests.put(request, connection);
        connection.send(request);
      } else {
        connection.close("Request timeout");
      }
    }

    @Override
    public void handleConnectFailure(String reason) {
      connectingCount--;
      boolean isLocalLimit = LOCAL_LIMIT_ERRORS.stream().anyMatch(reason::contains);
      failRequest(request, isLocalLimit ? Failure.NOT_SENT : Failure.CONNECT_FAILED, reason);
    }
  }
}
