package dev.lantern.sandbox.network;

import dev.lantern.sandbox.network.NetworkConfiguration.Route;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One edge or gateway as the load balancers see it. Usable from any thread. */
final class Backend {
  /** The result of the last health check, from worst to best. */
  enum Health {
    /** The check timed out. A frozen or cut-off gateway cannot close its connections. */
    SILENT,
    /** The port is closed. A gateway that is shutting down may still be finishing requests. */
    REFUSING,
    NOT_READY,
    READY
  }

  /** Which kind of load balancer forwarded a connection. */
  enum Origin {
    GLOBAL,
    SITE
  }

  private final Route route;
  private final Map<Relay, Origin> originsByRelay = new ConcurrentHashMap<>();
  private volatile Health health = Health.REFUSING;

  Backend(Route route) {
    this.route = route;
  }

  Route getRoute() {
    return route;
  }

  Health getHealth() {
    return health;
  }

  void setHealth(Health health) {
    this.health = health;
  }

  int getConnectionCount() {
    return originsByRelay.size();
  }

  /** Returns whether any merchant connection has carried a response after {@code nanos}. */
  boolean hasRespondedSince(long nanos) {
    return originsByRelay.keySet().stream().anyMatch(relay -> relay.hasRespondedSince(nanos));
  }

  void addConnection(Relay relay, Origin origin) {
    originsByRelay.put(relay, origin);
    relay.getClosure().thenRun(() -> originsByRelay.remove(relay));
  }

  /**
   * Closes the connections of one kind of load balancer. A site's load balancer is behind the
   * site's ingress link, so its close does not cross a cut; the global one's always arrives.
   */
  void closeConnections(Origin origin) {
    originsByRelay.forEach((relay, relayOrigin) -> {
      if (relayOrigin == origin) {
        relay.abort(origin == Origin.SITE);
      }
    });
  }
}
