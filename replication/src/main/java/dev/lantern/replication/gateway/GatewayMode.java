package dev.lantern.replication.gateway;

/** What a gateway does with a new merchant request. */
public enum GatewayMode {
  /** It holds a lease and serves the request. */
  SERVING,
  /** It holds a lease, finishes work in flight and forwards the request to the other site (E4). */
  DRAINING,
  /** It has a lease, but a takeover is pending: it holds the request and is not ready (E3). */
  OUTGOING,
  /** Its site expects to receive a lease: it holds the request for a few seconds (E3). */
  INCOMING,
  /**
   * It refuses the request: its site is the standby, is deposed or cannot reach the witnesses, or
   * its settings are wrong.
   */
  STANDBY
}
