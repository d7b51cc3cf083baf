/**
 * A gateway's connections to the acquirers. {@link dev.lantern.acquirer.Acquirers} holds one worker
 * loop's connectors and its router. See docs/acquirers.md.
 */
package dev.lantern.acquirer;
