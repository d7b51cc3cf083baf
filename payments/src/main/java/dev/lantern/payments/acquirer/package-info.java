/**
 * The interfaces through which payment logic reaches acquirers, chiefly {@link
 * dev.lantern.payments.acquirer.AcquirerPort}. The acquirer module and the simulator implement
 * them.
 */
package dev.lantern.payments.acquirer;
