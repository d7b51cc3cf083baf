package dev.lantern.gateway.edge;

/**
 * What one edge loop measures of a serving gateway.
 *
 * @param delayNanos until the gateway reads and acknowledges a message; negative if unknown
 * @param weight the share of its usual requests that it gets, which is 0 for an outlier
 */
public record GatewayHealth(String name, long delayNanos, double weight) {}
