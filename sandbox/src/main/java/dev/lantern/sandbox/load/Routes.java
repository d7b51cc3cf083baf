package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Cause;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** All connections of one worker. */
final class Routes {

  /** Outlasts a pause or a cut, so that whatever a deposed gateway answers late is recorded. */
  private static final long PROBE_SILENCE_TIMEOUT_US = 20 * RunClock.MICROS_PER_SECOND;

  /**
   * What the workers of a process share to open connections.
   *
   * @param multiplexed opens HTTP/2 connections to the merchants' URLs
   * @param gateways open HTTP/2 connections for probes
   * @param pooled opens HTTP/1.1 connections to the merchants' URLs
   * @param maxPooledCount the most HTTP/1.1 connections of one worker
   */
  record Connectors(
      Connector multiplexed, List<Connector> gateways, Handshakes pooled, int maxPooledCount) {}

  /** With pooled clients, it carries only the outcome checks. */
  final ConnectionPool multiplexedPool;

  final SingleUseConnections singleUseConnections;
  final List<ConnectionPool> gatewayPools;
  private final MerchantPools merchantPools;
  private final boolean isPooled;
  private final long idleTimeoutUs;

  Routes(RunContext run, Connectors connectors, EventLoop loop, Request.Listener listener) {
    isPooled = run.profile().isPooled();
    idleTimeoutUs = run.profile().idleTimeoutSeconds * RunClock.MICROS_PER_SECOND;
    Function<Connector, Supplier<Connection>> factories =
        connector -> () -> new Connection(connector, loop, run.clock(), listener);
    Supplier<Connection> factory = factories.apply(connectors.multiplexed());
    long silenceTimeoutUs = run.profile().silenceTimeoutMs * 1000;
    int connectionCount =
        isPooled ? 1 : Math.ceilDiv(run.profile().connectionCount, run.partition().count());
    multiplexedPool = new ConnectionPool(factory, listener, connectionCount, silenceTimeoutUs);
    singleUseConnections = new SingleUseConnections(factory, listener, silenceTimeoutUs);
    gatewayPools =
        connectors.gateways().stream()
            .map(factories)
            .map(gateway -> new ConnectionPool(gateway, listener, 1, PROBE_SILENCE_TIMEOUT_US))
            .toList();
    merchantPools =
        new MerchantPools(connectors.pooled(), loop, listener, connectors.maxPooledCount());
  }

  /** Sends {@code request} to the merchants' URLs. */
  void send(Request request) {
    if (isPooled && request.cause != Cause.OUTCOME_CHECK) {
      merchantPools.send(request);
    } else {
      multiplexedPool.send(request);
    }
  }

  /** Returns the number of connections that carry the merchants' requests. */
  int getConnectionCount() {
    return isPooled ? merchantPools.getConnectionCount() : multiplexedPool.getConnectionCount();
  }

  /** Returns the number of requests of pooled clients that wait for their new connection. */
  int getConnectingCount() {
    return merchantPools.getConnectingCount();
  }

  void finishTick(long nowUs) {
    merchantPools.cancelRequests(nowUs - Request.TIMEOUT_US, "Request timeout");
    if (idleTimeoutUs > 0) {
      merchantPools.closeIdleConnections(nowUs - idleTimeoutUs);
    }
    multiplexedPool.finishTick(nowUs);
    singleUseConnections.finishTick(nowUs);
    gatewayPools.forEach(pool -> pool.finishTick(nowUs));
  }

  void close(String reason) {
    merchantPools.cancelRequests(Long.MAX_VALUE, reason);
    multiplexedPool.close(reason);
    singleUseConnections.close(reason);
    gatewayPools.forEach(pool -> pool.close(reason));
  }
}
