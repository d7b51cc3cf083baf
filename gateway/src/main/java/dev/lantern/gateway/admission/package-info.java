/**
 * Overload control. Each event loop decides by itself, before a request is decoded.
 *
 * <p>A window keeps the queue at the bottleneck short. The excess waits in a {@link
 * dev.lantern.gateway.admission.FairQueue}, which serves the merchants with the lowest rates first:
 * at a gateway before each shard, and at an edge before its sessions. A {@link
 * dev.lantern.gateway.admission.RateLimiter} covers a gateway's own CPU and the acquirers, and a
 * {@link dev.lantern.gateway.admission.RequestBudget} bounds the memory.
 */
package dev.lantern.gateway.admission;
