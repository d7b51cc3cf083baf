/**
 * {@link dev.lantern.acquirer.link.AcquirerLink}, the interface between a connection to an acquirer
 * and its protocol.
 */
package dev.lantern.acquirer.link;
