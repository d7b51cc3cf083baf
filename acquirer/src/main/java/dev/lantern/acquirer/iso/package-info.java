/**
 * The ISO 8583 acquirer protocol. {@link dev.lantern.acquirer.iso.IsoLink} runs it on one
 * connection, and {@link dev.lantern.acquirer.iso.IsoCodec} translates calls and results.
 */
package dev.lantern.acquirer.iso;
