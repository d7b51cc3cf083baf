/**
 * The ISO 8583 acquirer protocol. {@link dev.lantern.acquirer.iso.IsoLink} runs it on one
 * connection, in the dialect of its host.
 */
package dev.lantern.acquirer.iso;
