/**
 * The edge: a stateless process outside both sites, at which merchants' connections end. It keeps
 * each request until it has answered, and sends it again under the same key when a gateway or a
 * site fails. It decides nothing (I1 to I6 in docs/architecture.md).
 *
 * <p>{@link dev.lantern.gateway.edge.EdgeDispatcher} is the edge's side of one loop, and {@link
 * dev.lantern.gateway.dispatch.EdgeService} the gateway's. Both are deterministic.
 */
package dev.lantern.gateway.edge;
