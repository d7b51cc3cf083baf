/**
 * What the fields of one ISO 8583 host mean. {@link dev.lantern.acquirer.iso.dialect.DialectFile}
 * reads that from a file, and {@link dev.lantern.acquirer.iso.dialect.Dialect} holds it.
 */
package dev.lantern.acquirer.iso.dialect;
