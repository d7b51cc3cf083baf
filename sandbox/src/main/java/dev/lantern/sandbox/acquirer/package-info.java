/**
 * The six simulated acquirers and their records. {@link
 * dev.lantern.sandbox.acquirer.AcquirerSimulators} is their process, and {@code AcquirerModel} has
 * each one's behaviour.
 */
package dev.lantern.sandbox.acquirer;
