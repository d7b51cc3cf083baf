package dev.lantern.sandbox.network;

import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The input of the process that holds the link proxy and the load balancers.
 *
 * @param siteLatencyMs the one-way delay between the sites; the third location is half as far
 * @param threadCount event loops for the links; merchant connections get half as many
 * @param hostsByAddress identifies the source of a connection by its loopback IP address
 * @param caCertificate the path of the PEM file that verifies the gateways
 */
public record NetworkConfiguration(
    double siteLatencyMs,
    int threadCount,
    Endpoint control,
    Map<String, Host> hostsByAddress,
    List<Route> routes,
    List<Balancer> balancers,
    String caCertificate) {

  /** Connections to {@code listen} are forwarded to {@code target}, which is {@code host}. */
  public record Route(Endpoint listen, Endpoint target, Host host) {}

  /**
   * A load balancer over the merchant API routes.
   *
   * @param site the only site that it serves, or null for the global load balancer
   */
  public record Balancer(Endpoint listen, @Nullable Location site) {}
}
