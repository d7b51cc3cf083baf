/**
 * The bytes of ISO 8583 messages. {@link dev.lantern.acquirer.iso.wire.WireFormat} encodes and
 * decodes them, and knows nothing of their meaning.
 */
package dev.lantern.acquirer.iso.wire;
