/**
 * The processes of a gateway and an edge. {@link dev.lantern.gateway.GatewayProcess} and {@link
 * dev.lantern.gateway.EdgeProcess} assemble them from the subpackages. See docs/request-path.md.
 */
package dev.lantern.gateway;
